package io.cellgate.sql.expression;

import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/** A value of the input row. */
public record ColumnSlot(int slot, SqlType type) implements BoundExpression {
  @Override
  public @Nullable Object evaluate(Row row, @Nullable Object[] parameters) {
    return row.getValue(slot);
  }
}
