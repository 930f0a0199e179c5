package io.cellgate.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;

/** The protocol's variable-length integers and strings. */
final class WireFormat {
  /** Stands for NULL in the place of a length-encoded string. */
  static final int NULL_MARKER = 0xFB;

  private WireFormat() {}

  /** Returns how many bytes follow {@code firstByte} in a length-encoded integer. */
  static int getLengthByteCount(int firstByte) {
    return switch (firstByte) {
      case 0xFC -> 2;
      case 0xFD -> 3;
      case 0xFE -> 8;
      default -> 0;
    };
  }

  /** Returns the unsigned little-endian integer of {@code length} bytes at {@code offset}. */
  static long getInteger(byte[] bytes, int offset, int length) {
    long value = 0;
    for (int index = length - 1; index >= 0; index--) {
      value = value << Byte.SIZE | (bytes[offset + index] & 0xFF);
    }
    return value;
  }

  /** Returns the size of a length-encoded string of {@code byteCount} bytes. */
  static int computeEncodedLength(int byteCount) {
    return byteCount
        + (byteCount > 0xFFFFFF ? 9 : byteCount > 0xFFFF ? 4 : byteCount > 250 ? 3 : 1);
  }

  /** Writes {@code value} as an unsigned length-encoded integer. */
  static void writeLengthEncoded(ByteBuf output, long value) {
    if (value < 0 || value > 0xFFFFFF) {
      output.writeByte(0xFE).writeLongLE(value);
    } else if (value > 0xFFFF) {
      output.writeByte(0xFD).writeMediumLE((int) value);
    } else if (value > 250) {
      output.writeByte(0xFC).writeShortLE((int) value);
    } else {
      output.writeByte((int) value);
    }
  }

  static void writeLengthEncoded(ByteBuf output, byte[] bytes, int offset, int length) {
    writeLengthEncoded(output, length);
    output.writeBytes(bytes, offset, length);
  }

  static void writeLengthEncoded(ByteBuf output, byte[] bytes) {
    writeLengthEncoded(output, bytes, 0, bytes.length);
  }

  static void writeLengthEncoded(ByteBuf output, String text) {
    writeLengthEncoded(output, text.getBytes(UTF_8));
  }

  static void writeTerminated(ByteBuf output, String text) {
    output.writeBytes(text.getBytes(UTF_8)).writeByte(0);
  }

  /** Returns the offset after the length-encoded string or NULL at {@code offset}. */
  static int findValueEnd(byte[] row, int offset) {
    int firstByte = row[offset] & 0xFF;
    if (firstByte == NULL_MARKER) {
      return offset + 1;
    }
    int lengthByteCount = getLengthByteCount(firstByte);
    long length = lengthByteCount == 0 ? firstByte : getInteger(row, offset + 1, lengthByteCount);
    return offset + 1 + lengthByteCount + (int) length;
  }
}
