package io.cellgate.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collection;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A growable buffer for messages, log entries and rows. Fixed-width integers are big-endian. */
public final class ByteWriter {
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private byte[] buffer;
  private int size;

  public ByteWriter() {
    this(64);
  }

  public ByteWriter(int initialCapacity) {
    buffer = new byte[initialCapacity];
  }

  /** Writes the low eight bits of {@code value}. */
  public ByteWriter writeByte(int value) {
    ensureCapacity(1);
    buffer[size++] = (byte) value;
    return this;
  }

  public ByteWriter writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  public ByteWriter writeEnum(Enum<?> value) {
    return writeByte(CodedEnum.getCodeOf(value));
  }

  public ByteWriter writeInt(int value) {
    ensureCapacity(Integer.BYTES);
    INT.set(buffer, size, value);
    size += Integer.BYTES;
    return this;
  }

  public ByteWriter writeLong(long value) {
    ensureCapacity(Long.BYTES);
    LONG.set(buffer, size, value);
    size += Long.BYTES;
    return this;
  }

  /** Writes unsigned LEB128. A negative value takes five bytes. */
  public ByteWriter writeVarInt(int value) {
    return writeVarLong(Integer.toUnsignedLong(value));
  }

  /** Writes unsigned LEB128. A negative value takes ten bytes. */
  public ByteWriter writeVarLong(long value) {
    ensureCapacity(10);
    long remaining = value;
    while ((remaining & ~0x7FL) != 0) {
      buffer[size++] = (byte) (remaining | 0x80);
      remaining >>>= 7;
    }
    buffer[size++] = (byte) remaining;
    return this;
  }

  /** Writes {@code bytes} with no length prefix. */
  public ByteWriter writeRaw(byte[] bytes) {
    return writeRaw(bytes, 0, bytes.length);
  }

  public ByteWriter writeRaw(byte[] bytes, int offset, int length) {
    ensureCapacity(length);
    System.arraycopy(bytes, offset, buffer, size, length);
    size += length;
    return this;
  }

  /** Writes {@code bytes} after their length. */
  public ByteWriter writeBytes(byte[] bytes) {
    return writeVarInt(bytes.length).writeRaw(bytes);
  }

  public ByteWriter writeNullableBytes(byte @Nullable [] bytes) {
    return bytes == null ? writeVarInt(0) : writeVarInt(bytes.length + 1).writeRaw(bytes);
  }

  public ByteWriter writeString(String value) {
    return writeBytes(value.getBytes(UTF_8));
  }

  public <T> ByteWriter writeList(Collection<T> elements, BiConsumer<T, ByteWriter> writeElement) {
    writeVarInt(elements.size());
    for (T element : elements) {
      writeElement.accept(element, this);
    }
    return this;
  }

  public int getSize() {
    return size;
  }

  /** Discards everything after the first {@code newSize} bytes. */
  public void truncate(int newSize) {
    size = Objects.checkIndex(newSize, size + 1);
  }

  /** Returns the backing array, valid up to {@link #getSize} and until the next write. */
  public byte[] getBuffer() {
    return buffer;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }

  /** Makes room for {@code length} more bytes. */
  public void ensureCapacity(int length) {
    if (length > buffer.length - size) {
      // The margin keeps the few bytes after one large value from doubling its buffer.
      int capacity = Math.addExact(Math.addExact(size, length), length / 64);
      buffer = Arrays.copyOf(buffer, Math.max(capacity, 2 * buffer.length));
    }
  }
}
