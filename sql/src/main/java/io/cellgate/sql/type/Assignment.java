package io.cellgate.sql.type;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.time.LocalDateTime;
import java.time.temporal.Temporal;
import java.util.Arrays;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Converts a value to the type of the column that stores it. An invalid value is an error in strict
 * mode; under IGNORE it is adjusted with a warning, unless MySQL's result cannot be stored here.
 */
public final class Assignment {
  private static final int MAX_QUOTED_LENGTH = 128;
  private static final int MAX_ESCAPED_BYTES = 6;
  private static final SqlType WHOLE_SECONDS = SqlType.ofDateTime(0);

  /** MySQL accepts such text for an integer column without a warning. */
  private static final Pattern INTEGER_WITH_EMPTY_EXPONENT =
      Pattern.compile("\\s*+[+-]?[\\d.]++[eE][+-]?");

  /** MySQL stores a time for empty text, and for a number with an exponent. */
  private static final Pattern TIME_WITHOUT_FIELDS =
      Pattern.compile("\\s*+([+-]?[\\d.]++[eE][+-]?\\d++\\s*+)?");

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
      case TINYINT, SMALLINT, MEDIUMINT, INT, BIGINT -> convertToInteger(type, value, columnName);
      case DECIMAL -> convertToDecimal(type, value, columnName);
      case FLOAT, DOUBLE -> convertToFloatingPoint(type, value, columnName);
      case CHAR, VARCHAR, TEXT ->
          fitString(type, convertToText(type.collation(), value, columnName), columnName);
      case BINARY, VARBINARY, BLOB -> fitBytes(type, TextFormat.toBytes(value), columnName);
      case JSON -> convertToJson(value, columnName);
      case ENUM -> convertToEnum(type, value, columnName);
      case DATE, TIME, DATETIME, TIMESTAMP -> convertToTemporal(type, value, columnName);
    };
  }

  /** Returns what IGNORE stores in a NOT NULL column that gets NULL or no value. */
  public static Object getImplicitDefault(SqlType type, String columnName) {
    if (type.kind() == TypeKind.ENUM
        || type.kind() == TypeKind.JSON
        || type.getFamily() == TypeFamily.DATETIME) {
      throw createUnadjustableError(columnName);
    }
    return requireNonNull(
        convert(type, type.getFamily().isStringOrBytes() ? "" : (Object) 0L, columnName));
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
      Warnings.raiseWarning(SqlError.DATA_TOO_LONG, describe("Data too long", columnName));
      return 1L;
    }
    return number.longValue();
  }

  private static Object convertToInteger(SqlType type, Object value, String columnName) {
    if (value instanceof Long integer && Numbers.isInRange(type, integer)) {
      return value;
    }
    BigDecimal number = Numbers.roundToInteger(value);
    boolean isNegativeDecimal = value instanceof BigDecimal decimal && decimal.signum() < 0;
    if (!Numbers.isInRange(type, number) || (type.unsigned() && isNegativeDecimal)) {
      return Numbers.toIntegerValue(limitToRange(type, number, columnName));
    }
    if (isMalformedNumber(value)) {
      String text = TextFormat.toText(value);
      if (!Numbers.startsWithNumber(text)) {
        raiseIncorrectValue("integer", value, columnName);
      } else if (!INTEGER_WITH_EMPTY_EXPONENT.matcher(text).matches()) {
        raiseTruncation(columnName);
      }
    }
    return Numbers.toIntegerValue(number);
  }

  private static BigDecimal convertToDecimal(SqlType type, Object value, String columnName) {
    if (isMalformedNumber(value)) {
      if (Warnings.isStrictMode() || !Numbers.startsWithNumber(TextFormat.toText(value))) {
        raiseIncorrectValue("decimal", value, columnName);
      } else {
        noteTruncation(columnName);
      }
    }
    BigDecimal exact = Numbers.toDecimal(value);
    BigDecimal number = exact.setScale(type.scale(), RoundingMode.HALF_UP);
    if (type.unsigned() && exact.signum() < 0) {
      return limitToRange(type, number, columnName).setScale(type.scale());
    }
    if (!Numbers.isInRange(type, number)) {
      return limitToRange(type, number, columnName);
    }
    if (number.compareTo(exact) != 0) {
      noteTruncation(columnName);
    }
    return number;
  }

  private static BigDecimal limitToRange(SqlType type, BigDecimal number, String columnName) {
    raiseOutOfRange(columnName);
    return number.max(Numbers.getMinimum(type)).min(Numbers.getMaximum(type));
  }

  private static Object convertToFloatingPoint(SqlType type, Object value, String columnName) {
    if (isMalformedNumber(value)) {
      raiseTruncation(columnName);
    }
    boolean isFloat = type.kind() == TypeKind.FLOAT;
    double maximum = isFloat ? Float.MAX_VALUE : Double.MAX_VALUE;
    double number = Numbers.toDecimal(value).doubleValue();
    if (number == 0
        && !(value instanceof BigDecimal)
        && TextFormat.toText(value).strip().startsWith("-")
        && Numbers.startsWithNumber(TextFormat.toText(value))) {
      number = -0.0;
    }
    if (type.hasFixedScale()) {
      double factor = StrictMath.pow(10, type.scale());
      number =
          Double.isInfinite(number)
              ? number
              : Math.floor(number) + Math.rint((number - Math.floor(number)) * factor) / factor;
      maximum = Math.min(maximum, StrictMath.pow(10, type.length() - type.scale()) - 1 / factor);
    }
    if (Math.abs(number) > maximum) {
      raiseOutOfRange(columnName);
      number = Math.copySign(maximum, number);
    }
    return isFloat ? (Object) (float) number : (Object) number;
  }

  private static boolean isMalformedNumber(Object value) {
    return (value instanceof String || value instanceof byte[])
        && !Numbers.isNumber(TextFormat.toText(value));
  }

  /** A character that the character set lacks becomes a question mark, and ends a binary string. */
  private static String convertToText(Collation collation, Object value, String columnName) {
    String text = decodeText(value, columnName);
    if (collation.hasCharacters(text)) {
      return text;
    }
    int end = (int) text.codePoints().takeWhile(collation::hasCharacter).count();
    raiseIncorrectValue("string", escapeBytes(UTF_8.encode(text.substring(end))), columnName);
    return value instanceof String
        ? text.codePoints()
            .mapToObj(codePoint ->
                Character.toString(collation.hasCharacter(codePoint) ? codePoint : '?'))
            .collect(Collectors.joining())
        : text.substring(0, end);
  }

  /** Bytes that are not UTF-8 end the text. */
  private static String decodeText(Object value, String columnName) {
    if (value instanceof String text) {
      return text;
    }
    ByteBuffer bytes = ByteBuffer.wrap(TextFormat.toBytes(value));
    CharBuffer text = CharBuffer.allocate(bytes.remaining());
    if (UTF_8.newDecoder().decode(bytes, text, true).isError()) {
      raiseIncorrectValue("string", escapeBytes(bytes), columnName);
    }
    return text.flip().toString();
  }

  private static String escapeBytes(ByteBuffer bytes) {
    StringBuilder text = new StringBuilder();
    for (int count = 0; count < MAX_ESCAPED_BYTES && bytes.hasRemaining(); count++) {
      byte next = bytes.get();
      text.append(next >= ' ' ? Character.toString(next) : "\\x%02X".formatted(next));
    }
    return text + (bytes.hasRemaining() ? "..." : "");
  }

  private static String convertToJson(Object value, String columnName) {
    if (value instanceof JsonText.Document document) {
      return JsonText.normalize(document.text(), true);
    }
    if (value instanceof byte[] || value instanceof HexadecimalValue) {
      throw SqlError.BINARY_JSON.toException(
          "Cannot create a JSON value from a string with CHARACTER SET 'binary'.");
    }
    if (!(value instanceof String text)) {
      throw SqlError.INVALID_JSON.toException(
          "Invalid JSON text: the value for column '%s' is not a string, and may need CAST"
              .formatted(columnName));
    }
    return JsonText.normalize(text);
  }

  /** Cutting off trailing spaces is not an error. CHAR never keeps them. */
  private static String fitString(SqlType type, String text, String columnName) {
    boolean isPadded = type.kind() == TypeKind.CHAR;
    String full = isPadded ? trimTrailingSpaces(text) : text;
    if (3L * full.length() <= type.length()) {
      return full;
    }
    int end = findEnd(type, full);
    if (end == full.length()) {
      return full;
    }
    if (end < trimTrailingSpaces(full).length()) {
      raiseTooLong(columnName);
    } else {
      noteTruncation(columnName);
    }
    return isPadded ? trimTrailingSpaces(full.substring(0, end)) : full.substring(0, end);
  }

  /** Returns the length of the longest prefix that fits. The limit of TEXT is in bytes. */
  private static int findEnd(SqlType type, String text) {
    if (type.kind() != TypeKind.TEXT) {
      return text.codePointCount(0, text.length()) <= type.length()
          ? text.length()
          : text.offsetByCodePoints(0, type.length());
    }
    if (text.getBytes(UTF_8).length <= type.length()) {
      return text.length();
    }
    CharBuffer characters = CharBuffer.wrap(text);
    UTF_8.newEncoder().encode(characters, ByteBuffer.allocate(type.length()), true);
    return characters.position();
  }

  private static byte[] fitBytes(SqlType type, byte[] bytes, String columnName) {
    boolean isTooLong = bytes.length > type.length();
    if (isTooLong) {
      raiseTooLong(columnName);
    }
    return isTooLong || type.kind() == TypeKind.BINARY
        ? Arrays.copyOf(bytes, type.length())
        : bytes;
  }

  /** A number, or a string of digits that is not a member, selects a member by its index. */
  private static String convertToEnum(SqlType type, Object value, String columnName) {
    String text = trimTrailingSpaces(TextFormat.toText(value));
    String member = value instanceof Number ? null : findEnumValue(type, text);
    if (member != null) {
      return member;
    }
    if (!(value instanceof Number) && text.matches("0{1,5}")) {
      throw SqlError.unsupported(
          "storing the empty ENUM value, " + quote(value) + ", in column '" + columnName + "'");
    }
    double index =
        value instanceof Number || text.matches("\\d{1,5}") ? Numbers.toDouble(value) : 0;
    if (index < 1 || index >= type.enumValues().size() + 1) {
      raiseTruncation(columnName);
      throw createUnadjustableError(columnName);
    }
    return type.enumValues().get((int) index - 1);
  }

  private static Object convertToTemporal(SqlType type, Object value, String columnName) {
    // MySQL rounds the seconds before it drops the time.
    Object temporal = Temporals.convert(type.kind() == TypeKind.DATE ? WHOLE_SECONDS : type, value);
    if (temporal == null
        && (value instanceof Number
            || (type.kind() == TypeKind.TIME
                && TIME_WITHOUT_FIELDS.matcher(TextFormat.toText(value)).matches()))) {
      // MySQL pads a short number with zeros, and reads a long one as a date.
      throw SqlError.unsupported(
          "the value %s as a %s for column '%s'".formatted(quote(value), type.kind(), columnName));
    }
    if (temporal == null
        || (type.kind() == TypeKind.TIMESTAMP && !isInTimestampRange(temporal))
        || (type.kind() == TypeKind.TIME && isDelimitedIsoDateTime(value))) {
      Warnings.raiseWarning(createIncorrectTemporalError(type, value, columnName));
      throw createUnadjustableError(columnName);
    }
    boolean dropsPart =
        switch (type.kind()) {
          case DATE -> Temporals.toMicros(temporal) % Temporals.MICROS_PER_DAY != 0;
          case TIME -> Temporals.hasDatePart(value);
          default -> false;
        };
    if (dropsPart && Warnings.isStrictMode()) {
      Warnings.raiseNote(
          SqlError.TRUNCATED_VALUE,
          createIncorrectTemporalError(
                  type, value instanceof Temporal ? temporal : value, columnName)
              .getMessage());
    } else if (dropsPart) {
      noteTruncation(columnName);
    }
    return type.kind() == TypeKind.DATE ? ((LocalDateTime) temporal).toLocalDate() : temporal;
  }

  /** MySQL reads only the year of such text as a TIME, and reports the rest. */
  private static boolean isDelimitedIsoDateTime(Object value) {
    return Temporals.hasDatePart(value) && Temporals.hasIsoSeparator(TextFormat.toText(value));
  }

  private static boolean isInTimestampRange(Object dateTime) {
    long seconds = Temporals.toMicros(dateTime) / Temporals.MICROS_PER_SECOND;
    return seconds >= 1 && seconds <= Integer.MAX_VALUE;
  }

  private static DatabaseException createIncorrectTemporalError(
      SqlType type, Object value, String columnName) {
    String typeName = type.kind() == TypeKind.TIMESTAMP ? "datetime" : TypeNames.getName(type);
    return SqlError.TRUNCATED_VALUE.toException(
        describeIncorrectValue(typeName, value, columnName));
  }

  /** MySQL would store a zero date, an empty ENUM value or an empty JSON document. */
  private static DatabaseException createUnadjustableError(String columnName) {
    return SqlError.unsupported(
        "INSERT IGNORE of an invalid or missing value for column '" + columnName + "'");
  }

  private static void raiseIncorrectValue(String typeName, Object value, String columnName) {
    Warnings.raiseWarning(
        SqlError.INCORRECT_VALUE, describeIncorrectValue(typeName, value, columnName));
  }

  private static void raiseOutOfRange(String columnName) {
    Warnings.raiseWarning(SqlError.COLUMN_OUT_OF_RANGE, describe("Out of range value", columnName));
  }

  private static void raiseTooLong(String columnName) {
    if (Warnings.isStrictMode()) {
      throw SqlError.DATA_TOO_LONG.toException(describe("Data too long", columnName));
    }
    raiseTruncation(columnName);
  }

  private static void raiseTruncation(String columnName) {
    Warnings.raiseWarning(SqlError.DATA_TRUNCATED, describe("Data truncated", columnName));
  }

  private static void noteTruncation(String columnName) {
    Warnings.raiseNote(SqlError.DATA_TRUNCATED, describe("Data truncated", columnName));
  }

  private static String describeIncorrectValue(String typeName, Object value, String columnName) {
    return describe("Incorrect " + typeName + " value: " + quote(value), columnName);
  }

  private static String describe(String problem, String columnName) {
    return problem + " for column '" + columnName + "'" + Warnings.describeRow();
  }
}
