package io.cellgate.sql.parser;

import io.cellgate.sql.ast.Statement;
import org.jspecify.annotations.Nullable;

/** A statement with {@code parameterCount} placeholders, and its POSITION_TOKEN hint if any. */
public record ParsedStatement(
    Statement statement, int parameterCount, @Nullable String positionToken) {}
