package io.cellgate.sql.expression;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.type.Numbers;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeKind;
import io.cellgate.sql.type.Values;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.function.BinaryOperator;
import java.util.function.DoubleBinaryOperator;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;

/** Numeric operators and functions. A result outside its type's range is error 1690. */
final class Arithmetic {
  /** How many digits a division adds to the dividend's scale: MySQL's div_precision_increment. */
  static final int DIVISION_SCALE_INCREMENT = 4;

  /** MySQL computes decimals in words of this many digits. */
  private static final int WORD_DIGITS = 9;

  private static final int MAX_INTERMEDIATE_SCALE = 8 * WORD_DIGITS;
  private static final int MAX_DOUBLE_EXPONENT = 308;

  private Arithmetic() {}

  static Object add(Call call, Object[] values) {
    return computeResult(call, values, Math::addExact, BigDecimal::add, Double::sum);
  }

  static Object subtract(Call call, Object[] values) {
    return computeResult(
        call, values, Math::subtractExact, BigDecimal::subtract, (left, right) -> left - right);
  }

  static Object multiply(Call call, Object[] values) {
    return computeResult(
        call, values, Math::multiplyExact, BigDecimal::multiply, (left, right) -> left * right);
  }

  static @Nullable Object divide(Call call, Object[] values) {
    if (!checkDivisor(values[1])) {
      return null;
    }
    return call.type().kind() == TypeKind.DOUBLE
        ? checkRange(call, Numbers.toDouble(values[0]) / Numbers.toDouble(values[1]))
        : checkRange(
            call, divideDecimals(Numbers.toDecimal(values[0]), Numbers.toDecimal(values[1])));
  }

  /** Keeps the digits that MySQL keeps, so that 1/3*3 is 1.0000 although 1/3 is 0.3333. */
  static BigDecimal divideDecimals(BigDecimal dividend, BigDecimal divisor) {
    if (dividend.signum() == 0) {
      return BigDecimal.ZERO;
    }
    int dividendScale = Math.max(0, dividend.scale());
    int divisorScale = Math.max(0, divisor.scale());
    int wordCount =
        Math.max(
            Math.ceilDiv(dividendScale, WORD_DIGITS) + Math.ceilDiv(divisorScale, WORD_DIGITS),
            Math.ceilDiv(dividendScale + divisorScale + DIVISION_SCALE_INCREMENT, WORD_DIGITS));
    return dividend.divide(divisor, wordCount * WORD_DIGITS, RoundingMode.DOWN);
  }

  static @Nullable Object divideToInteger(Call call, Object[] values) {
    if (values[0].equals(Long.MIN_VALUE) && values[1].equals(1L)) {
      // MySQL checks the range of the quotient's magnitude.
      return checkRange(call, Numbers.MIN_SIGNED.subtract(BigDecimal.ONE));
    }
    return checkDivisor(values[1])
        ? checkRange(
            call,
            Numbers.toDecimal(values[0]).divide(Numbers.toDecimal(values[1]), 0, RoundingMode.DOWN))
        : null;
  }

  static @Nullable Object getRemainder(Call call, Object[] values) {
    return checkDivisor(values[1])
        ? computeResult(
            call,
            values,
            (left, right) -> left % right,
            BigDecimal::remainder,
            (left, right) -> left % right)
        : null;
  }

  /** Returns false, with a warning, if {@code divisor} is zero. */
  private static boolean checkDivisor(Object divisor) {
    boolean isValid = Values.isTrue(divisor);
    if (!isValid) {
      Warnings.raiseWarning(SqlError.DIVISION_BY_ZERO, "Division by 0");
    }
    return isValid;
  }

  static Object negate(Call call, Object[] values) {
    if (call.type().kind() == TypeKind.DOUBLE) {
      return -Numbers.toDouble(values[0]);
    }
    return subtract(call, new Object[] {0L, values[0]});
  }

  static Object getAbsoluteValue(Call call, Object[] values) {
    return computeResult(
        call,
        new Object[] {0L, values[0]},
        (_, value) -> Math.absExact(value),
        (_, value) -> value.abs(),
        (_, value) -> Math.abs(value));
  }

