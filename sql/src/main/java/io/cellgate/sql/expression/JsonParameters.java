package io.cellgate.sql.expression;

import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeKind;
import java.util.Set;

/**
 * A JSON parameter as a branch of CASE or COALESCE. Its text is the client's, so it is normalized
 * like the other branches. MySQL skips that only where it reads the result directly as text.
 */
public final class JsonParameters {
  private static final Set<Operator> CHOICES =
      Set.of(Operator.CASE, Operator.COALESCE, Operator.ANY_VALUE);

  private JsonParameters() {}

  /** The second cast distinguishes the result from a CAST in the statement. */
  static BoundExpression normalizeParameter(ParameterSlot parameter) {
    return Call.of(Operator.CAST, SqlType.JSON, Call.of(Operator.CAST, SqlType.JSON, parameter));
  }

  /**
   * Returns {@code value} for a use as text, without {@link #normalizeParameter} in its branches.
   */
  public static BoundExpression restoreClientText(BoundExpression value) {
    if (!(value instanceof Call call) || call.type().kind() != TypeKind.JSON) {
      return value;
    }
    if (call.operator() == Operator.CAST
        && call.operands().getFirst() instanceof Call inner
        && inner.operator() == Operator.CAST
        && inner.operands().getFirst() instanceof ParameterSlot parameter
        && call.equals(normalizeParameter(parameter))) {
      return parameter;
    }
    return CHOICES.contains(call.operator())
        ? new Call(
            call.operator(),
            call.type(),
            call.operands().stream().map(JsonParameters::restoreClientText).toList())
        : value;
  }
}
