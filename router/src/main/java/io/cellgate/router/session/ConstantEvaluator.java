package io.cellgate.router.session;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.LockFunction;
import io.cellgate.sql.expression.Binder;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Constant;
import io.cellgate.sql.expression.ParameterSignature;
import io.cellgate.sql.expression.Scope;
import io.cellgate.sql.expression.SessionValue;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.SqlType;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Evaluates the expressions of SET, DO and KILL, which can use variables but no table. */
public final class ConstantEvaluator implements Scope {
  private final SessionState state;
  private final @Nullable Object[] parameters;

  private final Function<Expression, BoundExpression> bindLockCall;

  public ConstantEvaluator(SessionState state, @Nullable Object[] parameters) {
    this(state, parameters, call -> new Constant(state.readVariable(call), SqlType.BIGINT));
  }

  ConstantEvaluator(
      SessionState state,
      @Nullable Object[] parameters,
      Function<Expression, BoundExpression> bindLockCall) {
    this.bindLockCall = bindLockCall;
    this.state = state;
    this.parameters = parameters;
  }

  public @Nullable Object evaluate(Expression expression) {
    return evaluate(expression, Row.EMPTY);
  }

  @Nullable Object evaluate(Expression expression, Row row) {
    return new Binder(this).bind(expression).evaluate(row, parameters);
  }

  @Override
  public @Nullable BoundExpression resolve(Expression node) {
    return switch (node) {
      case Expression.Parameter(int index) ->
          createConstant(ParameterSignature.toValue(parameters[index]));
      case Expression.SystemVariable _, Expression.UserVariable _ ->
          createConstant(state.readVariable(node));
      case Expression.Column column ->
          throw SqlError.UNKNOWN_COLUMN.toException("Unknown column '" + column.name() + "'");
      case Expression.Call call when LockFunction.find(call) != null -> bindLockCall.apply(call);
      default -> null;
    };
  }

  @Override
  public Constant bindSessionValue(SessionValue value) {
    return new Constant(state.getSessionValue(value), value.getType());
  }

  @Override
  public Collation getConnectionCollation() {
    return state.getSettings().connectionCollation;
  }

  private static Constant createConstant(@Nullable Object value) {
    return new Constant(value, SqlType.ofValue(value));
  }
}
