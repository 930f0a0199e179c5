package io.cellgate.core.codec;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/** The text that MySQL gives a floating-point number. */
public final class FloatingPointText {
  /** MySQL prints a number without an exponent within this many digits of the point. */
  private static final int MAX_PLAIN_DIGITS = 15;

  /** The most characters of a number that becomes a string in an expression. */
  private static final int MAX_STRING_LENGTH = 22;

  private static final int MAX_FLOAT_STRING_LENGTH = 12;
  private static final MathContext FLOAT_PRECISION = new MathContext(6, RoundingMode.HALF_EVEN);

  private FloatingPointText() {}

  /** Returns the fewest digits that restore {@code value}, a Float or a Double. */
  public static String formatExactly(Number value) {
    return format(value.doubleValue(), getShortestDigits(value), Integer.MAX_VALUE);
  }

  /** Returns the six significant digits that MySQL shows of a FLOAT. */
  public static String formatFloat(float value) {
    return format(value, new BigDecimal(value, FLOAT_PRECISION), MAX_STRING_LENGTH);
  }

  /** Returns {@code value} converted to a string. */
  public static String formatFloatAsString(float value) {
    return format(value, new BigDecimal(value, FLOAT_PRECISION), MAX_FLOAT_STRING_LENGTH);
  }

  /** Returns {@code value} converted to a string, which has less room than a result column. */
  public static String formatAsString(double value) {
    return format(value, getShortestDigits(value), MAX_STRING_LENGTH);
  }

  private static BigDecimal getShortestDigits(Number value) {
    BigDecimal digits = new BigDecimal(value.toString());
    if (value instanceof Double && Math.abs(value.doubleValue()) < Double.MIN_NORMAL) {
      // Java prints two digits even where one restores the value.
      BigDecimal oneDigit = digits.round(new MathContext(1));
      return oneDigit.doubleValue() == value.doubleValue() ? oneDigit : digits;
    }
    return digits;
  }

  private static String format(double value, BigDecimal digits, int maxLength) {
    if (value == 0) {
      return Double.compare(value, 0) < 0 ? "-0" : "0";
    }
    BigDecimal decimal = digits.stripTrailingZeros();
    int exponent = decimal.precision() - decimal.scale() - 1;
    if (exponent >= -MAX_PLAIN_DIGITS
        && (exponent < MAX_PLAIN_DIGITS || decimal.scale() > 0)
        && decimal.toPlainString().length() <= maxLength) {
      return decimal.toPlainString();
    }
    String text = decimal.scaleByPowerOfTen(-exponent).toPlainString() + "e" + exponent;
    if (text.length() <= maxLength) {
      return text;
    }
    int precision = decimal.precision() - (text.length() - maxLength);
    return format(
        value,
        new BigDecimal(value, new MathContext(precision, RoundingMode.HALF_EVEN)),
        maxLength);
  }
}
