package io.cellgate.sql.expression;

import io.cellgate.sql.type.SqlType;

/** An equality that compares a TIME column as text with a string that is the same for all rows. */
public record TimeTextEquality(ColumnSlot column, BoundExpression text) {
  /** Returns the equality with {@link #text} converted to the column's type. */
  public Call toTimeEquality() {
    return Call.of(
        Operator.EQUAL,
        SqlType.TRUTH_VALUE,
        column,
        Call.of(Operator.COMPARISON_CONVERT, column.type(), text));
  }
}
