package io.cellgate.binlog.event;

import io.netty.buffer.ByteBuf;

/** The integers of binlog events whose width {@link ByteBuf} has no method for. */
final class Integers {
  private Integers() {}

  static void writeLittleEndian(ByteBuf output, long value, int byteCount) {
    output.writeLongLE(value).writerIndex(output.writerIndex() - Long.BYTES + byteCount);
  }

  static void writeBigEndian(ByteBuf output, long value, int byteCount) {
    for (int index = byteCount - 1; index >= 0; index--) {
      output.writeByte((int) (value >> (Byte.SIZE * index)));
    }
  }

  /** Writes a length-encoded integer of the client protocol that is below 2^24. */
  static void writePacked(ByteBuf output, int value) {
    if (value < 251) {
      output.writeByte(value);
    } else if (value < 1 << 16) {
      output.writeByte(0xFC).writeShortLE(value);
    } else {
      output.writeByte(0xFD).writeMediumLE(value);
    }
  }
}
