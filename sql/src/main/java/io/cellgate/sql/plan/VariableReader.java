package io.cellgate.sql.plan;

import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.expression.BoundExpression;

/** The system and user variables of a connection. */
@FunctionalInterface
public interface VariableReader {
  /**
   * Returns the value of a {@link Expression.SystemVariable}, a {@link Expression.UserVariable} or
   * a call of a named-lock function.
   */
  BoundExpression bindVariable(Expression variable);
}
