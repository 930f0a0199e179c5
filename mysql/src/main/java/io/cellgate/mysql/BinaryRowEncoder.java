package io.cellgate.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;

/** Converts a row of the text protocol, which the server produced, to the binary protocol. */
final class BinaryRowEncoder {
  private static final int RESERVED_BITMAP_BITS = 2;
  private static final int FRACTION_DIGIT_COUNT = 6;

  private BinaryRowEncoder() {}

  static void writeRow(ByteBuf output, ResultColumns columns, byte[] row, int rowOffset) {
    int bitmapIndex = output.writerIndex() + 1;
    output.writeZero(1 + Math.ceilDiv(columns.getCount() + RESERVED_BITMAP_BITS, Byte.SIZE));
    int offset = rowOffset;
    for (int column = 0; column < columns.getCount(); column++) {
      int firstByte = row[offset] & 0xFF;
      if (firstByte == WireFormat.NULL_MARKER) {
        int bit = column + RESERVED_BITMAP_BITS;
        int index = bitmapIndex + bit / Byte.SIZE;
        output.setByte(index, output.getByte(index) | 1 << (bit % Byte.SIZE));
        offset++;
        continue;
      }
      int start = offset + 1 + WireFormat.getLengthByteCount(firstByte);
      offset = WireFormat.findValueEnd(row, offset);
      writeValue(output, columns.getType(column), row, start, offset);
    }
  }

  private static void writeValue(ByteBuf output, FieldType type, byte[] text, int start, int end) {
    switch (type) {
      case TINY -> output.writeByte((int) parseInteger(text, start, end));
      case SHORT, YEAR -> output.writeShortLE((int) parseInteger(text, start, end));
      case LONG, INT24 -> output.writeIntLE((int) parseInteger(text, start, end));
      case LONGLONG -> output.writeLongLE(parseInteger(text, start, end));
      case FLOAT ->
          output.writeFloatLE(Float.parseFloat(new String(text, start, end - start, UTF_8)));
      case DOUBLE ->
          output.writeDoubleLE(Double.parseDouble(new String(text, start, end - start, UTF_8)));
      case DATE, DATETIME, TIMESTAMP -> writeDateTime(output, text, start, end);
      case TIME -> writeTime(output, text, start, end);
      default -> WireFormat.writeLengthEncoded(output, text, start, end - start);
    }
  }

  /** Converts {@code YYYY-MM-DD[ hh:mm:ss[.ffffff]]}. */
  private static void writeDateTime(ByteBuf output, byte[] text, int start, int end) {
    int lengthIndex = output.writerIndex();
    output
        .writeByte(0)
        .writeShortLE((int) parseInteger(text, start, start + 4))
        .writeByte(parseTwoDigits(text, start + 5))
        .writeByte(parseTwoDigits(text, start + 8));
    if (end > start + 10) {
      output.writeByte(parseTwoDigits(text, start + 11));
      writeMinutesAndSeconds(output, text, start + 14, end);
    }
    output.setByte(lengthIndex, output.writerIndex() - lengthIndex - 1);
  }

  /** Converts {@code [-]h:mm:ss[.ffffff]}, where the hours have any number of digits. */
  private static void writeTime(ByteBuf output, byte[] text, int start, int end) {
    int colon = start;
    while (text[colon] != ':') {
      colon++;
    }
    int hours = (int) Math.abs(parseInteger(text, start, colon));
    int lengthIndex = output.writerIndex();
    output.writeByte(0).writeBoolean(text[start] == '-').writeIntLE(hours / 24);
    writeMinutesAndSeconds(output.writeByte(hours % 24), text, colon + 1, end);
    output.setByte(lengthIndex, output.writerIndex() - lengthIndex - 1);
  }

  /** Converts {@code mm:ss[.ffffff]}, omitting a zero fraction. */
  private static void writeMinutesAndSeconds(ByteBuf output, byte[] text, int start, int end) {
    output.writeByte(parseTwoDigits(text, start)).writeByte(parseTwoDigits(text, start + 3));
    int microseconds = 0;
    for (int index = start + 6; index < start + 6 + FRACTION_DIGIT_COUNT; index++) {
      microseconds = 10 * microseconds + (index < end ? text[index] - '0' : 0);
    }
    if (microseconds != 0) {
      output.writeIntLE(microseconds);
    }
  }

  private static int parseTwoDigits(byte[] text, int start) {
    return (int) parseInteger(text, start, start + 2);
  }

  /** Overflow is intended: it leaves the bits of an unsigned 64-bit value. */
  private static long parseInteger(byte[] text, int start, int end) {
    boolean isNegative = text[start] == '-';
    long value = 0;
    for (int index = isNegative ? start + 1 : start; index < end; index++) {
      value = 10 * value + (text[index] - '0');
    }
    return isNegative ? -value : value;
  }
}
