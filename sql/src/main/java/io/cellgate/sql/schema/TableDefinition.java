package io.cellgate.sql.schema;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.ClusterError;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One version of a table's schema.
 *
 * @param id part of every key of the table, and never reused
 * @param columns in the order of {@code SELECT *}
 * @param indexes the primary key, then the secondary indexes
 * @param collation the default for new columns
 * @param storageIndexCount above the storage index of every column that the table ever had
 */
public record TableDefinition(
    long id,
    String database,
    String name,
    List<ColumnDefinition> columns,
    List<IndexDefinition> indexes,
    int shardKeyColumn,
    Collation collation,
    String comment,
    int storageIndexCount,
    TableConstraints constraints,
    @Nullable PendingDefinition pending) {
  /** Format 1 has no shard hash version, and implies hash version 1. */
  private static final int FORMAT_VERSION = 2;

  /** Written only while an index has staged columns. */
  private static final int STAGED_FORMAT_VERSION = 3;

  /**
   * Appends storage indexes, constraints and the pending definition, for a table that needs them.
   */
  private static final int EXTENDED_FORMAT_VERSION = 4;

  public TableDefinition {
    columns = List.copyOf(columns);
    indexes = List.copyOf(indexes);
  }

  /** Creates a table without constraints, which stores {@code columns} in their order. */
  public TableDefinition(
      long id,
      String database,
      String name,
      List<ColumnDefinition> columns,
      List<IndexDefinition> indexes,
      int shardKeyColumn,
      Collation collation,
      String comment) {
    this(
        id,
        database,
        name,
        IntStream.range(0, columns.size())
            .mapToObj(column -> columns.get(column).withStorage(column, List.of()))
            .toList(),
        indexes,
        shardKeyColumn,
        collation,
        comment,
        columns.size(),
        TableConstraints.NONE,
        null);
  }

  /** Returns the index that stores the rows. It contains the shard key, which may be NULL. */
  public IndexDefinition getPrimaryKey() {
    return indexes.getFirst();
  }

  /**
   * Returns the PRIMARY KEY, which is a global index if it lacks the shard key. A table without one
   * has its row id's.
   */
  public IndexDefinition getDeclaredPrimaryKey() {
    for (IndexDefinition index : indexes) {
      if (index.isDeclaredPrimary()) {
        return index;
      }
    }
    return getPrimaryKey();
  }

  /**
   * Returns whether a write can remove a row's version without the value of {@code column}, and
   * that value can fail its conversion, as after a forced recovery.
   */
  public boolean isConvertedNonKeyColumn(int column) {
    return pending == null
        && !columns.get(column).conversions().isEmpty()
        && indexes.stream().noneMatch(index -> index.columns().contains(column));
  }

  public IndexDefinition getIndex(int indexId) {
    for (IndexDefinition index : indexes) {
      if (index.id() == indexId) {
        return index;
      }
    }
    throw new IllegalArgumentException("Table '" + name + "' has no index with id " + indexId);
  }

  /** Returns the foreign keys that a schema job is validating. */
  public List<ForeignKeyLink> getPendingLinks() {
    return pending == null ? List.of() : pending.links();
  }

  /** Returns the global indexes, readable or not. */
  public List<IndexDefinition> getGlobalIndexes() {
    return indexes.stream().filter(index -> index.isGlobal(this)).toList();
  }

  /** Returns the table to which a schema job copies the rows, or null. See {@link RowCopy}. */
  public @Nullable TableDefinition findCopy() {
    return pending != null && pending.target().id != id ? pending.target() : null;
  }

  /** Returns whether a row can have entries on other shards than its own. */
  public boolean hasRemoteEntries() {
    return findCopy() != null || !getGlobalIndexes().isEmpty();
  }

  public TableDefinition withIdentity(long newId, String newDatabase) {
    return new TableDefinition(
        newId,
        newDatabase,
        name,
        columns,
        indexes,
        shardKeyColumn,
        collation,
        comment,
        storageIndexCount,
        constraints,
        pending);
  }

  public SqlType getColumnType(int column) {
    return columns.get(column).type();
  }

  /** Returns the index of the column named {@code columnName} in any case, or -1. */
  public int findColumn(String columnName) {
    for (int column = 0; column < columns.size(); column++) {
      if (columns.get(column).name().equalsIgnoreCase(columnName)) {
        return column;
      }
    }
    return -1;
  }

  /** Returns the index of the column with this {@link ColumnDefinition#getId id}, or -1. */
  public int findColumnById(int columnId) {
    for (int column = 0; column < columns.size(); column++) {
      if (columns.get(column).getId() == columnId) {
        return column;
      }
    }
    return -1;
  }

  /** Returns the index of the AUTO_INCREMENT column, or -1. */
  public int findAutoIncrementColumn() {
    for (int column = 0; column < columns.size(); column++) {
      if (columns.get(column).autoIncrement()) {
        return column;
      }
    }
    return -1;
  }

  public void writeTo(ByteWriter writer) {
    boolean isStaged = indexes.stream().anyMatch(index -> !index.stagedColumns().isEmpty());
    boolean isExtended =
        storageIndexCount != columns.size()
            || pending != null
            || !constraints.equals(TableConstraints.NONE)
            || IntStream.range(0, columns.size())
                .anyMatch(column -> columns.get(column).storageIndex() != column);
    writer
        .writeByte(
            isExtended
                ? EXTENDED_FORMAT_VERSION
                : isStaged ? STAGED_FORMAT_VERSION : FORMAT_VERSION)
        .writeByte(ShardHash.VERSION);
    writer.writeVarLong(id).writeString(database).writeString(name);
    writer.writeList(columns, ColumnDefinition::writeTo);
    writer.writeList(indexes, IndexDefinition::writeTo);
    writer.writeVarInt(shardKeyColumn).writeEnum(collation).writeString(comment);
    if (isExtended) {
      columns.forEach(column ->
          writer
              .writeVarInt(column.storageIndex())
              .writeList(column.conversions(), ColumnConversion::writeTo));
      constraints.writeTo(writer.writeVarInt(storageIndexCount));
      writer.writeBoolean(pending != null);
      if (pending != null) {
        pending.writeTo(writer);
      }
    }
  }

  public static TableDefinition readFrom(ByteReader reader) {
    int version = reader.readByte();
    if (version < 1 || version > EXTENDED_FORMAT_VERSION) {
      throw ClusterError.INTERNAL.toException("Unknown table definition format " + version);
    }
    int hashVersion = version == 1 ? 1 : reader.readByte();
    if (hashVersion != ShardHash.VERSION) {
      throw ClusterError.INTERNAL.toException("Unknown shard hash version " + hashVersion);
    }
    TableDefinition table =
        new TableDefinition(
            reader.readVarLong(),
            reader.readString(),
            reader.readString(),
            reader.readList(ColumnDefinition::readFrom),
            reader.readList(IndexDefinition::readFrom),
            reader.readVarInt(),
            reader.readEnum(Collation.values()),
            reader.readString());
    return version == EXTENDED_FORMAT_VERSION ? table.readExtension(reader) : table;
  }

  private TableDefinition readExtension(ByteReader reader) {
    List<ColumnDefinition> storedColumns = new ArrayList<>();
    for (ColumnDefinition column : columns) {
      storedColumns.add(
          column.withStorage(reader.readVarInt(), reader.readList(ColumnConversion::readFrom)));
    }
    return new TableDefinition(
        id,
        database,
        name,
        storedColumns,
        indexes,
        shardKeyColumn,
        collation,
        comment,
        reader.readVarInt(),
        TableConstraints.readFrom(reader),
        reader.readBoolean() ? PendingDefinition.readFrom(reader) : null);
  }
}
