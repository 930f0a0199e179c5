package io.cellgate.sql.expression;

import static java.util.Objects.requireNonNull;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.type.Assignment;
import io.cellgate.sql.type.JsonText;
import io.cellgate.sql.type.Numbers;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.Temporals;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** CAST. With a warning, a value out of range wraps around, saturates or is cut. */
final class Casts {
  private Casts() {}

  static @Nullable Object cast(Call call, Object[] values) {
    SqlType target = call.type();
    if (target.kind() == TypeKind.BIGINT) {
      return castToInteger(call, values[0]);
    }
    if (target.kind() == TypeKind.JSON) {
      return JsonDecimals.canHaveDecimals(call)
          ? values[0]
          : JsonFunctions.normalizeArgument((String) values[0]);
    }
    Object value = Conversions.convert(call, values);
    if (value == null) {
      return null;
    }
    return switch (target.kind()) {
      case DECIMAL -> fitDecimal(target, (BigDecimal) value);
      case FLOAT -> fitFloat((Double) value);
      case TIME -> {
        if (((Duration) value).isZero()
            && requireNonNull(Temporals.toTime(values[0])).isNegative()) {
          throw SqlError.unsupported(
              "rounding the TIME " + Assignment.quote(values[0]) + " to a negative zero");
        }
        yield value;
      }
      case CHAR -> {
        String prefix = StringFunctions.getPrefix((String) value, target.length());
        if (!prefix.equals(value)) {
          Conversions.raiseTruncation("CHAR(" + target.length() + ")", value);
        }
        yield prefix;
      }
      case BINARY -> {
        if (((byte[]) value).length > target.length()) {
          Conversions.raiseTruncation("BINARY(" + target.length() + ")", value);
        }
        yield Arrays.copyOf((byte[]) value, target.length());
      }
      default -> value;
    };
  }

  private static Object castToInteger(Call call, Object value) {
    SqlType source = call.getOperandType(0);
    boolean isUnsigned = call.type().unsigned();
    if (source.kind() == TypeKind.JSON) {
      Object number = JsonFunctions.toNumber(JsonText.parse((String) value), TypeFamily.INTEGER);
      long bits = Conversions.toBits(number, !(number instanceof Double));
      return isUnsigned ? Numbers.fromUnsignedBits(bits) : (Object) bits;
    }
    BigDecimal integer = Numbers.roundToInteger(Conversions.truncateText(value));
    if (value instanceof String || value instanceof byte[]) {
      Conversions.checkNumericText(TypeFamily.INTEGER, SqlType.STRING, value);
      if (Conversions.fitsBits(integer) && !Numbers.isInRange(call.type(), integer)) {
        Warnings.raiseWarning(
            SqlError.UNKNOWN_ERROR,
            isUnsigned
                ? "Cast to unsigned converted negative integer to its positive complement"
                : "Cast to signed converted positive out-of-range integer to its negative complement");
      }
    } else if (source.getFamily() != TypeFamily.INTEGER) {
      if (isUnsigned && Numbers.toDecimal(value).signum() < 0) {
        // Whether this wraps around or becomes 0 depends on the kind of expression.
        throw SqlError.unsupported("CAST of a negative " + source.kind() + " to UNSIGNED");
      }
      if (source.getFamily() == TypeFamily.FLOATING_POINT
          && !Numbers.isInRange(SqlType.BIGINT, integer)) {
        throw SqlError.unsupported("CAST of a " + source.kind() + " beyond 2^63 to an integer");
      }
      if (!Numbers.isInRange(call.type(), integer)) {
        Conversions.raiseTruncation("DECIMAL", value);
      }
    }
    boolean allowsUnsigned =
        isUnsigned || !(value instanceof Number) || source.getFamily() == TypeFamily.INTEGER;
    long bits = Conversions.toBits(integer, allowsUnsigned);
    return isUnsigned ? Numbers.fromUnsignedBits(bits) : (Object) bits;
  }

  private static BigDecimal fitDecimal(SqlType type, BigDecimal value) {
    BigDecimal rounded = value.setScale(type.scale(), RoundingMode.HALF_UP);
    if (Numbers.isInRange(type, rounded)) {
      return rounded;
    }
    Warnings.raiseWarning(
        SqlError.COLUMN_OUT_OF_RANGE,
        "Out of range value " + Assignment.quote(value) + " for " + type.toSql());
    return rounded.signum() < 0 ? Numbers.getMinimum(type) : Numbers.getMaximum(type);
  }

  private static float fitFloat(double value) {
    if (Math.abs(value) > Float.MAX_VALUE) {
      throw SqlError.RESULT_OUT_OF_RANGE.toException(
          "DOUBLE value is out of range in CAST to FLOAT");
    }
    return (float) value;
  }
}
