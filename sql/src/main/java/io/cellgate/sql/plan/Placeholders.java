package io.cellgate.sql.plan;

import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.expression.BoundExpression;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/** Lets syntax that the planner builds contain expressions that are already bound. */
final class Placeholders implements NameResolver {
  private final IdentityHashMap<Expression, BoundExpression> values = new IdentityHashMap<>();
  private final NameResolver otherNodes;

  Placeholders(NameResolver otherNodes) {
    this.otherNodes = otherNodes;
  }

  /** Returns a node that binds to {@code value}. */
  Expression add(BoundExpression value) {
    return add(new Expression.Column(null, ""), value);
  }

  Expression add(Expression placeholder, BoundExpression value) {
    values.put(placeholder, value);
    return placeholder;
  }

  @Override
  public @Nullable BoundExpression resolve(Expression node) {
    BoundExpression value = values.get(node);
    return value == null ? otherNodes.resolve(node) : value;
  }
}
