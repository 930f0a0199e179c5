package io.cellgate.sql.expression;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.TypeKind;
import java.util.stream.Stream;

/**
 * MySQL's rules for FLOAT(p, s) and DOUBLE(p, s), whose scale decides the text of results and the
 * tolerance of comparisons. Each function has a rule of its own, so those not listed here are
 * refused.
 */
final class FixedScales {
  private FixedScales() {}

  static BoundExpression requireNone(BoundExpression operand) {
    if (operand.type().hasFixedScale()) {
      throw SqlError.unsupported(
          "a "
              + operand.type().kind()
              + " with a scale in this expression; add CAST(... AS DOUBLE)");
    }
    return operand;
  }

  /** Gives {@code result}, of arithmetic on {@code left} and {@code right}, its scale. */
  static BoundExpression propagateScale(BoundExpression result, SqlType left, SqlType right) {
    if (!(result instanceof Call call)
        || !sharesScale(left, right)
        || call.type().getFamily() != TypeFamily.FLOATING_POINT) {
      return result;
    }
    int scale =
        Math.max(left.scale(), right.scale())
            + (call.operator() == Operator.DIVIDE ? Arithmetic.DIVISION_SCALE_INCREMENT : 0);
    return new Call(call.operator(), createType(scale), call.operands());
  }

  static SqlType createType(int scale) {
    return scale > SqlType.MAX_SCALE ? SqlType.DOUBLE : SqlType.of(TypeKind.DOUBLE, 0, scale);
  }

  /** Returns {@code operand} rounded to the digits by which it is compared with {@code other}. */
  static BoundExpression roundComparand(BoundExpression operand, SqlType other) {
    return operand.type().hasFixedScale() && sharesScale(operand.type(), other)
        ? Call.of(
            Operator.CAST,
            SqlType.ofDecimal(Math.max(operand.type().scale(), other.scale())),
            operand)
        : operand;
  }

  private static boolean sharesScale(SqlType left, SqlType right) {
    return (left.hasFixedScale() || right.hasFixedScale())
        && Stream.of(left, right)
            .allMatch(type -> type.hasFixedScale() || type.getFamily().isExactNumber());
  }
}
