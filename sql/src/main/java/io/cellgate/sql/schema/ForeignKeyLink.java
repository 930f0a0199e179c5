package io.cellgate.sql.schema;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.Locking;
import io.cellgate.core.shard.LockingReader;
import io.cellgate.core.shard.ShardView;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.SqlType;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A foreign key, resolved to the two indexes that enforce it. Both encode its values alike.
 *
 * @param childIndexId an index whose first columns are those of {@code key}
 * @param parentKey null if the parent table does not exist
 */
public record ForeignKeyLink(ForeignKey key, int childIndexId, @Nullable ParentKey parentKey) {
  /**
   * The referenced unique index.
   *
   * @param shardKeyPart the key part that is the parent's shard key, or -1 for a global index
   */
  public record ParentKey(long tableId, int indexId, int shardKeyPart) {}

  /**
   * The key whose lock decides whether a parent row exists, and the hash that selects its shard.
   */
  public record ParentEntry(long shardHash, byte[] key) {}

  public static ForeignKeyLink resolve(
      ForeignKey key, TableDefinition child, @Nullable TableDefinition parent) {
    IndexDefinition index = parent == null ? null : findParentIndex(key, parent);
    return new ForeignKeyLink(
        key,
        requireNonNull(findChildIndex(key, child)).id(),
        parent == null || index == null
            ? null
            : new ParentKey(
                parent.id(), index.id(), index.columns().indexOf(parent.shardKeyColumn())));
  }

  public static @Nullable IndexDefinition findChildIndex(ForeignKey key, TableDefinition child) {
    List<Integer> columns = key.columns().stream().map(child::findColumn).toList();
    return findIndex(child, index -> Collections.indexOfSubList(index.columns(), columns) == 0);
  }

  public static @Nullable IndexDefinition findParentIndex(ForeignKey key, TableDefinition parent) {
    List<Integer> columns = key.parentColumns().stream().map(parent::findColumn).toList();
    return findIndex(parent, index -> index.unique() && index.columns().equals(columns));
  }

  /** Prefers the first readable index, then a damaged one, then the newest unfinished one. */
  private static @Nullable IndexDefinition findIndex(
      TableDefinition table, Predicate<IndexDefinition> isSuitable) {
    return table.indexes().stream()
        .filter(index -> !index.isHidden() && isSuitable.test(index))
        .min(
            Comparator.comparing((IndexDefinition index) -> !index.readable())
                .thenComparing(index -> !index.isEstablished())
                .thenComparingInt(index -> index.isEstablished() ? 0 : -index.id()))
        .orElse(null);
  }

  /** Returns the referencing values of {@code row}, or null if one is NULL. */
  public Object @Nullable [] readChildValues(TableDefinition child, Row row) {
    return readValues(child, child.getIndex(childIndexId), row);
  }

  /** Returns the referenced values of {@code row}, or null if one is NULL. */
  public Object @Nullable [] readParentValues(TableDefinition parent, Row row) {
    return readValues(parent, parent.getIndex(requireNonNull(parentKey).indexId), row);
  }

  public ParentEntry locateParent(TableDefinition child, Object[] values) {
    ParentKey parent = requireNonNull(parentKey);
    boolean isGlobal = parent.shardKeyPart < 0;
    return new ParentEntry(
        computeHash(child, values, isGlobal ? 0 : parent.shardKeyPart),
        appendValues(
            Keys.getIndexPrefix(parent.tableId, isGlobal ? -parent.indexId : parent.indexId),
            child,
            values));
  }

  public long computeHash(TableDefinition child, Object[] values, int keyPart) {
    return ShardHash.computeHash(getType(child, keyPart), values[keyPart]);
  }

  /** Returns {@code indexPrefix} followed by the encoded {@code values}. */
  public byte[] appendValues(byte[] indexPrefix, TableDefinition child, Object[] values) {
    ByteWriter writer = new ByteWriter().writeRaw(indexPrefix);
    for (int part = 0; part < values.length; part++) {
      Keys.appendValue(writer, getType(child, part), values[part]);
    }
    return writer.toByteArray();
  }

  /** Takes a shared lock on {@code entryKey} if it exists, and returns its value. */
  public static byte @Nullable [] lockExistingEntry(ShardView view, byte[] entryKey) {
    LockingReader reader = view.getLockingReader();
    byte[] value = reader.get(entryKey, Locking.SHARED);
    return value != null && reader.lockRow(entryKey, Locking.SHARED) ? value : null;
  }

  private SqlType getType(TableDefinition child, int keyPart) {
    IndexDefinition index = child.getIndex(childIndexId);
    return index.getColumn(child, index.columns().get(keyPart)).type();
  }

  private Object @Nullable [] readValues(TableDefinition table, IndexDefinition index, Row row) {
    Object[] values = new Object[key.columns().size()];
    for (int part = 0; part < values.length; part++) {
      Object value = index.readValue(table, row, index.columns().get(part));
      if (value == null) {
        return null;
      }
      values[part] = value;
    }
    return values;
  }

  /** Only a link with a parent is stored. */
  void writeTo(ByteWriter writer) {
    key.writeTo(writer);
    writer.writeVarInt(childIndexId).writeVarLong(requireNonNull(parentKey).tableId);
    writer.writeVarInt(parentKey.indexId).writeVarInt(parentKey.shardKeyPart);
  }

  static ForeignKeyLink readFrom(ByteReader reader) {
    return new ForeignKeyLink(
        ForeignKey.readFrom(reader),
        reader.readVarInt(),
        new ParentKey(reader.readVarLong(), reader.readVarInt(), reader.readVarInt()));
  }
}
