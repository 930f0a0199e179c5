package io.cellgate.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.core.error.DatabaseException;
import java.util.Arrays;

/** Reads one client payload. Truncated input throws {@link ProtocolError#MALFORMED_PACKET}. */
final class PayloadReader {
  private final byte[] payload;
  private int offset;

  PayloadReader(byte[] payload) {
    this.payload = payload;
  }

  int readByte() {
    return payload[skip(1)] & 0xFF;
  }

  /** Consumes the next byte if it is {@code expected}. */
  boolean acceptByte(int expected) {
    boolean isMatch = hasRemaining() && payload[offset] == (byte) expected;
    offset += isMatch ? 1 : 0;
    return isMatch;
  }

  /** Reads an unsigned little-endian integer of {@code length} bytes. */
  long readInteger(int length) {
    return WireFormat.getInteger(payload, skip(length), length);
  }

  byte[] readBytes(long length) {
    int start = skip(length);
    return Arrays.copyOfRange(payload, start, offset);
  }

  byte[] readLengthEncodedBytes() {
    int firstByte = readByte();
    int lengthByteCount = WireFormat.getLengthByteCount(firstByte);
    return readBytes(lengthByteCount == 0 ? firstByte : readInteger(lengthByteCount));
  }

  /** Reads up to a NUL byte or, as some clients omit the last one, to the end of the payload. */
  String readTerminatedString() {
    int start = offset;
    while (hasRemaining() && payload[offset] != 0) {
      offset++;
    }
    String text = new String(payload, start, offset - start, UTF_8);
    offset = Math.min(offset + 1, payload.length);
    return text;
  }

  byte[] readRemaining() {
    return readBytes(payload.length - offset);
  }

  boolean hasRemaining() {
    return offset < payload.length;
  }

  /** Advances by {@code length} bytes and returns their offset. */
  int skip(long length) {
    if (length < 0 || length > payload.length - offset) {
      throw createError("a field at offset " + offset + " is longer than the packet");
    }
    int start = offset;
    offset += (int) length;
    return start;
  }

  /** Returns bit {@code index} of the bitmap that {@link #skip} passed at {@code bitmapOffset}. */
  boolean isBitSet(int bitmapOffset, int index) {
    return (payload[bitmapOffset + index / Byte.SIZE] & (1 << (index % Byte.SIZE))) != 0;
  }

  static DatabaseException createError(String cause) {
    return ProtocolError.MALFORMED_PACKET.toException("Malformed packet: " + cause);
  }
}
