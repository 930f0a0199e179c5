package io.cellgate.sql.plan;

import io.cellgate.sql.ast.Expression;
import org.jspecify.annotations.Nullable;

/** The system and user variables of a connection. */
@FunctionalInterface
public interface VariableReader {
  /**
   * Returns the value of a {@link Expression.SystemVariable} or {@link Expression.UserVariable}.
   */
  @Nullable Object readVariable(Expression variable);
}
