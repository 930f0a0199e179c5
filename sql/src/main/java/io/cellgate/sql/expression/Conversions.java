package io.cellgate.sql.expression;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.type.Assignment;
import io.cellgate.sql.type.JsonText;
import io.cellgate.sql.type.Literals;
import io.cellgate.sql.type.Numbers;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.Temporals;
import io.cellgate.sql.type.TextFormat;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** Converts a value to the type of a call. */
final class Conversions {

  private Conversions() {}

  /** Malformed text raises a warning, and becomes its numeric prefix or a NULL date or time. */
  static @Nullable Object convert(Call call, Object[] values) {
    SqlType source = call.getOperandType(0);
    SqlType target = call.type();
    Object value = values[0];
    if (source.kind() == TypeKind.ENUM && target.getFamily().isNumber()) {
      value = source.enumValues().indexOf(value) + 1L;
    } else if (source.kind() == TypeKind.JSON && target.getFamily().isNumber()) {
      value = JsonFunctions.toNumber(JsonText.parse((String) value), target.getFamily());
    } else if (target.getFamily().isNumber()) {
      checkNumericText(target.getFamily(), source, value);
    }
    return switch (target.getFamily()) {
      case NULL -> null;
      case INTEGER -> {
        if (source.kind() == TypeKind.DECIMAL
            && !Numbers.isInRange(SqlType.BIGINT, Numbers.roundToInteger(value))) {
          raiseTruncation("DECIMAL", value);
        }
        if (source.getFamily() == TypeFamily.FLOATING_POINT
            && !Numbers.isInRange(SqlType.BIGINT, Numbers.roundToInteger(value))) {
          throw SqlError.unsupported("a " + source.kind() + " beyond 2^63 as an integer");
        }
        yield Numbers.toSaturatedLong(truncateText(value));
      }
      case DECIMAL -> Numbers.toDecimal(value);
      case FLOATING_POINT -> Numbers.toDouble(value);
      case STRING -> convertToString(source, target, value);
      case BYTES -> TextFormat.convertToBytes(source, value);
      case DATETIME, TIME -> convertToTemporal(target, value);
    };
  }

  /** Returns NULL for invalid text only where MySQL does, and refuses the rest. */
  static @Nullable Object convertToTemporal(SqlType target, Object value) {
    if (target.kind() == TypeKind.TIME
        && value instanceof String text
        && Temporals.hasIsoSeparator(text)) {
      // MySQL reads only the year of such text, as minutes and seconds.
      throw createInvalidTemporalError(target, value);
    }
    Object result = Temporals.convert(target, value);
    if (result == null) {
      if (Temporals.isPartlyValid(target, TextFormat.toText(value))) {
        throw createInvalidTemporalError(target, value);
      }
      Warnings.raiseWarning(
          SqlError.TRUNCATED_VALUE,
          (target.kind() == TypeKind.TIME ? "Truncated incorrect time" : "Incorrect datetime")
              + " value: "
              + Assignment.quote(value));
    }
    return result;
  }

  /** MySQL compares invalid text as a zero date, which cellgate cannot represent. */
  static Object convertForComparison(Call call, Object[] values) {
    if (call.type().kind() == TypeKind.TIME && Temporals.hasDatePart(values[0])) {
      throw createInvalidTemporalError(call.type(), values[0]);
    }
    Object result = Temporals.convert(call.type(), values[0]);
    if (result == null) {
      if (Warnings.isStrictMode()) {
        raiseTruncation(call.type().kind().name(), values[0]);
      }
      throw createInvalidTemporalError(call.type(), values[0]);
    }
    return result;
  }

  /**
   * MySQL compares as DOUBLE, unless that finds the value equal to its nearest integer. Then it
   * compares with the integer, so that keys above 2^53 stay distinct.
   */
  static Object convertToIntegerComparand(Call call, Object[] values) {
    checkNumericText(TypeFamily.FLOATING_POINT, call.getOperandType(0), values[0]);
    double number = Numbers.toDouble(values[0]);
    if (values[0] instanceof Double && number == 0x1p63) {
      // MySQL compares with 2^63 or with 2^63 - 1, depending on the column and the protocol.
      throw SqlError.unsupported(
          "comparing an integer column with the DOUBLE 2^63; send an integer");
    }
    BigDecimal integer = Numbers.roundToInteger(values[0]);
    return integer.doubleValue() == number ? integer : BigDecimal.valueOf(number);
  }

