package io.cellgate.sql.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Converts a value to the type of the column that stores it, as MySQL's strict mode does. */
public final class Assignment {
  private static final int MAX_QUOTED_LENGTH = 64;

  private Assignment() {}

  /** Returns the value that the column stores, or throws an error that names {@code columnName}. */
  public static @Nullable Object convert(SqlType type, @Nullable Object value, String columnName) {
    if (value == null) {
      return null;
    }
    if (value instanceof Double
        && type.getFamily().isStringOrBytes()
        && type.kind() != TypeKind.ENUM
        && TextFormat.toText(value).length() > type.length()) {
      throw SqlError.unsupported("shortening a DOUBLE to fit column '" + columnName + "'");
    }
    return switch (type.kind()) {
      case NULL -> null;
      case BIT -> convertToBit(value, columnName);
      case TINYINT, SMALLINT, MEDIUMINT, INT, BIGINT, DECIMAL ->
          convertToExactNumber(type, value, columnName);
      case FLOAT, DOUBLE -> convertToFloatingPoint(type, value, columnName);
      case CHAR, VARCHAR, TEXT -> fitString(type, decodeText(value, columnName), columnName);
      case BINARY, VARBINARY, BLOB -> fitBytes(type, TextFormat.toBytes(value), columnName);
      case JSON -> JsonText.normalize(decodeText(value, columnName));
      case ENUM -> convertToEnum(type, value, columnName);
      case DATE, TIME, DATETIME, TIMESTAMP -> convertToTemporal(type, value, columnName);
    };
  }

  /** Returns the member of the ENUM {@code type} that equals {@code text}, or null. */
  public static @Nullable String findEnumValue(SqlType type, String text) {
    if (type.enumValues().contains(text)) {
      return text;
    }
    return type.enumValues().stream()
        .filter(member -> type.collation().compare(member, text) == 0)
        .findFirst()
        .orElse(null);
  }

  /** Returns {@code value} in quotes, shortened for an error message. */
  public static String quote(Object value) {
    String text = TextFormat.toText(value);
    return "'" + text.substring(0, Math.min(text.length(), MAX_QUOTED_LENGTH)) + "'";
  }

  static String trimTrailingSpaces(String text) {
    int end = text.length();
    while (end > 0 && text.charAt(end - 1) == ' ') {
      end--;
    }
    return text.substring(0, end);
  }

  private static Object convertToBit(Object value, String columnName) {
    BigDecimal number =
        value instanceof Number
            ? Numbers.roundToInteger(value)
            : new BigDecimal(
                new BigInteger(1, fitBytes(SqlType.BYTES, TextFormat.toBytes(value), columnName)));
    if (number.signum() < 0 || number.compareTo(BigDecimal.ONE) > 0) {
      throw createTooLongError(columnName);
    }
    return number.longValue();
  }

  private static Object convertToExactNumber(SqlType type, Object value, String columnName) {
    boolean isDecimal = type.kind() == TypeKind.DECIMAL;
    if (!isDecimal && value instanceof Long integer && Numbers.isInRange(type, integer)) {
      return value;
    }
    BigDecimal number =
        isDecimal
            ? Numbers.toDecimal(value).setScale(type.scale(), RoundingMode.HALF_UP)
            : Numbers.roundToInteger(value);
    boolean isNegativeDecimal = value instanceof BigDecimal decimal && decimal.signum() < 0;
    if (!Numbers.isInRange(type, number) || (type.unsigned() && isNegativeDecimal)) {
      throw createOutOfRangeError(columnName);
    }
    checkNumericText(isDecimal ? "decimal" : "integer", value, columnName);
    return isDecimal ? number : Numbers.toIntegerValue(number);
  }

  private static Object convertToFloatingPoint(SqlType type, Object value, String columnName) {
    checkNumericText("double", value, columnName);
    boolean isFloat = type.kind() == TypeKind.FLOAT;
    double number = Numbers.toDecimal(value).doubleValue();
    if (Math.abs(number) > (isFloat ? Float.MAX_VALUE : Double.MAX_VALUE)) {
      throw createOutOfRangeError(columnName);
    }
    return isFloat ? (Object) (float) number : (Object) number;
  }

