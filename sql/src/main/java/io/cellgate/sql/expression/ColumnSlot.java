package io.cellgate.sql.expression;

import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A value of the input row. */
public record ColumnSlot(int slot, SqlType type, Derivation derivation) implements BoundExpression {
  public ColumnSlot(int slot, SqlType type) {
    this(slot, type, Derivation.COLUMN);
  }

  /**
   * Returns a slot that holds one of {@code values}, and so has their strength in a choice of
   * collation.
   */
  public static ColumnSlot ofValues(int slot, SqlType type, List<BoundExpression> values) {
    return type.getFamily().isStringOrBytes()
        ? new ColumnSlot(slot, type, CollationResolution.getStrongestDerivation(values))
        : new ColumnSlot(slot, type);
  }

  /**
   * Returns this slot as the result of a function. Unlike a column, such a TIME is compared with a
   * string as text.
   */
  public BoundExpression toComputedValue() {
    return type.kind() == TypeKind.TIME ? Call.of(Operator.CONVERT, type, this) : this;
  }

  public ColumnSlot withSlot(int newSlot) {
    return new ColumnSlot(newSlot, type, derivation);
  }

  @Override
  public @Nullable Object evaluate(Row row, @Nullable Object[] parameters) {
    return row.getValue(slot);
  }
}
