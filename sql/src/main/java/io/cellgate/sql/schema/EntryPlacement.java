package io.cellgate.sql.schema;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeFamily;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the {@link ShardHash} of stored rows and index entries from their keys, so that they can
 * move to a cluster with another shard count. Thread-safe.
 */
public final class EntryPlacement {
  /** Follows the index id in the key of a job's error. No encoded value starts with it. */
  private static final byte VIOLATION_SUFFIX = (byte) 0xFF;

  private record IndexId(long tableId, long indexId) {}

  /**
   * @param isInValue whether only the entry's value, which is a row's key, has the hashed column
   * @param types of the columns of that key, through the hashed one
   */
  private record Layout(boolean isInValue, List<SqlType> types) {}

  /** Dropped indexes stay, since a write can commit above the DDL that it preceded. */
  private final Map<IndexId, Layout> layouts = new ConcurrentHashMap<>();

  /** By table id, a number above the id of every index that the table ever had. */
  private final Map<Long, Integer> nextIndexIds = new ConcurrentHashMap<>();

  private volatile long nextTableId = 1;

  /** Sets the number that is above the id of every table that the cluster ever had. */
  public void setNextTableId(long id) {
    nextTableId = id;
  }

  /** Adds or updates the key layouts of {@code table}. */
  public void addTable(TableDefinition table, int nextIndexId) {
    nextIndexIds.put(table.id(), nextIndexId);
    List<SqlType> rowTypes = listTypesThroughShardKey(table, table.getPrimaryKey());
    for (IndexDefinition index : table.indexes()) {
      layouts.put(new IndexId(table.id(), index.id()), createLocalLayout(table, index, rowTypes));
      if (index.isGlobal(table)) {
        SqlType type = index.getColumn(table, index.columns().getFirst()).type();
        layouts.put(new IndexId(table.id(), -index.id()), new Layout(false, List.of(type)));
      }
    }
    PendingDefinition pending = table.pending();
    if (pending != null) {
      layouts.putIfAbsent(new IndexId(table.id(), pending.jobId()), new Layout(false, rowTypes));
      if (pending.target().id() != table.id()) {
        addTable(pending.target(), nextIndexId);
      }
    }
  }

  /**
   * Makes the unknown indexes of {@code tableId} count as dropped. A standby commits many source
   * transactions as one, which can have an index's entries but no definition that has the index.
   */
  public void markTableDropped(long tableId) {
    nextIndexIds.replace(tableId, Integer.MAX_VALUE);
  }

  private static Layout createLocalLayout(
      TableDefinition table, IndexDefinition index, List<SqlType> rowTypes) {
    List<SqlType> types = listTypesThroughShardKey(table, index);
    if (index.columns().contains(table.shardKeyColumn())) {
      return new Layout(false, types);
    }
    return index.unique()
        ? new Layout(true, rowTypes)
        : new Layout(false, Stream.concat(types.stream(), rowTypes.stream()).toList());
  }

  /** Lists the types of all columns if {@code index} lacks the shard key. */
  private static List<SqlType> listTypesThroughShardKey(
      TableDefinition table, IndexDefinition index) {
    int shardKeyIndex = index.columns().indexOf(table.shardKeyColumn());
    return index.columns().stream()
        .limit(shardKeyIndex < 0 ? index.columns().size() : shardKeyIndex + 1)
        .map(column -> index.getColumn(table, column).type())
        .toList();
  }

  /**
   * Returns the hash that decides the entry's shard. Returns nothing if any shard can hold the
   * entry, or if the hash depends on {@code value} and that is null.
   */
  public OptionalLong computeHash(byte[] key, byte @Nullable [] value) {
    ByteReader reader = new ByteReader(key);
    IndexId index = readIndexId(reader);
    if (key[reader.getOffset()] == VIOLATION_SUFFIX) {
      return OptionalLong.empty();
    }
    Layout layout = layouts.get(index);
    if (layout == null) {
      throw createUnknownIndexError(index);
    }
    if (layout.isInValue) {
      if (value == null) {
        return OptionalLong.empty();
      }
      reader = new ByteReader(value);
      readIndexId(reader);
    }
    for (int column = 0; column < layout.types.size() - 1; column++) {
      OrphanedEntries.skipValue(reader, layout.types.get(column));
    }
    return OrphanedEntries.isAtUnknownMember(reader, layout.types.getLast())
        ? OptionalLong.empty()
        : OptionalLong.of(hashKeyValue(reader, layout.types.getLast()));
  }

  /** Returns whether two values of {@code key} can have different hashes. */
  public boolean canChangeHash(byte[] key) {
    Layout layout = layouts.get(readIndexId(new ByteReader(key)));
    return layout != null && layout.isInValue;
  }

  /**
   * Returns whether the entry's index was dropped before the first {@link #addTable}. Throws if the
   * catalog never had that index.
   */
  public boolean isDropped(byte[] key) {
    IndexId index = readIndexId(new ByteReader(key));
    if (layouts.containsKey(index)) {
      return false;
    }
    Integer nextIndexId = nextIndexIds.get(index.tableId);
    if (nextIndexId == null
        ? index.tableId >= nextTableId
        : Math.abs(index.indexId) >= nextIndexId) {
      throw createUnknownIndexError(index);
    }
    return true;
  }

  private static DatabaseException createUnknownIndexError(IndexId index) {
    return ClusterError.INTERNAL.toException(
        "the catalog has no index %d of table %d".formatted(index.indexId, index.tableId));
  }

  private static long hashKeyValue(ByteReader reader, SqlType type) {
    int start = reader.getOffset();
    if (Keys.isDecodable(type) || reader.getBuffer()[start] == Keys.NULL_MARKER) {
      return ShardHash.computeHash(type, Keys.readValue(reader, type));
    }
    OrphanedEntries.skipValue(reader, type);
    // Text is hashed by its collation key, which follows the marker.
    int hashedStart = type.getFamily() == TypeFamily.STRING ? start + 1 : start;
    return ShardHash.computeHash(
        new ByteWriter()
            .writeRaw(reader.getBuffer(), hashedStart, reader.getOffset() - hashedStart));
  }

  private static IndexId readIndexId(ByteReader reader) {
    int version = reader.readByte();
    if (version != Keys.VERSION) {
      throw ClusterError.INTERNAL.toException("unknown key format " + version);
    }
    return new IndexId(Keys.readLong(reader), Keys.readLong(reader));
  }
}
