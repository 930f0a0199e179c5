package io.cellgate.sql.expression;

import io.cellgate.sql.type.SqlType;

/** EQUAL or NOT_EQUAL, as text, of a TIME column and a string that is the same for all rows. */
public record TimeTextEquality(ColumnSlot column, BoundExpression text) {
  /** Returns the comparison with {@link #text} converted to the column's type. */
  public Call toTimeComparison(Operator operator) {
    return Call.of(
        operator,
        SqlType.TRUTH_VALUE,
        column,
        Call.of(Operator.COMPARISON_CONVERT, column.type(), text));
  }
}
