package io.cellgate.sql.schema;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TextFormat;
import io.cellgate.sql.type.ValueBudget;
import org.jspecify.annotations.Nullable;

/**
 * Rows as in MySQL's text protocol: each value is {@link TextFormat} bytes after their length.
 *
 * <pre>
 * 0x00..0xFA  the length itself     0xFC  2 length bytes follow, little-endian
 * 0xFB        NULL                  0xFD  3 length bytes         0xFE  8 length bytes
 * </pre>
 */
public final class TextRows {
  /** What {@link #readLength} returns for NULL. */
  public static final int NULL_LENGTH = -1;

  private static final int NULL_MARKER = 0xFB;
  private static final int[] LENGTH_SIZES = {2, 3, 8};

  private TextRows() {}

  public static void writeValue(ByteWriter writer, SqlType type, @Nullable Object value) {
    if (value == null) {
      writer.writeByte(NULL_MARKER);
      return;
    }
    byte[] text = TextFormat.format(type, value);
    ValueBudget.chargeBytes(text.length);
    long length = text.length;
    if (length < NULL_MARKER) {
      writer.writeByte(text.length);
    } else {
      int sizeIndex = length < 1 << 16 ? 0 : length < 1 << 24 ? 1 : 2;
      writer.writeByte(NULL_MARKER + 1 + sizeIndex);
      for (int index = 0; index < LENGTH_SIZES[sizeIndex]; index++) {
        writer.writeByte((int) (length >> (Byte.SIZE * index)));
      }
    }
    writer.writeRaw(text);
  }

  public static @Nullable Object readValue(ByteReader reader, SqlType type) {
    int length = readLength(reader);
    ValueBudget.chargeBytes(length);
    return length == NULL_LENGTH
        ? null
        : TextFormat.parse(type, reader.getBuffer(), reader.skip(length), length);
  }

  public static void skipValue(ByteReader reader) {
    reader.skip(Math.max(0, readLength(reader)));
  }

  /** Returns the offset after the value that starts at {@code offset}. */
  static int findValueEnd(byte[] row, int offset) {
    int first = row[offset] & 0xFF;
    if (first <= NULL_MARKER) {
      return offset + 1 + (first == NULL_MARKER ? 0 : first);
    }
    ByteReader reader = new ByteReader(row, offset, row.length - offset);
    skipValue(reader);
    return reader.getOffset();
  }

  /** Reads the prefix of a value, and returns how many bytes follow or {@link #NULL_LENGTH}. */
  public static int readLength(ByteReader reader) {
    int first = reader.readByte();
    if (first <= NULL_MARKER) {
      return first == NULL_MARKER ? NULL_LENGTH : first;
    }
    long length = 0;
    for (int index = 0; index < LENGTH_SIZES[first - NULL_MARKER - 1]; index++) {
      length |= (long) reader.readByte() << (Byte.SIZE * index);
    }
    return Math.toIntExact(length);
  }
}
