package io.cellgate.sql.expression;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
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
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Converts a value to the type of a call. */
final class Conversions {
  private static final MathContext FLOAT_TEXT_PRECISION =
      new MathContext(6, RoundingMode.HALF_EVEN);

  private Conversions() {}

  /** Malformed text becomes its numeric prefix, or NULL for a date or time. */
  static @Nullable Object convert(Call call, Object[] values) {
    SqlType source = call.getOperandType(0);
    SqlType target = call.type();
    Object value = values[0];
    if (source.kind() == TypeKind.ENUM && target.getFamily().isNumber()) {
      value = source.enumValues().indexOf(value) + 1L;
    } else if (source.kind() == TypeKind.FLOAT && target.getFamily().isStringOrBytes()) {
      value = new BigDecimal(Numbers.toDouble(value), FLOAT_TEXT_PRECISION).doubleValue();
    }
    return switch (target.getFamily()) {
      case NULL -> null;
      case INTEGER -> Numbers.toSaturatedLong(truncateText(value));
      case DECIMAL -> Numbers.toDecimal(value);
      case FLOATING_POINT -> Numbers.toDouble(value);
      case STRING -> convertToString(source, target, value);
      case BYTES -> TextFormat.format(source, value);
      case DATETIME, TIME -> convertToTemporal(target, value);
    };
  }

  /** Returns NULL for invalid text only where MySQL does, and refuses the rest. */
  static @Nullable Object convertToTemporal(SqlType target, Object value) {
    Object result = Temporals.convert(target, value);
    if (result == null && Temporals.isPartlyValid(target, TextFormat.toText(value))) {
      throw createInvalidTemporalError(target, value);
    }
    return result;
  }

  /** MySQL compares invalid text as a zero date, which cellgate cannot represent. */
  static Object convertForComparison(Call call, Object[] values) {
    Object result = Temporals.convert(call.type(), values[0]);
    if (result == null) {
      throw createInvalidTemporalError(call.type(), values[0]);
    }
    return result;
  }

  static Object convertStrictly(Call call, Object[] values) {
    Object result =
        isTemporal(call) ? Temporals.convert(call.type(), values[0]) : convert(call, values);
    if (result == null || isMalformedNumber(call, values[0])) {
      throw createTruncationError(call, values[0]);
    }
    return result;
  }

  /** Values out of range wrap around (integers), saturate (DECIMAL) or are cut (strings). */
  static @Nullable Object cast(Call call, Object[] values) {
    SqlType target = call.type();
    Object value = values[0];
    return switch (target.kind()) {
      case BIGINT -> {
        if (target.unsigned() && isNegativeNonInteger(call.getOperandType(0), value)) {
          throw SqlError.unsupported(
              "CAST of a negative " + call.getOperandType(0).kind() + " to UNSIGNED");
        }
        long bits =
            toBits(
                truncateText(value),
                target.unsigned()
                    || !(value instanceof Number)
                    || call.getOperandType(0).getFamily() == TypeFamily.INTEGER);
        yield target.unsigned() ? Numbers.fromUnsignedBits(bits) : (Object) bits;
      }
      case DECIMAL ->
          roundToScale(call, values)
              .max(Numbers.getMinimum(target))
              .min(Numbers.getMaximum(target));
      case FLOAT -> (float) Math.clamp(Numbers.toDouble(value), -Float.MAX_VALUE, Float.MAX_VALUE);
      case CHAR ->
          StringFunctions.getPrefix(
              (String) requireNonNull(convert(call, values)), target.length());
      case BINARY -> Arrays.copyOf((byte[]) requireNonNull(convert(call, values)), target.length());
      default -> convert(call, values);
    };
  }

  static Object castStrictly(Call call, Object[] values) {
    SqlType target = call.type();
    if (isTemporal(call)) {
      return convertStrictly(call, values);
    }
    Object result = cast(call, values);
    if (target.kind() == TypeKind.DECIMAL
        && !Numbers.isInRange(target, roundToScale(call, values))) {
      throw SqlError.COLUMN_OUT_OF_RANGE.toException(
          "Out of range value " + Assignment.quote(values[0]) + " for " + target.toSql());
    }
    if (result == null
        || isMalformedNumber(call, values[0])
        || (target.kind() == TypeKind.CHAR && !result.equals(convert(call, values)))) {
      throw createTruncationError(call, values[0]);
    }
    return result;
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
  private static Object truncateText(Object value) {
    return value instanceof String || value instanceof byte[]
        ? TextFormat.toText(value).replaceFirst("(?s)[.eE].*", "")
        : value;
  }

  private static String convertToString(SqlType source, SqlType target, Object value) {
    Object text =
        value instanceof String ? value : Literals.decodeString(TextFormat.format(source, value));
    if (!(text instanceof String string)) {
      throw SqlError.unsupported(
          "converting bytes that are not UTF-8 to text: " + Assignment.quote(value));
    }
    return target.kind() == TypeKind.JSON ? JsonText.normalize(string) : string;
  }

  private static boolean isMalformedNumber(Call call, Object value) {
    TypeFamily target = call.type().getFamily();
    if (!target.isNumber()
        || call.getOperandType(0).kind() == TypeKind.ENUM
        || !(value instanceof String || value instanceof byte[])) {
      return false;
    }
    String text = TextFormat.toText(value);
    return !Numbers.isNumber(text)
        || (target == TypeFamily.INTEGER && !text.equals(truncateText(text)));
  }

  private static boolean isTemporal(Call call) {
    return call.type().getFamily().isTemporal();
  }

  /** Whether such a value wraps around or becomes 0 depends on the server's version. */
  private static boolean isNegativeNonInteger(SqlType type, Object value) {
    TypeFamily family = type.getFamily();
    return family != TypeFamily.INTEGER
        && !family.isStringOrBytes()
        && Numbers.toDecimal(value).signum() < 0;
  }

  private static DatabaseException createInvalidTemporalError(SqlType type, Object value) {
    return SqlError.unsupported("the invalid " + type.kind() + " value " + Assignment.quote(value));
  }

  private static DatabaseException createTruncationError(Call call, Object value) {
    return SqlError.TRUNCATED_VALUE.toException(
        "Truncated incorrect " + call.type().kind() + " value: " + Assignment.quote(value));
  }
}
