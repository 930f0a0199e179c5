package io.cellgate.mysql;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.charset.Charset;

/** A value of {@code character_set_results} to which text is converted from UTF-8. */
public enum SingleByteCharacterSet {
  LATIN1(Charset.forName("windows-1252"), 8),
  ASCII(US_ASCII, 11);

  private final Charset charset;
  private final int collationId;

  SingleByteCharacterSet(Charset charset, int collationId) {
    this.charset = charset;
    this.collationId = collationId;
  }

  ResultColumns convertColumns(ResultColumns columns) {
    return new ResultColumns(
        columns.getDefinitions().stream()
            .map(column -> column.isText() ? column.toSingleByte(collationId) : column)
            .toList());
  }

  /** Converts a row of the text protocol. A character that this set lacks becomes '?'. */
  byte[] convertRow(ResultColumns columns, byte[] row, int offset) {
    PayloadReader reader = new PayloadReader(row);
    reader.skip(offset);
    ByteBuf output = Unpooled.buffer();
    for (ColumnDefinition column : columns.getDefinitions()) {
      if (reader.acceptByte(WireFormat.NULL_MARKER)) {
        output.writeByte(WireFormat.NULL_MARKER);
      } else {
        byte[] value = reader.readLengthEncodedBytes();
        WireFormat.writeLengthEncoded(
            output, column.isText() ? new String(value, UTF_8).getBytes(charset) : value);
      }
    }
    byte[] converted = ByteBufUtil.getBytes(output);
    output.release();
    return converted;
  }
}
