package io.cellgate.sql.expression;

import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/** A value that the router fixes once per execution: a literal, a variable or the time. */
public record ParameterSlot(int slot, SqlType type) implements BoundExpression {
  @Override
  public @Nullable Object evaluate(Row row, @Nullable Object[] parameters) {
    return parameters[slot];
  }
}
