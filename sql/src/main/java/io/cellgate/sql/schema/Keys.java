package io.cellgate.sql.schema;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.type.JsonOrder;
import io.cellgate.sql.type.Numbers;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.Temporals;
import io.cellgate.sql.type.TypeKind;
import io.cellgate.sql.type.ValueBudget;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/**
 * Order-preserving, prefix-free keys: a version byte, the table id, the index id and the values.
 *
 * <pre>
 * NULL     0x00
 * integer  0x80 + n, or 0x7F - n if negative, then the n significant bytes of two's complement
 * string   0x01, then the collation key
 * bytes    0x01, then the bytes with 0x00 as 0x00 0xFF, then 0x00 0x01
 * </pre>
 *
 * A DECIMAL is its unscaled integer, a date or time its microseconds, an ENUM its index, and a
 * floating-point number its reordered bits. No value starts with 0xFF.
 */
public final class Keys {
  static final int NULL_MARKER = 0x00;
  static final int STRING_MARKER = 0x01;

  /** The first byte of every table key. The catalog owns 0x00, and the node 0xFF. */
  static final int VERSION = 0x01;

  private static final int ZERO_MARKER = 0x80;

  private Keys() {}

  /** Returns the prefix of all rows and index entries of a table. */
  public static byte[] getTablePrefix(long tableId) {
    return startKey(tableId).toByteArray();
  }

  public static byte[] getIndexPrefix(long tableId, int indexId) {
    return startKey(tableId, indexId).toByteArray();
  }

  /**
   * Returns the key of {@code row} in {@code index}. A secondary key ends with the primary key's
   * values, unless the index is unique and none of its values is NULL.
   */
  public static byte[] encodeKey(TableDefinition table, IndexDefinition index, Row row) {
    ByteWriter writer = startKey(table.id(), index.id());
    boolean hasNull = appendColumns(writer, table, index, row);
    if (!index.isPrimary() && (hasNull || !index.unique())) {
      appendColumns(writer, table, table.getPrimaryKey(), row);
    }
    return writer.toByteArray();
  }

  /** Appends a value of {@code type}, so that bytes sort as {@link Values#compare} does. */
  public static void appendValue(ByteWriter writer, SqlType type, @Nullable Object value) {
    if (value == null) {
      writer.writeByte(NULL_MARKER);
      return;
    }
    ValueBudget.chargeValue(value);
    switch (type.getFamily()) {
      case NULL -> writer.writeByte(NULL_MARKER);
      case INTEGER, DECIMAL -> {
        if (type.scale() == 0 && value instanceof Long integer) {
          appendInteger(writer, integer);
        } else {
          BigDecimal scaled = Numbers.toDecimal(value).setScale(type.scale(), RoundingMode.HALF_UP);
          appendBigInteger(writer, scaled.unscaledValue());
        }
      }
      case FLOATING_POINT -> {
        long bits = Double.doubleToLongBits(Numbers.toDouble(value));
        appendInteger(writer, bits < 0 ? Long.MIN_VALUE - bits : bits);
      }
      case STRING -> {
        if (type.kind() == TypeKind.ENUM) {
          appendInteger(writer, type.enumValues().indexOf(value));
        } else if (type.kind() == TypeKind.JSON) {
          JsonOrder.appendKey(writer, (String) value);
        } else {
          type.collation().appendKey(writer.writeByte(STRING_MARKER), (String) value);
        }
      }
      case BYTES ->
          appendEscapedBytes(writer.writeByte(STRING_MARKER), (byte[]) value)
              .writeByte(0x00)
              .writeByte(0x01);
      case DATETIME, TIME -> appendInteger(writer, Temporals.toMicros(value));
    }
  }

  /** Like {@link #appendValue}, in either direction. */
  public static void appendSortValue(
      ByteWriter writer, SqlType type, @Nullable Object value, boolean descending) {
    int start = writer.getSize();
    appendValue(writer, type, value);
    // No encoded value is a prefix of another, so inverting its bytes reverses the order.
    for (int index = start; descending && index < writer.getSize(); index++) {
      writer.getBuffer()[index] ^= (byte) 0xFF;
    }
  }

