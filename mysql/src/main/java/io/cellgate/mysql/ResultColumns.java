package io.cellgate.mysql;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;

/** The columns of a result set, encoded once for every execution of a statement. Immutable. */
public final class ResultColumns {
  public static final ResultColumns NONE = new ResultColumns(List.of());

  private final FieldType[] types;
  private final byte[] packets;

  public ResultColumns(List<ColumnDefinition> columns) {
    types = columns.stream().map(ColumnDefinition::type).toArray(FieldType[]::new);
    ByteBuf output = Unpooled.buffer();
    for (ColumnDefinition column : columns) {
      int start = output.writerIndex();
      column.writeTo(output.writeIntLE(0));
      output.setMediumLE(start, output.writerIndex() - start - PacketDecoder.HEADER_LENGTH);
    }
    packets = ByteBufUtil.getBytes(output);
    output.release();
  }

  int getCount() {
    return types.length;
  }

  FieldType getType(int columnIndex) {
    return types[columnIndex];
  }

  /** Returns one packet per column, without sequence ids. */
  byte[] getPackets() {
    return packets;
  }
}
