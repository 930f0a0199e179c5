package io.cellgate.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads what {@link ByteWriter} wrote. Truncated input throws IndexOutOfBoundsException. */
public final class ByteReader {
  private final byte[] buffer;
  private final int limit;
  private int offset;

  public ByteReader(byte[] buffer) {
    this(buffer, 0, buffer.length);
  }

  public ByteReader(byte[] buffer, int offset, int length) {
    this.buffer = buffer;
    this.offset = Objects.checkFromIndexSize(offset, length, buffer.length);
    this.limit = offset + length;
  }

  /** Returns the next byte as a value from 0 to 255. */
  public int readByte() {
    return buffer[skip(1)] & 0xFF;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public <E extends Enum<E>> E readEnum(E[] values) {
    int code = readByte();
    if (code < values.length && CodedEnum.getCodeOf(values[code]) == code) {
      return values[code];
    }
    for (E value : values) {
      if (CodedEnum.getCodeOf(value) == code) {
        return value;
      }
    }
    throw new IndexOutOfBoundsException(
        values.getClass().getComponentType().getSimpleName() + " has no code " + code);
  }

  public int readInt() {
    return (int) ByteWriter.INT.get(buffer, skip(Integer.BYTES));
  }

  public long readLong() {
    return (long) ByteWriter.LONG.get(buffer, skip(Long.BYTES));
  }

  public int readVarInt() {
    return (int) readVarLong();
  }

  public long readVarLong() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
  }

  public byte[] readRaw(int length) {
    int start = skip(length);
    return Arrays.copyOfRange(buffer, start, start + length);
  }

  public byte[] readBytes() {
    return readRaw(readVarInt());
  }

  public byte @Nullable [] readNullableBytes() {
    int lengthPlusOne = readVarInt();
    return lengthPlusOne == 0 ? null : readRaw(lengthPlusOne - 1);
  }

  public String readString() {
    int length = readVarInt();
    return new String(buffer, skip(length), length, UTF_8);
  }

  /** Reads the length of an array whose elements follow, and take at least one byte each. */
  public int readArrayLength() {
    return Objects.checkIndex(readVarInt(), getRemaining() + 1);
  }

  public <T> List<T> readList(Function<ByteReader, T> readElement) {
    int count = readVarInt();
    List<T> elements = new ArrayList<>(Math.min(count, getRemaining()));
    for (int index = 0; index < count; index++) {
      elements.add(readElement.apply(this));
    }
    return elements;
  }

  /** Advances by {@code length} bytes and returns their offset in {@link #getBuffer}. */
  public int skip(int length) {
    int start = Objects.checkFromIndexSize(offset, length, limit);
    offset += length;
    return start;
  }

  public int getRemaining() {
    return limit - offset;
  }

  public int getOffset() {
    return offset;
  }

  public byte[] getBuffer() {
    return buffer;
  }
}
