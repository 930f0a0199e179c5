package io.cellgate.sql.type;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Comparison, truth and self-describing serialization of values. */
public final class Values {
  private static final TypeKind[] KINDS = TypeKind.values();
  private static final SqlType DATETIME = SqlType.ofDateTime(SqlType.MAX_SECONDS_SCALE);
  private static final SqlType TIME = SqlType.ofTime(SqlType.MAX_SECONDS_SCALE);

  private Values() {}

  /** Compares in the order of ORDER BY: NULL first, and ENUM values by their index. */
  public static int compare(SqlType type, @Nullable Object left, @Nullable Object right) {
    if (left == null || right == null) {
      return Boolean.compare(left != null, right != null);
    }
    if (type.kind() == TypeKind.JSON) {
      return JsonOrder.compare((String) left, (String) right);
    }
    return type.kind() == TypeKind.ENUM
        ? Integer.compare(type.enumValues().indexOf(left), type.enumValues().indexOf(right))
        : compareOperands(type, left, right);
  }

  /** Compares as the comparison operators do, which treat ENUM values as strings. */
  public static int compareOperands(SqlType type, Object left, Object right) {
    return switch (type.getFamily()) {
      case NULL -> 0;
      case INTEGER, DECIMAL ->
          left instanceof Long leftLong && right instanceof Long rightLong
              ? Long.compare(leftLong, rightLong)
              : Numbers.toDecimal(left).compareTo(Numbers.toDecimal(right));
      // Adding 0.0 turns -0.0 into 0.0.
      case FLOATING_POINT ->
          Double.compare(Numbers.toDouble(left) + 0.0, Numbers.toDouble(right) + 0.0);
      case STRING -> type.collation().compare((String) left, (String) right);
      case BYTES -> Arrays.compareUnsigned((byte[]) left, (byte[]) right);
      case DATETIME, TIME -> Long.compare(Temporals.toMicros(left), Temporals.toMicros(right));
    };
  }

  /** Returns whether {@code value} satisfies a condition; NULL does not. */
  public static boolean isTrue(@Nullable Object value) {
    return value instanceof Long integer
        ? integer != 0
        : value != null && Numbers.toDouble(value) != 0;
  }

  /** Returns an estimate of the heap that the contents of a string occupy; 0 for other values. */
  public static long getVariableBytes(@Nullable Object value) {
    return value instanceof String text
        ? 2L * text.length()
        : value instanceof byte[] bytes ? bytes.length : 0;
  }

  public static Long fromBoolean(boolean value) {
    return value ? 1L : 0L;
  }

  public static void write(ByteWriter writer, @Nullable Object value) {
    ValueBudget.chargeValue(value);
    switch (value) {
      case null -> writer.writeEnum(TypeKind.NULL);
      case Long integer -> writer.writeEnum(TypeKind.BIGINT).writeVarLong(integer);
      case String text -> writer.writeEnum(TypeKind.VARCHAR).writeString(text);
      case byte[] bytes -> writer.writeEnum(TypeKind.VARBINARY).writeBytes(bytes);
      case HexadecimalValue(byte[] bytes) -> writer.writeEnum(TypeKind.BLOB).writeBytes(bytes);
      case BigDecimal decimal -> writer.writeEnum(TypeKind.DECIMAL).writeString(decimal.toString());
      case Float single -> writer.writeEnum(TypeKind.FLOAT).writeInt(Float.floatToIntBits(single));
      case Double number ->
          writer.writeEnum(TypeKind.DOUBLE).writeLong(Double.doubleToLongBits(number));
      default ->
          writer.writeEnum(SqlType.ofValue(value).kind()).writeLong(Temporals.toMicros(value));
    }
  }

  public static @Nullable Object read(ByteReader reader) {
    TypeKind kind = reader.readEnum(KINDS);
    return switch (kind) {
      case NULL -> null;
      case BIGINT -> reader.readVarLong();
      case VARCHAR -> reader.readString();
      case VARBINARY -> reader.readBytes();
      case BLOB -> new HexadecimalValue(reader.readBytes());
      case DECIMAL -> new BigDecimal(reader.readString());
      case FLOAT -> Float.intBitsToFloat(reader.readInt());
      case DOUBLE -> Double.longBitsToDouble(reader.readLong());
      case DATE -> Temporals.fromMicros(SqlType.DATE, reader.readLong());
      case DATETIME -> Temporals.fromMicros(DATETIME, reader.readLong());
      case TIME -> Temporals.fromMicros(TIME, reader.readLong());
      default -> throw new IllegalArgumentException("not a value tag: " + kind);
    };
  }

  public static void writeAll(ByteWriter writer, @Nullable Object[] values) {
    writer.writeVarInt(values.length);
    for (Object value : values) {
      write(writer, value);
    }
  }

  public static @Nullable Object[] readAll(ByteReader reader) {
    @Nullable Object[] values = new Object[reader.readArrayLength()];
    for (int index = 0; index < values.length; index++) {
      values[index] = read(reader);
    }
    return values;
  }
}
