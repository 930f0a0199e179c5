package io.cellgate.sql.plan;

import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.expression.BoundExpression;

/** The system and user variables of a connection. */
@FunctionalInterface
public interface VariableReader {
  /**
   * Returns the value of a {@link Expression.SystemVariable} or {@link Expression.UserVariable}.
   */
  BoundExpression bindVariable(Expression variable);
}