  static Object convertTextToBits(Call call, Object[] values) {
    checkNumericText(TypeFamily.INTEGER, call.getOperandType(0), values[0]);
    return toBits(truncateText(values[0]), true);
  }

  static Object requireInteger(Call call, Object[] values) {
    Object value = values[0];
    boolean isInteger =
        value instanceof Number
            ? Numbers.toDecimal(value).stripTrailingZeros().scale() <= 0
            : TextFormat.toText(value).matches(" *[+-]?\\d+(\\.0*)? *");
    if (!isInteger || !fitsBits(Numbers.toDecimal(value))) {
      throw SqlError.unsupported(
          "a row IN that compares an integer with " + Assignment.quote(value));
    }
    return value;
  }

  static BigDecimal roundToScale(Call call, Object[] values) {
    return Numbers.toDecimal(values[0]).setScale(call.type().scale(), RoundingMode.HALF_UP);
  }

  /** Returns the 64 bits of {@code value}, rounded and limited to what they can represent. */
  static long toBits(Object value, boolean allowsUnsigned) {
    return value instanceof Long integer
        ? integer
        : Numbers.roundToInteger(value)
            .max(Numbers.MIN_SIGNED)
            .min(allowsUnsigned ? Numbers.MAX_UNSIGNED : Numbers.MAX_SIGNED)
            .longValue();
  }

  /** Text in an integer context ends at its first non-digit; it is not rounded. */
  static Object truncateText(Object value) {
    return value instanceof String || value instanceof byte[]
        ? TextFormat.toText(value).replaceFirst("(?s)[.eE].*", "")
        : value;
  }

  private static String convertToString(SqlType source, SqlType target, Object value) {
    Object text =
        value instanceof String
            ? value
            : Literals.decodeString(TextFormat.convertToBytes(source, value));
    if (!(text instanceof String string)) {
      throw SqlError.unsupported(
          "converting bytes that are not UTF-8 to text: " + Assignment.quote(value));
    }
    if (!target.collation().hasCharacters(string)) {
      throw SqlError.unsupported(
          "converting %s to %s, which lacks some of its characters"
              .formatted(Assignment.quote(string), target.collation().getCharacterSet()));
    }
    return target.kind() == TypeKind.JSON ? JsonText.normalize(string) : string;
  }

  /** Raises a warning if {@code value} is text that is not wholly a number of {@code target}. */
  static void checkNumericText(TypeFamily target, SqlType source, Object value) {
    if (!(value instanceof String || value instanceof byte[])) {
      return;
    }
    String text = TextFormat.toText(value);
    if (source.kind() == TypeKind.TEXT || source.kind() == TypeKind.BLOB) {
      // MySQL checks less in columns of these types.
      if (target == TypeFamily.DECIMAL && !Numbers.startsWithNumber(text)) {
        Warnings.raiseWarning(
            SqlError.INCORRECT_VALUE, "Incorrect DECIMAL value: " + Assignment.quote(value));
      }
      return;
    }
    boolean isValid =
        switch (target) {
          case INTEGER ->
              Numbers.isNumber(text)
                  && text.equals(truncateText(text))
                  && fitsBits(Numbers.toDecimal(text));
          case FLOATING_POINT ->
              text.isBlank()
                  || (Numbers.isNumber(text)
                      && Double.isFinite(Numbers.toDecimal(text).doubleValue()));
          default -> Numbers.isNumber(text);
        };
    if (!isValid) {
      raiseTruncation(target == TypeFamily.FLOATING_POINT ? "DOUBLE" : target.name(), value);
    }
  }

  static boolean fitsBits(BigDecimal integer) {
    return integer.compareTo(Numbers.MIN_SIGNED) >= 0
        && integer.compareTo(Numbers.MAX_UNSIGNED) <= 0;
  }

  static void raiseTruncation(String typeName, Object value) {
    Warnings.raiseWarning(
        SqlError.TRUNCATED_VALUE,
        "Truncated incorrect " + typeName + " value: " + Assignment.quote(value));
  }

  private static DatabaseException createInvalidTemporalError(SqlType type, Object value) {
    return SqlError.unsupported("the invalid " + type.kind() + " value " + Assignment.quote(value));
  }
}
