package io.cellgate.sql.expression;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.type.Assignment;
import io.cellgate.sql.type.Numbers;
import io.cellgate.sql.type.TypeFamily;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * MySQL compares a malformed integer parameter by its leading digits, but seeks its rounded numeric
 * prefix in an index. These are 2 and 3 for {@code 2.5x}, and 3 and 300 for {@code 3e2f}.
 */
public final class IntegerKeys {
  /** The result if the two numbers differ. Programs contain the ordinal. */
  public enum OnMismatch {
    /** MySQL returns the rows of the lookup. */
    ROUND,
    /** MySQL also compares those rows with the leading digits, so none matches. */
    RETURN_NULL,
    /** MySQL's rows depend on the index that it chooses. */
    REFUSE,
    /** MySQL reads the numeric prefix without rounding it, so any fraction is a mismatch. */
    REFUSE_FRACTION
  }

  private IntegerKeys() {}

  /** Returns whether {@code operand} is an integer parameter whose value is malformed text. */
  public static boolean isMalformedInteger(BoundExpression operand) {
    return operand.type().getFamily() == TypeFamily.INTEGER
        && Coercions.isMalformedParameter(operand);
  }

  /** Returns the key for the malformed {@code parameter}. */
  public static Call convertParameter(BoundExpression parameter, OnMismatch onMismatch) {
    return Call.of(
        Operator.INTEGER_KEY,
        parameter.type(),
        parameter.getOperands().getFirst(),
        Constant.of((long) onMismatch.ordinal()));
  }

  /**
   * Returns the {@code operands} of a BETWEEN. Unless all are integers, MySQL reads the fraction of
   * a malformed parameter too, so text that has one is refused.
   */
  static List<BoundExpression> refuseFractions(List<BoundExpression> operands) {
    if (operands.stream().allMatch(operand -> operand.type().getFamily() == TypeFamily.INTEGER)) {
      return operands;
    }
    return operands.stream()
        .map(operand ->
            isMalformedInteger(operand)
                ? convertParameter(operand, OnMismatch.REFUSE_FRACTION)
                : operand)
        .toList();
  }

  static @Nullable Object computeKey(Call call, Object[] values) {
    Object leadingDigits = Conversions.convert(call, values);
    BigDecimal rounded = Numbers.roundToInteger(values[0]);
    Object key = Numbers.isInRange(call.type(), rounded) ? Numbers.toIntegerValue(rounded) : null;
    OnMismatch onMismatch = OnMismatch.values()[((Long) values[1]).intValue()];
    if (Objects.equals(key, leadingDigits)
        && (onMismatch != OnMismatch.REFUSE_FRACTION
            || rounded.compareTo(Numbers.toDecimal(values[0])) == 0)) {
      return key;
    }
    return switch (onMismatch) {
      case ROUND -> key;
      case RETURN_NULL -> null;
      case REFUSE ->
          throw SqlError.unsupported(
              "the malformed parameter %s for an indexed integer column in this condition; send a number"
                  .formatted(Assignment.quote(values[0])));
      case REFUSE_FRACTION ->
          throw SqlError.unsupported(
              "the malformed integer parameter %s in BETWEEN with other types; send a number"
                  .formatted(Assignment.quote(values[0])));
    };
  }
}
