package io.cellgate.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Decodes the parameter values of COM_STMT_EXECUTE; see {@link PreparedStatement#execute}. */
final class ParameterDecoder {
  private static final int MAX_DECIMAL_LENGTH = 512;

  private ParameterDecoder() {}

  static @Nullable Object readValue(PayloadReader reader, FieldType type, boolean isUnsigned) {
    return switch (type) {
      case NULL -> null;
      case TINY, SHORT, YEAR, LONG, INT24, LONGLONG ->
          readInteger(reader, type.getIntegerLength(), isUnsigned);
      case FLOAT -> requireFinite(Float.intBitsToFloat((int) reader.readInteger(Float.BYTES)));
      case DOUBLE -> requireFinite(Double.longBitsToDouble(reader.readInteger(Double.BYTES)));
      case DATE -> formatDate(readTemporalFields(reader, 11));
      case DATETIME, TIMESTAMP -> formatDateTime(readTemporalFields(reader, 11));
      case TIME -> formatTime(readTemporalFields(reader, 12));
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
      return value >= 0 ? (Object) value : new BigDecimal(Long.toUnsignedString(value));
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
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException e) {
      return bytes;
    }
  }

  /** Restores the trailing zero fields that the sender omitted. */
  private static PayloadReader readTemporalFields(PayloadReader reader, int fullLength) {
    return new PayloadReader(Arrays.copyOf(reader.readBytes(reader.readByte()), fullLength));
  }

  private static String formatDate(PayloadReader fields) {
    return String.format(
        Locale.ROOT, "%04d-%02d-%02d", fields.readInteger(2), fields.readByte(), fields.readByte());
  }

  private static String formatDateTime(PayloadReader fields) {
    return formatDate(fields) + " " + formatClock(fields, 0);
  }

  private static String formatTime(PayloadReader fields) {
    String sign = fields.readByte() == 0 ? "" : "-";
    return sign + formatClock(fields, fields.readInteger(4));
  }

  private static String formatClock(PayloadReader fields, long dayCount) {
    long hours = dayCount * 24 + fields.readByte();
    String clock =
        String.format(Locale.ROOT, "%02d:%02d:%02d", hours, fields.readByte(), fields.readByte());
    long microseconds = fields.readInteger(4);
    return microseconds == 0 ? clock : clock + String.format(Locale.ROOT, ".%06d", microseconds);
  }
}
