package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.core.shard.ShardView;
import io.cellgate.sql.schema.StoredRow;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads some columns of one row. Its arguments are the primary key. Its output is the payload of
 * the MySQL row packet, or empty if there is no such row.
 */
public record PointReadProgram(GuardedTable table, int[] columns) implements ShardProgram {
  @Override
  public byte @Nullable [] execute(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    table.guard().require(view);
    byte[] rowBytes = view.get(arguments);
    if (rowBytes != null) {
      StoredRow row = new StoredRow(table.definition()).reset(rowBytes);
      for (int column : columns) {
        row.copyValue(column, output);
      }
    }
    return null;
  }

  public byte[] encode() {
    ByteWriter writer = ProgramDecoder.Kind.POINT_READ.startProgram();
    table.writeTo(writer);
    writer.writeVarInt(columns.length);
    Arrays.stream(columns).forEach(writer::writeVarInt);
    return writer.toByteArray();
  }

  static PointReadProgram readFrom(ByteReader reader) {
    return new PointReadProgram(
        GuardedTable.readFrom(reader),
        reader.readList(ByteReader::readVarInt).stream().mapToInt(Integer::intValue).toArray());
  }
}
