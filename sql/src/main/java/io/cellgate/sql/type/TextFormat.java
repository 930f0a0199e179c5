package io.cellgate.sql.type;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.FloatingPointText;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.Arrays;

/** The form that values have in MySQL's text protocol, which is also how rows store them. */
public final class TextFormat {

  private static final int MAX_SAFE_LONG_DIGITS = 18;

  private TextFormat() {}

  public static byte[] format(SqlType type, Object value) {
    if (type.kind() == TypeKind.BIT) {
      return new byte[] {((Long) value).byteValue()};
    }
    return type.getFamily() == TypeFamily.BYTES
        ? toBytes(value)
        : formatString(type, value).getBytes(UTF_8);
  }

  /** Returns the bytes of {@code value} converted to a string. */
  public static byte[] convertToBytes(SqlType type, Object value) {
    return switch (type.kind()) {
      case FLOAT ->
          type.hasFixedScale() ? format(type, value) : toBytes((float) Numbers.toDouble(value));
      case DOUBLE -> type.hasFixedScale() ? format(type, value) : toBytes(Numbers.toDouble(value));
      default -> format(type, value);
    };
  }

  /** Formats {@code value} with the scale of {@code type}. */
  public static String formatString(SqlType type, Object value) {
    if (type.kind() == TypeKind.DECIMAL) {
      return Numbers.toDecimal(value).setScale(type.scale(), RoundingMode.HALF_UP).toPlainString();
    }
    if (type.hasFixedScale()) {
      return new BigDecimal(Numbers.toDouble(value))
          .setScale(type.scale(), RoundingMode.HALF_EVEN)
          .toPlainString();
    }
    if (value instanceof Float || value instanceof Double) {
      // A FLOAT keeps all its digits here. Only the text protocol rounds it.
      return FloatingPointText.formatExactly((Number) value);
    }
    return type.getFamily().isTemporal() ? Temporals.format(value, type.scale()) : toText(value);
  }

  /** Formats a value whose type is not known. */
  public static String toText(Object value) {
    return switch (value) {
      case String text -> text;
      case byte[] _, HexadecimalValue _ -> new String(toBytes(value), UTF_8);
      case BigDecimal decimal -> decimal.toPlainString();
      case Float single -> FloatingPointText.formatFloatAsString(single);
      case Double number -> FloatingPointText.formatAsString(number);
      case LocalDate _, LocalDateTime _, Duration _ ->
          Temporals.format(value, SqlType.ofValue(value).scale());
      default -> value.toString();
    };
  }

  public static byte[] toBytes(Object value) {
    return switch (value) {
      case byte[] bytes -> bytes;
      case HexadecimalValue(byte[] bytes) -> bytes;
      default -> toText(value).getBytes(UTF_8);
    };
  }

  /** The inverse of {@link #format}. */
  public static Object parse(SqlType type, byte[] buffer, int offset, int length) {
    return switch (type.getFamily()) {
      case INTEGER ->
          type.kind() == TypeKind.BIT
              ? (Object) (long) buffer[offset]
              : parseInteger(buffer, offset, length);
      case DECIMAL -> new BigDecimal(new String(buffer, offset, length, ISO_8859_1));
      case FLOATING_POINT -> {
        String text = new String(buffer, offset, length, ISO_8859_1);
        yield type.kind() == TypeKind.FLOAT
            ? (Object) Float.valueOf(text)
            : (Object) Double.valueOf(text);
      }
      case NULL, STRING -> new String(buffer, offset, length, UTF_8);
      case BYTES -> Arrays.copyOfRange(buffer, offset, offset + length);
      case DATETIME -> parseDateTime(buffer, offset, length);
      case TIME -> requireNonNull(Temporals.toTime(new String(buffer, offset, length, ISO_8859_1)));
    };
  }

  private static Object parseInteger(byte[] buffer, int offset, int length) {
    if (length > MAX_SAFE_LONG_DIGITS) {
      return Numbers.toIntegerValue(new BigDecimal(new String(buffer, offset, length, ISO_8859_1)));
    }
    return buffer[offset] == '-'
        ? -parseDigits(buffer, offset + 1, length - 1)
        : parseDigits(buffer, offset, length);
  }

  /** Parses YYYY-MM-DD by position. */
  public static LocalDate parseDate(byte[] buffer, int offset) {
    return LocalDate.of(
        parseTwoDigits(buffer, offset) * 100 + parseTwoDigits(buffer, offset + 2),
        parseTwoDigits(buffer, offset + 5),
        parseTwoDigits(buffer, offset + 8));
  }

  /** Parses the time of YYYY-MM-DD hh:mm:ss[.f...] by position. */
  public static long parseMicroOfDay(byte[] buffer, int offset, int length) {
    long value =
        parseTwoDigits(buffer, offset + 11) * 3600L
            + parseTwoDigits(buffer, offset + 14) * 60L
            + parseTwoDigits(buffer, offset + 17);
    for (int index = 20; index < 26; index++) {
      value = value * 10 + (index < length ? buffer[offset + index] - '0' : 0);
    }
    return value;
  }

  private static Object parseDateTime(byte[] buffer, int offset, int length) {
    LocalDate date = parseDate(buffer, offset);
    return length == 10
        ? date
        : date.atTime(LocalTime.ofNanoOfDay(parseMicroOfDay(buffer, offset, length) * 1000));
  }

  private static int parseTwoDigits(byte[] buffer, int offset) {
    return (buffer[offset] - '0') * 10 + buffer[offset + 1] - '0';
  }

  private static long parseDigits(byte[] buffer, int offset, int length) {
    long value = 0;
    for (int index = offset; index < offset + length; index++) {
      value = value * 10 + buffer[index] - '0';
    }
    return value;
  }
}
