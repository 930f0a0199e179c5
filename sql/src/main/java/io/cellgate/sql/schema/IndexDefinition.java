package io.cellgate.sql.schema;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.util.List;

/**
 * The primary key or a secondary index.
 *
 * @param id part of every key of the index, and never reused within a table
 * @param columns indexes into {@link TableDefinition#columns}
 * @param readable false while the index is maintained by writes but not yet backfilled
 */
public record IndexDefinition(
    int id, String name, List<Integer> columns, boolean unique, boolean readable) {
  public static final int PRIMARY_ID = 0;

  public IndexDefinition {
    columns = List.copyOf(columns);
  }

  public static IndexDefinition ofPrimaryKey(List<Integer> columns) {
    return new IndexDefinition(PRIMARY_ID, "PRIMARY", columns, true, true);
  }

  public boolean isPrimary() {
    return id == PRIMARY_ID;
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(id).writeString(name);
    writer.writeList(columns, (column, output) -> output.writeVarInt(column));
    writer.writeBoolean(unique).writeBoolean(readable);
  }

  public static IndexDefinition readFrom(ByteReader reader) {
    return new IndexDefinition(
        reader.readVarInt(),
        reader.readString(),
        reader.readList(ByteReader::readVarInt),
        reader.readBoolean(),
        reader.readBoolean());
  }
}
