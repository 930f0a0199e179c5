package io.cellgate.sql.ast;

import org.jspecify.annotations.Nullable;

/** A table name as written. {@code database} is null if it is not qualified. */
public record TableName(@Nullable String database, String name) {}
