package io.cellgate.sql.schema;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.ClusterError;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.SqlType;
import java.util.List;

/**
 * One version of a table's schema.
 *
 * @param id part of every key of the table, and never reused
 * @param columns in storage order; ADD COLUMN appends
 * @param indexes the primary key, then the secondary indexes
 * @param collation the default for new columns
 */
public record TableDefinition(
    long id,
    String database,
    String name,
    List<ColumnDefinition> columns,
    List<IndexDefinition> indexes,
    int shardKeyColumn,
    Collation collation,
    String comment) {
  /** Format 1 has no shard hash version, and implies hash version 1. */
  private static final int FORMAT_VERSION = 2;

  /** Written only while an index has staged columns. */
  private static final int STAGED_FORMAT_VERSION = 3;

  public TableDefinition {
    columns = List.copyOf(columns);
    indexes = List.copyOf(indexes);
  }

  public IndexDefinition getPrimaryKey() {
    return indexes.getFirst();
  }

  /** Returns the global indexes, readable or not. */
  public List<IndexDefinition> getGlobalIndexes() {
    return indexes.stream().filter(index -> index.isGlobal(this)).toList();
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
    writer
        .writeByte(isStaged ? STAGED_FORMAT_VERSION : FORMAT_VERSION)
        .writeByte(ShardHash.VERSION);
    writer.writeVarLong(id).writeString(database).writeString(name);
    writer.writeList(columns, ColumnDefinition::writeTo);
    writer.writeList(indexes, IndexDefinition::writeTo);
    writer.writeVarInt(shardKeyColumn).writeEnum(collation).writeString(comment);
  }

  public static TableDefinition readFrom(ByteReader reader) {
    int version = reader.readByte();
    if (version < 1 || version > STAGED_FORMAT_VERSION) {
      throw ClusterError.INTERNAL.toException("Unknown table definition format " + version);
    }
    int hashVersion = version == 1 ? 1 : reader.readByte();
    if (hashVersion != ShardHash.VERSION) {
      throw ClusterError.INTERNAL.toException("Unknown shard hash version " + hashVersion);
    }
    return new TableDefinition(
        reader.readVarLong(),
        reader.readString(),
        reader.readString(),
        reader.readList(ColumnDefinition::readFrom),
        reader.readList(IndexDefinition::readFrom),
        reader.readVarInt(),
        reader.readEnum(Collation.values()),
        reader.readString());
  }
}
