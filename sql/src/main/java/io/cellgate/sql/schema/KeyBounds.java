package io.cellgate.sql.schema;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.sql.type.Assignment;
import io.cellgate.sql.type.Numbers;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.TypeKind;
import io.cellgate.sql.type.Values;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Turns the operand of a comparison with a column into exact key bounds. The operand is in the
 * column's comparison domain, as the binder guarantees, but need not be a value of the column: it
 * can be out of range, or have more fractional digits.
 */
public final class KeyBounds {
  private KeyBounds() {}

  /** Returns the value of {@code columnType} that equals {@code operand}, or null if none does. */
  public static @Nullable Object findEqualValue(SqlType columnType, @Nullable Object operand) {
    if (operand == null
        || (operand instanceof Long && columnType.getFamily() == TypeFamily.INTEGER)) {
      return operand;
    }
    if (columnType.kind() == TypeKind.ENUM) {
      return Assignment.findEnumValue(columnType, (String) operand);
    }
    Object nearest = findNearestValue(columnType, operand);
    return Values.compareOperands(columnType, nearest, operand) == 0 ? nearest : null;
  }

  /**
   * Returns the keys that start with {@code prefix} and continue with a non-NULL value between the
   * bounds. A null bound is open; a comparison with SQL NULL is the caller's to handle.
   */
  public static KeyRange getRange(
      byte[] prefix,
      SqlType columnType,
      @Nullable Object lower,
      boolean lowerInclusive,
      @Nullable Object upper,
      boolean upperInclusive) {
    return new KeyRange(
        lower == null
            ? getKeysOfValue(prefix, columnType, null).end()
            : getBoundary(prefix, columnType, lower, !lowerInclusive),
        upper == null
            ? KeyRange.ofPrefix(prefix).end()
            : getBoundary(prefix, columnType, upper, upperInclusive));
  }

  /**
   * Returns keys that start with {@code prefix} and include those of all values that are LIKE
   * {@code pattern}, a String or byte[] as the column's values are.
   */
  public static KeyRange getLikeRange(
      byte[] prefix, SqlType columnType, Object pattern, String escape) {
    if (!columnType.getFamily().isStringOrBytes() || columnType.kind() == TypeKind.ENUM) {
      return getRange(prefix, columnType, null, false, null, false);
    }
    String text =
        pattern instanceof byte[] bytes ? new String(bytes, ISO_8859_1) : (String) pattern;
    int length = 0;
    while (length < text.length() && ("%_" + escape).indexOf(text.codePointAt(length)) < 0) {
      length += Character.charCount(text.codePointAt(length));
    }
    ByteWriter writer = new ByteWriter().writeRaw(prefix).writeByte(Keys.STRING_MARKER);
    if (pattern instanceof byte[] bytes) {
      Keys.appendEscapedBytes(writer, Arrays.copyOf(bytes, length));
    } else {
      columnType.collation().appendKeyPrefix(writer, text.substring(0, length));
    }
    return KeyRange.ofPrefix(writer.toByteArray());
  }

  /** Returns the key that separates values below {@code operand} from those above it. */
  private static byte[] getBoundary(
      byte[] prefix, SqlType type, Object operand, boolean equalValuesAreBelow) {
    Object nearest = findNearestValue(type, operand);
    int order = Values.compareOperands(type, nearest, operand);
    KeyRange keys = getKeysOfValue(prefix, type, nearest);
    return order < 0 || (order == 0 && equalValuesAreBelow) ? keys.end() : keys.start();
  }

  private static KeyRange getKeysOfValue(byte[] prefix, SqlType type, @Nullable Object value) {
    ByteWriter writer = new ByteWriter().writeRaw(prefix);
    Keys.appendValue(writer, type, value);
    return KeyRange.ofPrefix(writer.toByteArray());
  }

  /**
   * Returns an encodable value such that no column value is strictly between it and the operand.
   */
  private static Object findNearestValue(SqlType type, Object operand) {
    return switch (type.getFamily()) {
      case INTEGER, DECIMAL -> {
        BigDecimal nearest =
            Numbers.toDecimal(operand)
                .max(Numbers.getMinimum(type))
                .min(Numbers.getMaximum(type))
                .setScale(type.scale(), RoundingMode.FLOOR);
        yield type.kind() == TypeKind.DECIMAL ? nearest : Numbers.toIntegerValue(nearest);
      }
      case NULL, FLOATING_POINT, STRING, BYTES, DATETIME, TIME -> operand;
    };
  }
}
