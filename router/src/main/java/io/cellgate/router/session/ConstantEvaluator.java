package io.cellgate.router.session;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.LockFunction;
import io.cellgate.sql.ast.SessionStatement.NamesSetting;
import io.cellgate.sql.ast.SessionStatement.Setting;
import io.cellgate.sql.ast.SessionStatement.SystemVariableSetting;
import io.cellgate.sql.ast.SessionStatement.UserVariableSetting;
import io.cellgate.sql.expression.Binder;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Constant;
import io.cellgate.sql.expression.ParameterInference;
import io.cellgate.sql.expression.ParameterSignature;
import io.cellgate.sql.expression.Scope;
import io.cellgate.sql.expression.SessionTimeZone;
import io.cellgate.sql.expression.SessionValue;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.HexadecimalValue;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TextFormat;
import io.cellgate.sql.type.TypeFamily;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Evaluates the expressions of SET, DO and KILL, which can use variables but no table. */
public final class ConstantEvaluator implements Scope {
  private final SessionState state;
  private final @Nullable ParameterInference inference;
  private final IntFunction<BoundExpression> getParameter;
  private final @Nullable Object[] values;
  private final Function<Expression, BoundExpression> bindLockCall;

  private ConstantEvaluator(
      SessionState state,
      @Nullable ParameterInference inference,
      IntFunction<BoundExpression> getParameter,
      @Nullable Object[] values,
      Function<Expression, BoundExpression> bindLockCall) {
    this.bindLockCall = bindLockCall;
    this.state = state;
    this.inference = inference;
    this.getParameter = getParameter;
    this.values = values;
  }

  /** Each of {@code parameters} has the type of its value. */
  ConstantEvaluator(SessionState state, @Nullable Object[] parameters) {
    this(state, parameters, state::bindVariable);
  }

  ConstantEvaluator(
      SessionState state,
      @Nullable Object[] parameters,
      Function<Expression, BoundExpression> bindLockCall) {
    this(
        state,
        null,
        index -> Constant.of(ParameterSignature.toValue(parameters[index])),
        parameters,
        bindLockCall);
  }

  /**
   * Returns an evaluator for the values of {@code settings}, whose parameters have derived types.
   */
  public static ConstantEvaluator bindParameters(
      List<Setting> settings, @Nullable Object[] parameters, SessionState state) {
    ParameterSignature.Binding binding =
        deriveSignature(settings, parameters.length, state).bindValues(parameters);
    return new ConstantEvaluator(
        state, null, binding.expressions()::get, binding.values(), state::bindVariable);
  }

  /** A parameter outside the values of {@code settings} is a string. */
  static ParameterSignature deriveSignature(
      List<Setting> settings, int parameterCount, SessionState state) {
    ParameterInference inference = new ParameterInference(parameterCount);
    if (parameterCount > 0) {
      Binder binder =
          new Binder(
              new ConstantEvaluator(
                  state,
                  inference,
                  inference::getSlot,
                  new Object[0],
                  _ -> new Constant(null, SqlType.BIGINT)));
      settings.stream()
          .flatMap(ConstantEvaluator::getValues)
          .filter(value -> !(value instanceof Expression.Default))
          .forEach(value -> {
            if (value instanceof Expression.Parameter parameter) {
              inference.inheritType(parameter);
            }
            binder.bind(value);
          });
    }
    return inference.createSignature();
  }

  private static Stream<Expression> getValues(Setting setting) {
    return switch (setting) {
      case UserVariableSetting user -> Stream.of(user.value());
      case SystemVariableSetting system -> Stream.of(system.value());
      case NamesSetting _ -> Stream.empty();
    };
  }

  public @Nullable Object evaluate(Expression expression) {
    return evaluate(expression, Row.EMPTY);
  }

  @Nullable Object evaluate(Expression expression, Row row) {
    return new Binder(this).bind(expression).evaluate(row, values);
  }

  /** As in MySQL, a user variable holds only an integer, a decimal, a double or a string. */
  public Constant evaluateForUserVariable(Expression expression) {
    BoundExpression bound = new Binder(this).bind(expression);
    SqlType type = bound.type();
    return switch (bound.evaluate(Row.EMPTY, values)) {
      case Float single -> Constant.of(single.doubleValue());
      case HexadecimalValue(byte[] bytes) -> Constant.of(bytes);
      case String text -> new Constant(text, SqlType.ofString(type.collation()));
      case Long integer when type.getFamily() == TypeFamily.INTEGER && type.unsigned() ->
          new Constant(integer, SqlType.UNSIGNED_BIGINT);
      case Object value when type.getFamily().isTemporal() ->
          new Constant(
              TextFormat.formatString(type, value), SqlType.ofString(getConnectionCollation()));
      case null -> Constant.of(null);
      case Object value -> Constant.of(value);
    };
  }

  @Override
  public @Nullable ParameterInference getParameterInference() {
    return inference;
  }

  @Override
  public @Nullable BoundExpression resolve(Expression node) {
    return switch (node) {
      case Expression.Parameter(int index) -> getParameter.apply(index);
      case Expression.SystemVariable _, Expression.UserVariable _ -> state.bindVariable(node);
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

  @Override
  public SessionTimeZone getTimeZone() {
    return state.getSettings().planOptions.timeZone();
  }
}
