package io.cellgate.sql.plan;

import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.expression.BoundExpression;
import org.jspecify.annotations.Nullable;

/** Binds the nodes that depend on a clause: columns, aliases, aggregates and VALUES(). */
@FunctionalInterface
interface NameResolver {
  /** Returns null if {@code node} has no special meaning in the clause. */
  @Nullable BoundExpression resolve(Expression node);
}
