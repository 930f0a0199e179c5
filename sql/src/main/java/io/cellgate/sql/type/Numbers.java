package io.cellgate.sql.type;

import io.cellgate.sql.SqlError;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts values to numbers as MySQL does in a numeric context. */
public final class Numbers {
  public static final BigDecimal MIN_SIGNED = BigDecimal.valueOf(Long.MIN_VALUE);
  public static final BigDecimal MAX_SIGNED = BigDecimal.valueOf(Long.MAX_VALUE);
  public static final BigDecimal MAX_UNSIGNED = new BigDecimal("18446744073709551615");

  private static final Pattern NUMBER =
      Pattern.compile("\\s*+([+-]?(?:\\d++\\.?\\d*+|\\.\\d++))(?:[eE]([+-]?\\d++))?\\s*+");

  /** Bounds the cost of arithmetic on parsed text. It is beyond the range of DOUBLE. */
  private static final int MAX_PARSED_DIGITS = 400;

  private Numbers() {}

  /** Returns {@code value} as a decimal. A string is its numeric prefix, or 0 if it has none. */
  public static BigDecimal toDecimal(Object value) {
    return switch (value) {
      case Long integer -> BigDecimal.valueOf(integer);
      case BigDecimal decimal -> decimal;
      case HexadecimalValue hexadecimal -> hexadecimal.toDecimal();
      case Number floatingPoint -> BigDecimal.valueOf(floatingPoint.doubleValue());
      case LocalDate _, LocalDateTime _, Duration _ ->
          new BigDecimal(Temporals.formatAsNumber(value));
      default -> parsePrefix(TextFormat.toText(value));
    };
  }

  public static double toDouble(Object value) {
    return value instanceof Number number
        ? number.doubleValue()
        : Math.clamp(toDecimal(value).doubleValue(), -Double.MAX_VALUE, Double.MAX_VALUE);
  }

  /** Rounds to an integer: half to even for floating point, else half away from zero. */
  public static BigDecimal roundToInteger(Object value) {
    return value instanceof Double || value instanceof Float
        ? new BigDecimal(Math.rint(toDouble(value)))
        : toDecimal(value).setScale(0, RoundingMode.HALF_UP);
  }

  /** Rounds to an integer and limits it to the range of long. */
  public static long toSaturatedLong(Object value) {
    return value instanceof Long integer
        ? integer
        : roundToInteger(value).max(MIN_SIGNED).min(MAX_SIGNED).longValue();
  }

  /** Returns the representation of {@code integer} in {@link TypeFamily#INTEGER}. */
  public static Object toIntegerValue(BigDecimal integer) {
    return integer.compareTo(MAX_SIGNED) > 0 ? integer : (Object) integer.longValueExact();
  }

  /** Returns the value whose unsigned 64-bit representation is {@code bits}. */
  public static Object fromUnsignedBits(long bits) {
    return bits >= 0 ? (Object) bits : new BigDecimal(Long.toUnsignedString(bits));
  }

  /** Returns the lowest value of an integer or DECIMAL type. */
  public static BigDecimal getMinimum(SqlType type) {
    if (type.unsigned()) {
      return BigDecimal.ZERO;
    }
    return type.kind() == TypeKind.DECIMAL
        ? getMaximum(type).negate()
        : BigDecimal.valueOf(-1L << (type.getBitCount() - 1));
  }

  /** Returns the highest value of an integer or DECIMAL type. */
  public static BigDecimal getMaximum(SqlType type) {
    if (type.kind() == TypeKind.DECIMAL) {
      return BigDecimal.TEN.pow(type.length()).subtract(BigDecimal.ONE).movePointLeft(type.scale());
    }
    int bitCount = type.getBitCount() - (type.unsigned() ? 0 : 1);
    return bitCount == Long.SIZE ? MAX_UNSIGNED : BigDecimal.valueOf((1L << bitCount) - 1);
  }

  public static boolean isInRange(SqlType type, BigDecimal value) {
    return value.compareTo(getMinimum(type)) >= 0 && value.compareTo(getMaximum(type)) <= 0;
  }

  /** Returns whether the integer type {@code type} holds {@code value}. */
  public static boolean isInRange(SqlType type, long value) {
    long highBits = value >> (type.getBitCount() - 1);
    return type.unsigned() ? highBits == 0 || highBits == 1 : highBits == 0 || highBits == -1;
  }

  /** Returns whether all of {@code text}, apart from surrounding spaces, is a number. */
  public static boolean isNumber(String text) {
    return NUMBER.matcher(text).matches();
  }

  public static boolean startsWithNumber(String text) {
    return NUMBER.matcher(text).lookingAt();
  }

  static boolean isAboveSignedRange(BigDecimal value) {
    return value.scale() == 0
        && value.compareTo(MAX_SIGNED) > 0
        && value.compareTo(MAX_UNSIGNED) <= 0;
  }

  private static BigDecimal parsePrefix(String text) {
    Matcher matcher = NUMBER.matcher(text);
    if (!matcher.lookingAt()) {
      return BigDecimal.ZERO;
    }
    String digits = matcher.group(1);
    if (digits.length() > MAX_PARSED_DIGITS) {
      throw SqlError.unsupported("numbers of more than " + MAX_PARSED_DIGITS + " digits");
    }
    double exponent = matcher.group(2) == null ? 0 : Double.parseDouble(matcher.group(2));
    return new BigDecimal(digits)
        .scaleByPowerOfTen(
            Math.clamp((long) exponent, -2 * MAX_PARSED_DIGITS, 2 * MAX_PARSED_DIGITS));
  }
}
