package io.cellgate.sql.parser;

import io.cellgate.sql.ast.TableName;

/** A table or view that a statement names. {@code isReadOnly} if a SELECT reads it with no lock. */
public record TableUse(TableName name, boolean isReadOnly) {}
