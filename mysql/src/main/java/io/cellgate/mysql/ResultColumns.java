package io.cellgate.mysql;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;

/** The columns of a result set, encoded once for every execution of a statement. Immutable. */
public final class ResultColumns {
  public static final ResultColumns NONE = new ResultColumns(List.of());

  private final List<ColumnDefinition> definitions;
  private final byte[] packets;
  private final int lastFloatIndex;

  public ResultColumns(List<ColumnDefinition> columns) {
    definitions = List.copyOf(columns);
    lastFloatIndex =
        columns.stream().map(ColumnDefinition::type).toList().lastIndexOf(FieldType.FLOAT);
    ByteBuf output = Unpooled.buffer();
    for (ColumnDefinition column : columns) {
      int start = output.writerIndex();
      column.writeTo(output.writeIntLE(0));
      output.setMediumLE(start, output.writerIndex() - start - PacketDecoder.HEADER_LENGTH);
    }
    packets = ByteBufUtil.getBytes(output);
    output.release();
  }

  public int getCount() {
    return definitions.size();
  }

  List<ColumnDefinition> getDefinitions() {
    return definitions;
  }

  /** Returns -1 if no column is a FLOAT. */
  int getLastFloatIndex() {
    return lastFloatIndex;
  }

  /** Returns one packet per column, without sequence ids. */
  byte[] getPackets() {
    return packets;
  }
}
