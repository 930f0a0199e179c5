package io.cellgate.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.core.codec.FloatingPointText;
import io.netty.buffer.ByteBuf;

/** Writes a row of the text protocol, in which MySQL rounds a FLOAT that the server keeps exact. */
final class TextRowEncoder {
  private TextRowEncoder() {}

  static void writeRow(ByteBuf output, ResultColumns columns, byte[] row, int offset, int length) {
    int start = offset;
    for (int column = 0; column <= columns.getLastFloatIndex(); column++) {
      int end = WireFormat.findValueEnd(row, start);
      if (columns.getDefinitions().get(column).type() == FieldType.FLOAT && end > start + 1) {
        float value = Float.parseFloat(new String(row, start + 1, end - start - 1, UTF_8));
        WireFormat.writeLengthEncoded(output, FloatingPointText.formatFloat(value));
      } else {
        output.writeBytes(row, start, end - start);
      }
      start = end;
    }
    output.writeBytes(row, start, offset + length - start);
  }
}
