package io.cellgate.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Decodes the parameter values of COM_STMT_EXECUTE; see {@link PreparedStatement#execute}. */
final class ParameterDecoder {
  private static final int MAX_DECIMAL_LENGTH = 512;
  private static final int MAX_DATETIME_LENGTH = 26;
  private static final int MAX_YEAR = 9999;
  private static final int MAX_TIME_HOURS = 838;
  private static final int DATETIME_BYTES = 11;
  private static final int TIME_BYTES = 12;
  private static final int MAX_OFFSET_MINUTES = 14 * 60;
  private static final Pattern VALID_CLOCK =
      Pattern.compile("(\\d{2,3}):([0-5]\\d):([0-5]\\d(?:\\.\\d{6})?)");

  private ParameterDecoder() {}

  static @Nullable Object readValue(PayloadReader reader, FieldType type, boolean isUnsigned) {
    return switch (type) {
      case NULL -> null;
      case TINY, SHORT, YEAR, LONG, INT24, LONGLONG ->
          readInteger(reader, type.getIntegerLength(), isUnsigned);
      case FLOAT -> requireFinite(Float.intBitsToFloat((int) reader.readInteger(Float.BYTES)));
      case DOUBLE -> requireFinite(Double.longBitsToDouble(reader.readInteger(Double.BYTES)));
      case DATE -> readDateTime(readTemporalFields(reader, type, DATETIME_BYTES), false);
      case DATETIME, TIMESTAMP ->
          readZonedDateTime(readTemporalBytes(reader, type, DATETIME_BYTES + Short.BYTES));
      case TIME -> readTime(readTemporalFields(reader, type, TIME_BYTES));
      default -> convertBytes(reader.readLengthEncodedBytes(), type);
    };
  }

  /** Converts a value that was sent as a byte string, in the command or as long data. */
  static Object convertBytes(byte[] bytes, FieldType type) {
    return switch (type) {
      case OLD_DECIMAL, DECIMAL -> parseDecimal(bytes);
      case BIT, TINY_BLOB, MEDIUM_BLOB, LONG_BLOB, BLOB -> bytes;
      default -> decodeText(bytes);
    };
  }

  private static Object readInteger(PayloadReader reader, int length, boolean isUnsigned) {
    long value = reader.readInteger(length);
    if (isUnsigned) {
      return new BigInteger(Long.toUnsignedString(value));
    }
    int unusedBitCount = Long.SIZE - length * Byte.SIZE;
    return value << unusedBitCount >> unusedBitCount;
  }

  private static Double requireFinite(double value) {
    if (!Double.isFinite(value)) {
      throw ProtocolError.WRONG_ARGUMENTS.toException("Parameter " + value + " is not finite");
    }
    return value;
  }

  private static BigDecimal parseDecimal(byte[] bytes) {
    try {
      if (bytes.length <= MAX_DECIMAL_LENGTH) {
        BigDecimal value = new BigDecimal(new String(bytes, UTF_8));
        if (Math.abs((long) value.scale()) <= MAX_DECIMAL_LENGTH) {
          return value.setScale(Math.max(value.scale(), 0));
        }
      }
    } catch (NumberFormatException e) {
      throw ProtocolError.WRONG_ARGUMENTS.toException("DECIMAL parameter is not a number");
    }
    throw ProtocolError.WRONG_ARGUMENTS.toException(
        "DECIMAL parameter has more than " + MAX_DECIMAL_LENGTH + " digits");
  }

  /** Some drivers send binary data with a string type, so invalid UTF-8 stays a byte string. */
  private static Object decodeText(byte[] bytes) {
    return ByteBufUtil.isText(Unpooled.wrappedBuffer(bytes), UTF_8)
        ? new String(bytes, UTF_8)
        : bytes;
  }

  /** Restores the trailing zero fields that the sender omitted. */
  private static PayloadReader readTemporalFields(
      PayloadReader reader, FieldType type, int fullLength) {
    return new PayloadReader(
        Arrays.copyOf(readTemporalBytes(reader, type, fullLength), fullLength));
  }

  private static byte[] readTemporalBytes(PayloadReader reader, FieldType type, int fullLength) {
    byte[] bytes = reader.readBytes(reader.readByte());
    if (bytes.length > fullLength) {
      throw ProtocolError.WRONG_ARGUMENTS.toException(
          "%s parameter has %d bytes; the maximum is %d".formatted(type, bytes.length, fullLength));
    }
    return bytes;
  }

  /** Only the longest form has a time zone offset, in minutes. It gives an Instant. */
  private static Object readZonedDateTime(byte[] bytes) {
    PayloadReader fields = new PayloadReader(Arrays.copyOf(bytes, DATETIME_BYTES + Short.BYTES));
    Object value = readDateTime(fields, true);
    short offsetMinutes = (short) fields.readInteger(Short.BYTES);
    if (bytes.length <= DATETIME_BYTES) {
      return value;
    }
    if (value instanceof LocalDateTime local && Math.abs(offsetMinutes) <= MAX_OFFSET_MINUTES) {
      LocalDateTime utc = local.minusMinutes(offsetMinutes);
      if (utc.getYear() >= 1 && utc.getYear() <= MAX_YEAR) {
        return utc.toInstant(ZoneOffset.UTC);
      }
    }
    throw ProtocolError.WRONG_ARGUMENTS.toException(
        "DATETIME parameter %s with a time zone offset of %d minutes is invalid"
            .formatted(value, offsetMinutes));
  }

  /** A date that does not exist becomes text, which the statement handles as it does a literal. */
  private static Object readDateTime(PayloadReader fields, boolean hasTime) {
    String text =
        String.format(
            Locale.ROOT,
            "%04d-%02d-%02d",
            fields.readInteger(2),
            fields.readByte(),
            fields.readByte());
    text += hasTime ? " " + formatClock(fields, 0) : "";
    try {
      LocalDateTime dateTime =
          LocalDateTime.parse(hasTime ? text.replace(' ', 'T') : text + "T00:00");
      if (dateTime.getYear() == 0 || text.length() > MAX_DATETIME_LENGTH) {
        return text;
      }
      return hasTime ? dateTime : dateTime.toLocalDate();
    } catch (DateTimeException _) {
      return text;
    }
  }

  private static Object readTime(PayloadReader fields) {
    boolean isNegative = fields.readByte() != 0;
    String text = formatClock(fields, fields.readInteger(4));
    Matcher clock = VALID_CLOCK.matcher(text);
    if (!clock.matches() || Integer.parseInt(clock.group(1)) > MAX_TIME_HOURS) {
      return (isNegative ? "-" : "") + text;
    }
    Duration time = Duration.parse(clock.replaceFirst("PT$1H$2M$3S"));
    return isNegative ? time.negated() : time;
  }

  private static String formatClock(PayloadReader fields, long dayCount) {
    long hours = dayCount * 24 + fields.readByte();
    String clock =
        String.format(Locale.ROOT, "%02d:%02d:%02d", hours, fields.readByte(), fields.readByte());
    long microseconds = fields.readInteger(4);
    return microseconds == 0 ? clock : clock + String.format(Locale.ROOT, ".%06d", microseconds);
  }
}
