package io.cellgate.sql.expression;

import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/** A value that is part of the plan. */
public record Constant(@Nullable Object value, SqlType type) implements BoundExpression {
  public static Constant of(@Nullable Object value) {
    return new Constant(value, SqlType.ofValue(value));
  }

  @Override
  public @Nullable Object evaluate(Row row, @Nullable Object[] parameters) {
    return value;
  }
}