  /** Returns whether {@link #readValue} can recover values of {@code type} from a key. */
  public static boolean isDecodable(SqlType type) {
    return type.getFamily().isExactNumber()
        || type.getFamily().isTemporal()
        || type.kind() == TypeKind.ENUM;
  }

  /** The inverse of {@link #appendValue}, for a type that {@link #isDecodable}. */
  public static @Nullable Object readValue(ByteReader reader, SqlType type) {
    int marker = reader.readByte();
    if (marker == NULL_MARKER) {
      return null;
    }
    boolean negative = marker < ZERO_MARKER;
    byte[] bytes = reader.readRaw(negative ? ZERO_MARKER - 1 - marker : marker - ZERO_MARKER);
    BigInteger integer =
        new BigInteger(
            new ByteWriter(bytes.length + 1)
                .writeByte(negative ? -1 : 0)
                .writeRaw(bytes)
                .getBuffer());
    return switch (type.getFamily()) {
      case INTEGER -> Numbers.toIntegerValue(new BigDecimal(integer));
      case DECIMAL -> new BigDecimal(integer, type.scale());
      case STRING -> type.enumValues().get(integer.intValue());
      default -> Temporals.fromMicros(type, integer.longValue());
    };
  }

  /** Returns the id of the table of which {@code key} is a row, or -1 for any other key. */
  public static long findRowTableId(byte[] key) {
    if (key[0] != VERSION) {
      return -1;
    }
    ByteReader reader = new ByteReader(key, 1, key.length - 1);
    long tableId = readLong(reader);
    return readLong(reader) == IndexDefinition.PRIMARY_ID ? tableId : -1;
  }

  /** Reads an integer that fits a long, such as a table id. */
  static long readLong(ByteReader reader) {
    int marker = reader.readByte();
    boolean negative = marker < ZERO_MARKER;
    long value = negative ? -1 : 0;
    for (int count = negative ? ZERO_MARKER - 1 - marker : marker - ZERO_MARKER;
        count > 0;
        count--) {
      value = (value << Byte.SIZE) | reader.readByte();
    }
    return value;
  }

  private static ByteWriter startKey(long tableId) {
    ByteWriter writer = new ByteWriter().writeByte(VERSION);
    appendInteger(writer, tableId);
    return writer;
  }

  private static ByteWriter startKey(long tableId, int indexId) {
    ByteWriter writer = startKey(tableId);
    appendInteger(writer, indexId);
    return writer;
  }

  /** Returns whether any of the appended values is NULL. */
  private static boolean appendColumns(
      ByteWriter writer, TableDefinition table, IndexDefinition index, Row row) {
    boolean hasNull = false;
    for (int column : index.columns()) {
      Object value = index.readValue(table, row, column);
      hasNull |= value == null;
      appendValue(writer, index.getColumn(table, column).type(), value);
    }
    return hasNull;
  }

  private static void appendInteger(ByteWriter writer, long value) {
    int byteCount = Long.BYTES - Long.numberOfLeadingZeros(value < 0 ? ~value : value) / Byte.SIZE;
    appendIntegerMarker(writer, value < 0, byteCount);
    for (int index = byteCount - 1; index >= 0; index--) {
      writer.writeByte((int) (value >> (Byte.SIZE * index)));
    }
  }

  private static void appendBigInteger(ByteWriter writer, BigInteger value) {
    int byteCount = Math.ceilDiv(value.bitLength(), Byte.SIZE);
    byte[] bytes = value.toByteArray();
    appendIntegerMarker(writer, value.signum() < 0, byteCount);
    writer.writeRaw(bytes, bytes.length - byteCount, byteCount);
  }

  private static void appendIntegerMarker(ByteWriter writer, boolean negative, int byteCount) {
    writer.writeByte(negative ? ZERO_MARKER - 1 - byteCount : ZERO_MARKER + byteCount);
  }

  static ByteWriter appendEscapedBytes(ByteWriter writer, byte[] bytes) {
    for (byte element : bytes) {
      writer.writeByte(element);
      if (element == 0) {
        writer.writeByte(0xFF);
      }
    }
    return writer;
  }
}
