package io.cellgate.sql.schema;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.type.Row;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The primary key or a secondary index.
 *
 * @param id part of every key of the index, and never reused within a table
 * @param columns indexes into {@link TableDefinition#columns}, or -1 - i for staged column i
 * @param readable false while the index is maintained by writes but not yet backfilled
 * @param damaged whether it was readable until a forced recovery lost entries of it
 * @param stagedColumns the key columns that an ALTER TABLE will add when its build of this index
 *     ends. Until then, every row has their absent values
 */
public record IndexDefinition(
    int id,
    String name,
    List<Integer> columns,
    boolean unique,
    boolean readable,
    boolean damaged,
    List<ColumnDefinition> stagedColumns) {
  public static final int PRIMARY_ID = 0;

  private static final int READABLE_FLAG = 1;
  private static final int DAMAGED_FLAG = 1 << 1;
  private static final int STAGED_COLUMNS_FLAG = 1 << 2;

  public IndexDefinition {
    columns = List.copyOf(columns);
    stagedColumns = List.copyOf(stagedColumns);
  }

  public IndexDefinition(
      int id, String name, List<Integer> columns, boolean unique, boolean readable) {
    this(id, name, columns, unique, readable, false, List.of());
  }

  public static IndexDefinition ofPrimaryKey(List<Integer> columns) {
    return new IndexDefinition(PRIMARY_ID, "PRIMARY", columns, true, true);
  }

  public boolean isPrimary() {
    return id == PRIMARY_ID;
  }

  /**
   * Returns whether the index is part of the schema, unlike one whose first build has not ended.
   */
  public boolean isEstablished() {
    return readable || damaged;
  }

  /** {@code column} is one of {@link #columns}. */
  public ColumnDefinition getColumn(TableDefinition table, int column) {
    return column >= 0 ? table.columns().get(column) : stagedColumns.get(-1 - column);
  }

  /** {@code column} is one of {@link #columns}. */
  public @Nullable Object readValue(Row row, int column) {
    return column >= 0 ? row.getValue(column) : stagedColumns.get(-1 - column).absentValue();
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(id).writeString(name);
    writer.writeList(columns, (column, output) -> output.writeVarInt(column));
    writer
        .writeBoolean(unique)
        .writeByte(
            (readable ? READABLE_FLAG : 0)
                | (damaged ? DAMAGED_FLAG : 0)
                | (stagedColumns.isEmpty() ? 0 : STAGED_COLUMNS_FLAG));
    if (!stagedColumns.isEmpty()) {
      writer.writeList(stagedColumns, ColumnDefinition::writeTo);
    }
  }

  public static IndexDefinition readFrom(ByteReader reader) {
    int id = reader.readVarInt();
    String name = reader.readString();
    List<Integer> columns = reader.readList(ByteReader::readVarInt);
    boolean unique = reader.readBoolean();
    int flags = reader.readByte();
    return new IndexDefinition(
        id,
        name,
        columns,
        unique,
        (flags & READABLE_FLAG) != 0,
        (flags & DAMAGED_FLAG) != 0,
        (flags & STAGED_COLUMNS_FLAG) == 0
            ? List.of()
            : reader.readList(ColumnDefinition::readFrom));
  }
}
