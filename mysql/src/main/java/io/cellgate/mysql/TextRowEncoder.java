package io.cellgate.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.core.codec.FloatingPointText;
import io.netty.buffer.ByteBuf;

/** Writes a row of the text protocol, in which MySQL rounds a FLOAT that the server keeps exact. */
final class TextRowEncoder {
  private TextRowEncoder() {}

  /** {@code isExact} gives each floating-point number a text that SQL reads back unchanged. */
  static void writeRow(
      ByteBuf output, ResultColumns columns, byte[] row, int offset, int length, boolean isExact) {
    int start = offset;
    int lastIndex = isExact ? columns.getCount() - 1 : columns.getLastFloatIndex();
    for (int column = 0; column <= lastIndex; column++) {
      int end = WireFormat.findValueEnd(row, start);
      FieldType type = columns.getDefinitions().get(column).type();
      boolean hasFixedScale = columns.getDefinitions().get(column).hasFixedScale();
      if ((type == FieldType.FLOAT || (isExact && type == FieldType.DOUBLE))
          && !hasFixedScale
          && end > start + 1) {
        String text = new String(row, start + 1, end - start - 1, UTF_8);
        WireFormat.writeLengthEncoded(
            output,
            isExact
                ? formatLiteral(type, text)
                : FloatingPointText.formatFloat(Float.parseFloat(text)));
      } else {
        output.writeBytes(row, start, end - start);
      }
      start = end;
    }
    output.writeBytes(row, start, offset + length - start);
  }

  /** A FLOAT's own shortest digits can exceed its range, and -0 is the integer 0. */
  private static String formatLiteral(FieldType type, String text) {
    if (text.equals("-0")) {
      return "-0e0";
    }
    return type == FieldType.FLOAT
        ? FloatingPointText.formatExactly((double) Float.parseFloat(text))
        : text;
  }
}
