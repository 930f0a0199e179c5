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
 * @param damaged whether it was readable until a forced recovery lost entries of it
 */
public record IndexDefinition(
    int id, String name, List<Integer> columns, boolean unique, boolean readable, boolean damaged) {
  public static final int PRIMARY_ID = 0;

  private static final int READABLE_FLAG = 1;
  private static final int DAMAGED_FLAG = 1 << 1;

  public IndexDefinition {
    columns = List.copyOf(columns);
  }

  public IndexDefinition(
      int id, String name, List<Integer> columns, boolean unique, boolean readable) {
    this(id, name, columns, unique, readable, false);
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
    writer
        .writeBoolean(unique)
        .writeByte((readable ? READABLE_FLAG : 0) | (damaged ? DAMAGED_FLAG : 0));
  }

  public static IndexDefinition readFrom(ByteReader reader) {
    int id = reader.readVarInt();
    String name = reader.readString();
    List<Integer> columns = reader.readList(ByteReader::readVarInt);
    boolean unique = reader.readBoolean();
    int flags = reader.readByte();
    return new IndexDefinition(
        id, name, columns, unique, (flags & READABLE_FLAG) != 0, (flags & DAMAGED_FLAG) != 0);
  }
}
