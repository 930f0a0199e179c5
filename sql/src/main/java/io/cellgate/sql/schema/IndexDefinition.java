package io.cellgate.sql.schema;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.type.Row;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The primary key or a secondary index.
 *
 * @param id part of every key of the index, and never reused within a table
 * @param columns indexes into {@link TableDefinition#columns}, or -1 - i for staged column i
 * @param readable false while the index is maintained by writes but not yet backfilled
 * @param damaged whether it was readable until a forced recovery lost entries of it
 * @param stagedColumns the key columns that an ALTER TABLE will add, or whose keys it will change,
 *     when its build of this index ends
 */
public record IndexDefinition(
    int id,
    String name,
    List<Integer> columns,
    boolean unique,
    boolean readable,
    boolean damaged,
    IndexOptions options,
    List<ColumnDefinition> stagedColumns) {
  public static final int PRIMARY_ID = 0;
  public static final String PRIMARY_NAME = "PRIMARY";

  /** The name of a primary index that is not the declared primary key. InnoDB reserves it too. */
  public static final String HIDDEN_PRIMARY_NAME = "GEN_CLUST_INDEX";

  private static final int READABLE_FLAG = 1;
  private static final int DAMAGED_FLAG = 1 << 1;
  private static final int STAGED_COLUMNS_FLAG = 1 << 2;
  private static final int OPTIONS_FLAG = 1 << 3;

  public IndexDefinition {
    columns = List.copyOf(columns);
    stagedColumns = List.copyOf(stagedColumns);
  }

  public IndexDefinition(
      int id, String name, List<Integer> columns, boolean unique, boolean readable) {
    this(id, name, columns, unique, readable, false, IndexOptions.NONE, List.of());
  }

  public static IndexDefinition ofPrimaryKey(List<Integer> columns) {
    return new IndexDefinition(PRIMARY_ID, PRIMARY_NAME, columns, true, true);
  }

  /** Returns whether the entries of this index are the rows. */
  public boolean isPrimary() {
    return id == PRIMARY_ID;
  }

  /** Returns whether this is what clients know as the PRIMARY KEY. */
  public boolean isDeclaredPrimary() {
    return name.equals(PRIMARY_NAME);
  }

  /** Returns whether this is a primary index that extends the declared key by the shard key. */
  public boolean isHidden() {
    return isPrimary() && !isDeclaredPrimary();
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

  /** {@code column} is one of {@link #columns}, and {@code row} is a row of {@code table}. */
  public @Nullable Object readValue(TableDefinition table, Row row, int column) {
    return column >= 0
        ? row.getValue(column)
        : readStagedValue(table, row, getColumn(table, column));
  }

  /** Returns the columns of {@code table} on which the index's values can depend. */
  public List<Integer> getSourceColumns(TableDefinition table) {
    return stagedColumns.isEmpty() || table.pending() == null
        ? columns
        : IntStream.range(0, table.columns().size()).boxed().toList();
  }

  private @Nullable Object readStagedValue(
      TableDefinition table, Row row, ColumnDefinition staged) {
    PendingDefinition pending = table.pending();
    return pending != null && pending.indexIds().contains(id)
        ? pending.convertRow(table, row).getValue(pending.target().findColumn(staged.name()))
        : staged.absentValue();
  }

  /** Returns whether the index has a {@link GlobalEntry} beside each entry on a row's shard. */
  public boolean isGlobal(TableDefinition table) {
    return (options.global() && columns.getFirst() != table.shardKeyColumn())
        || (unique && !columns.contains(table.shardKeyColumn()));
  }

  /** Returns the rank in MySQL's order of keys, which decides the duplicate that a write meets. */
  public int getRank(TableDefinition table) {
    if (!unique) {
      return 2;
    }
    return !isPrimary() && columns.stream().anyMatch(column -> getColumn(table, column).nullable())
        ? 1
        : 0;
  }

  public IndexDefinition withState(int newId, boolean isReadable, boolean isDamaged) {
    return new IndexDefinition(
        newId, name, columns, unique, isReadable, isDamaged, options, List.of());
  }

  public IndexDefinition withName(String newName) {
    return new IndexDefinition(
        id, newName, columns, unique, readable, damaged, options, stagedColumns);
  }

  public IndexDefinition withColumns(List<Integer> newColumns, IndexOptions newOptions) {
    return new IndexDefinition(
        id, name, newColumns, unique, readable, damaged, newOptions, stagedColumns);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(id).writeString(name);
    writer.writeList(columns, (column, output) -> output.writeVarInt(column));
    boolean hasOptions = !options.equals(IndexOptions.NONE);
    writer
        .writeBoolean(unique)
        .writeByte(
            (readable ? READABLE_FLAG : 0)
                | (damaged ? DAMAGED_FLAG : 0)
                | (stagedColumns.isEmpty() ? 0 : STAGED_COLUMNS_FLAG)
                | (hasOptions ? OPTIONS_FLAG : 0));
    if (hasOptions) {
      options.writeTo(writer);
    }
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
        (flags & OPTIONS_FLAG) == 0 ? IndexOptions.NONE : IndexOptions.readFrom(reader),
        (flags & STAGED_COLUMNS_FLAG) == 0
            ? List.of()
            : reader.readList(ColumnDefinition::readFrom));
  }
}
