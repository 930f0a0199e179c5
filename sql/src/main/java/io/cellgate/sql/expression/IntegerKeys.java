package io.cellgate.sql.expression;

import io.cellgate.sql.type.Numbers;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.Values;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * MySQL compares a malformed integer parameter by its leading digits, but seeks its rounded numeric
 * prefix in an index. These are 2 and 3 for {@code 2.5x}, and 3 and 300 for {@code 3e2f}.
 */
public final class IntegerKeys {
  private IntegerKeys() {}

  /** Returns whether {@code operand} is an integer parameter whose value is malformed text. */
  public static boolean isMalformedInteger(BoundExpression operand) {
    return operand.type().getFamily() == TypeFamily.INTEGER
        && Coercions.isMalformedParameter(operand);
  }

  /**
   * Returns the key for the malformed {@code parameter}. If {@code isRechecked}, the rows found are
   * also compared with the leading digits, so the key is NULL unless it equals them.
   */
  public static Call convertParameter(BoundExpression parameter, boolean isRechecked) {
    return Call.of(
        Operator.INTEGER_KEY,
        parameter.type(),
        parameter.getOperands().getFirst(),
        new Constant(Values.fromBoolean(isRechecked), SqlType.TRUTH_VALUE));
  }

  static @Nullable Object computeKey(Call call, Object[] values) {
    Object leadingDigits = Conversions.convert(call, values);
    BigDecimal rounded = Numbers.roundToInteger(values[0]);
    if (!Numbers.isInRange(call.type(), rounded)) {
      return null;
    }
    Object key = Numbers.toIntegerValue(rounded);
    return Values.isTrue(values[1]) && !key.equals(leadingDigits) ? null : key;
  }
}
