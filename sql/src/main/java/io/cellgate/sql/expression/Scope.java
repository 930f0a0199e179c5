package io.cellgate.sql.expression;

import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.type.Collation;
import org.jspecify.annotations.Nullable;

/** What names mean in one clause of a statement. */
public interface Scope {
  /**
   * Is asked first about every node. It must bind columns, parameters, variables and aggregates,
   * and may bind any other node, such as one that matches GROUP BY. Returns null for the rest.
   */
  @Nullable BoundExpression resolve(Expression node);

  /** Returns a slot of {@link SessionValue#getType} that the router fills once per statement. */
  BoundExpression bindSessionValue(SessionValue value);

  /**
   * Returns how often this scope has bound a value that is the same for all rows, but that MySQL
   * does not treat as a constant: a variable, a session value or a prepared statement's parameter.
   */
  default int getVariableCount() {
    return 0;
  }

  /** Returns the collation of literals and of other strings that come from no column. */
  default Collation getConnectionCollation() {
    return Collation.DEFAULT;
  }

  default ConnectionEncoding getConnectionEncoding() {
    return ConnectionEncoding.UTF8MB4;
  }

  default SessionTimeZone getTimeZone() {
    return SessionTimeZone.UTC;
  }

  /** Returns null unless this binding derives the parameter types of a prepared statement. */
  default @Nullable ParameterInference getParameterInference() {
    return null;
  }

  /**
   * Returns whether this binds a CHECK constraint or generated column, whose meaning no release may
   * change.
   */
  default boolean isStoredExpression() {
    return false;
  }
}