  private static void checkNumericText(String typeName, Object value, String columnName) {
    if (!(value instanceof String || value instanceof byte[])) {
      return;
    }
    String text = TextFormat.toText(value);
    if (!Numbers.isNumber(text)) {
      throw Numbers.startsWithNumber(text)
          ? createTruncatedError(columnName)
          : createIncorrectValueError(SqlError.INCORRECT_VALUE, typeName, value, columnName);
    }
  }

  private static String decodeText(Object value, String columnName) {
    Object decoded =
        value instanceof String ? value : Literals.decodeString(TextFormat.toBytes(value));
    if (decoded instanceof String text) {
      return text;
    }
    throw createIncorrectValueError(SqlError.INCORRECT_VALUE, "string", value, columnName);
  }

  /** Only trailing spaces may be cut off. CHAR never keeps them. */
  private static String fitString(SqlType type, String text, String columnName) {
    String result = type.kind() == TypeKind.CHAR ? trimTrailingSpaces(text) : text;
    if (3L * result.length() <= type.length()) {
      return result;
    }
    int length =
        type.kind() == TypeKind.TEXT
            ? result.getBytes(UTF_8).length
            : result.codePointCount(0, result.length());
    int end = result.length() - Math.max(0, length - type.length());
    if (end < trimTrailingSpaces(result).length()) {
      throw createTooLongError(columnName);
    }
    return result.substring(0, end);
  }

  private static byte[] fitBytes(SqlType type, byte[] bytes, String columnName) {
    if (bytes.length > type.length()) {
      throw createTooLongError(columnName);
    }
    return type.kind() == TypeKind.BINARY ? Arrays.copyOf(bytes, type.length()) : bytes;
  }

  /** A number, or a string of digits that is not a member, selects a member by its index. */
  private static String convertToEnum(SqlType type, Object value, String columnName) {
    String text = trimTrailingSpaces(TextFormat.toText(value));
    String member = value instanceof Number ? null : findEnumValue(type, text);
    if (member != null) {
      return member;
    }
    double index =
        value instanceof Number || text.matches("\\d{1,5}") ? Numbers.toDouble(value) : 0;
    if (index < 1 || index >= type.enumValues().size() + 1) {
      throw createTruncatedError(columnName);
    }
    return type.enumValues().get((int) index - 1);
  }

  private static Object convertToTemporal(SqlType type, Object value, String columnName) {
    Object temporal = Temporals.convert(type, value);
    if (temporal == null && value instanceof Number) {
      // MySQL pads a short number with zeros, and reads a long one as a date.
      throw SqlError.unsupported(
          "the number %s as a %s for column '%s'".formatted(quote(value), type.kind(), columnName));
    }
    if (temporal == null || (type.kind() == TypeKind.TIMESTAMP && !isInTimestampRange(temporal))) {
      String typeName = type.kind() == TypeKind.TIMESTAMP ? "datetime" : TypeNames.getName(type);
      throw createIncorrectValueError(SqlError.TRUNCATED_VALUE, typeName, value, columnName);
    }
    return temporal;
  }

  private static boolean isInTimestampRange(Object dateTime) {
    long seconds = Temporals.toMicros(dateTime) / Temporals.MICROS_PER_SECOND;
    return seconds >= 1 && seconds <= Integer.MAX_VALUE;
  }

  private static DatabaseException createIncorrectValueError(
      SqlError error, String typeName, Object value, String columnName) {
    return error.toException(
        "Incorrect %s value: %s for column '%s'".formatted(typeName, quote(value), columnName));
  }

  private static DatabaseException createOutOfRangeError(String columnName) {
    return SqlError.COLUMN_OUT_OF_RANGE.toException(
        "Out of range value for column '" + columnName + "'");
  }

  private static DatabaseException createTooLongError(String columnName) {
    return SqlError.DATA_TOO_LONG.toException("Data too long for column '" + columnName + "'");
  }

  private static DatabaseException createTruncatedError(String columnName) {
    return SqlError.DATA_TRUNCATED.toException("Data truncated for column '" + columnName + "'");
  }
}
