package io.cellgate.sql.expression;

import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.type.SqlType;
import java.time.LocalDateTime;

/** A scope in which every column is slot 0 of one type, and the time is fixed. */
record TestScope(SqlType columnType) implements Scope {
  @Override
  public BoundExpression resolve(Expression node) {
    return node instanceof Expression.Column ? new ColumnSlot(0, columnType) : null;
  }

  @Override
  public BoundExpression bindSessionValue(SessionValue value) {
    return new Constant(LocalDateTime.of(2024, 2, 29, 23, 59, 59, 999_999_000), value.getType());
  }
}
