package io.cellgate.sql.expression;

import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeKind;
import java.util.List;

/**
 * A document is text in which 1.50 is a DECIMAL if a function has put it there, and a DOUBLE if a
 * client has. The form of an expression tells which, so a rewrite must preserve that. The marker
 * consists of operators that every release evaluates.
 */
public final class JsonDecimals {
  private static final Call NULL_MARKER =
      Call.of(Operator.TO_JSON, SqlType.JSON, new Constant(null, SqlType.NULL));

  private JsonDecimals() {}

  /**
   * Returns {@code replacement} in a form whose numbers are read like those of {@code original}.
   */
  public static BoundExpression preserveDecimals(
      BoundExpression original, BoundExpression replacement) {
    return canHaveDecimals(original) && !canHaveDecimals(replacement)
        ? new Call(Operator.COALESCE, SqlType.JSON, List.of(replacement, NULL_MARKER))
        : replacement;
  }

  /** Returns whether {@code value} can be a document in which a function has put a DECIMAL. */
  static boolean canHaveDecimals(BoundExpression value) {
    return value.type().kind() == TypeKind.JSON
        && (value instanceof ColumnSlot
            || (value instanceof Call call && call.operator() == Operator.TO_JSON)
            || value.getOperands().stream().anyMatch(JsonDecimals::canHaveDecimals));
  }

  /** Returns the replacement that {@link #preserveDecimals} has marked, or else {@code value}. */
  static BoundExpression removeMarker(BoundExpression value) {
    return value instanceof Call call
            && call.operator() == Operator.COALESCE
            && call.operands().size() == 2
            && call.operands().getLast().equals(NULL_MARKER)
        ? call.operands().getFirst()
        : value;
  }
}