  /** Rounds the first value to the number of digits in the second, or to an integer. */
  static Object round(Call call, Object[] values, RoundingMode mode) {
    int digits =
        Math.clamp(
            values.length > 1 ? (Long) values[1] : 0, -MAX_DOUBLE_EXPONENT, MAX_DOUBLE_EXPONENT);
    if (call.type().kind() != TypeKind.DOUBLE) {
      return checkRange(
          call, Numbers.toDecimal(values[0]).setScale(Math.min(digits, call.type().scale()), mode));
    }
    if (values.length > 1 && (Long) values[1] < -MAX_DOUBLE_EXPONENT) {
      return 0.0;
    }
    double value = Numbers.toDouble(values[0]);
    double factor = BigDecimal.ONE.scaleByPowerOfTen(Math.abs(digits)).doubleValue();
    double scaled = digits < 0 ? value / factor : value * factor;
    if (Double.isInfinite(scaled)) {
      return value;
    }
    RoundingMode doubleMode = mode == RoundingMode.HALF_UP ? RoundingMode.HALF_EVEN : mode;
    double rounded =
        Math.copySign(new BigDecimal(scaled).setScale(0, doubleMode).doubleValue(), value);
    return checkRange(call, digits < 0 ? rounded * factor : rounded / factor);
  }

  static Object raiseToPower(Call call, Object[] values) {
    return checkRange(
        call, StrictMath.pow(Numbers.toDouble(values[0]), Numbers.toDouble(values[1])));
  }

  static @Nullable Object getSquareRoot(Call call, Object[] values) {
    double value = Numbers.toDouble(values[0]);
    return value < 0 ? null : checkRange(call, Math.sqrt(value));
  }

  static Object getExponential(Call call, Object[] values) {
    return checkRange(call, StrictMath.exp(Numbers.toDouble(values[0])));
  }

  static Evaluator createBitOperator(LongBinaryOperator operator) {
    return Evaluator.propagateNull((_, values) -> {
      if (!(values[0] instanceof Number && values[1] instanceof Number)) {
        throw SqlError.unsupported("bit operators on a string parameter; send a number");
      }
      return Numbers.fromUnsignedBits(
          operator.applyAsLong(
              Conversions.toBits(values[0], true), Conversions.toBits(values[1], true)));
    });
  }

  private static Object computeResult(
      Call call,
      Object[] values,
      LongBinaryOperator onLongs,
      BinaryOperator<BigDecimal> onDecimals,
      DoubleBinaryOperator onDoubles) {
    if (call.type().kind() == TypeKind.DOUBLE) {
      return checkRange(
          call, onDoubles.applyAsDouble(Numbers.toDouble(values[0]), Numbers.toDouble(values[1])));
    }
    if (call.type().equals(SqlType.BIGINT)
        && values[0] instanceof Long left
        && values[1] instanceof Long right) {
      try {
        return onLongs.applyAsLong(left, right);
      } catch (ArithmeticException _) {
        throw createOutOfRangeError(call);
      }
    }
    BigDecimal result =
        onDecimals.apply(Numbers.toDecimal(values[0]), Numbers.toDecimal(values[1]));
    // A zero loses its scale in MySQL, unless it is a sum of zeros. JSON and a later quotient show
    // that.
    boolean losesScale =
        result.signum() == 0
            && (call.operator() != Operator.ADD || Numbers.toDecimal(values[0]).signum() != 0);
    return checkRange(call, losesScale ? BigDecimal.ZERO : result);
  }

  static Object checkRange(Call call, double result) {
    if (!Double.isFinite(result)) {
      throw createOutOfRangeError(call);
    }
    return result;
  }

  private static Object checkRange(Call call, BigDecimal result) {
    if (call.type().kind() == TypeKind.DECIMAL) {
      if (result.signum() != 0 && result.precision() - result.scale() > SqlType.MAX_PRECISION) {
        throw createOutOfRangeError(call);
      }
      return result.setScale(
          Math.clamp(result.scale(), 0, MAX_INTERMEDIATE_SCALE), RoundingMode.DOWN);
    }
    if (!Numbers.isInRange(call.type(), result)) {
      throw createOutOfRangeError(call);
    }
    return Numbers.toIntegerValue(result.setScale(0, RoundingMode.UNNECESSARY));
  }

  private static DatabaseException createOutOfRangeError(Call call) {
    return SqlError.RESULT_OUT_OF_RANGE.toException(
        "%s%s value is out of range in %s"
            .formatted(
                call.type().kind(), call.type().unsigned() ? " UNSIGNED" : "", call.operator()));
  }
}
