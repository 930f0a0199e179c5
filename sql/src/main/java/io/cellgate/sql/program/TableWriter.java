package io.cellgate.sql.program;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.shard.Locking;
import io.cellgate.core.shard.LockingReader;
import io.cellgate.core.shard.ShardView;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.catalog.DuplicateKeyError;
import io.cellgate.sql.catalog.UniqueViolations;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.RowFormat;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.Values;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Changes the rows of one table together with all its indexes, readable or not. An index that is
 * not readable yet never affects a write: a duplicate in it fails the build instead.
 */
final class TableWriter {
  private final TableDefinition table;
  private final ShardView view;

  /** An existing row that has the same values as a new one in a unique index. */
  record Duplicate(IndexDefinition index, byte[] rowBytes) {}

  TableWriter(TableDefinition table, ShardView view) {
    this.table = table;
    this.view = view;
  }

  TableDefinition getTable() {
    return table;
  }

  int getIndexCount() {
    return table.indexes().size();
  }

  /**
   * Locks the unique keys of {@code row} up to the first that another row has. As in InnoDB, the
   * lock on that row is shared unless the caller {@code changesDuplicate}.
   */
  @Nullable Duplicate findDuplicate(Row row, boolean changesDuplicate) {
    for (IndexDefinition index : table.indexes()) {
      byte[] value =
          index.unique() && index.readable()
              ? lockKey(Keys.encodeKey(table, index, row), changesDuplicate)
              : null;
      if (value != null) {
        return new Duplicate(
            index, index.isPrimary() ? value : requireNonNull(lockKey(value, changesDuplicate)));
      }
    }
    return null;
  }

  /** An absent key is always locked exclusively, for its insert. */
  private byte @Nullable [] lockKey(byte[] key, boolean isExclusive) {
    if (!isExclusive && view.getLatest(key) != null) {
      LockingReader reader = view.getLockingReader();
      byte[] value = reader.get(key, Locking.SHARED);
      if (value != null && reader.lockRow(key, Locking.SHARED)) {
        return value;
      }
    }
    return view.getForUpdate(key);
  }

  /** Writes a row for which {@link #findDuplicate} returned null. */
  void insertRow(Row row, byte[] rowBytes) {
    byte[] primaryKey = encodePrimaryKey(row);
    view.put(primaryKey, rowBytes);
    for (IndexDefinition index : getSecondaryIndexes()) {
      putEntry(index, Keys.encodeKey(table, index, row), primaryKey, row);
    }
  }

  void deleteRow(Row row) {
    byte[] primaryKey = encodePrimaryKey(row);
    view.delete(primaryKey);
    for (IndexDefinition index : getSecondaryIndexes()) {
      deleteEntry(index, Keys.encodeKey(table, index, row), primaryKey);
    }
  }

  /** Returns the first unique index in which another row has the key of {@code newValues}. */
  @Nullable IndexDefinition findViolatedIndex(
      @Nullable Object[] oldValues, @Nullable Object[] newValues) {
    for (IndexDefinition index : table.indexes()) {
      if (index.unique() && index.readable()) {
        byte[] newKey = Keys.encodeKey(table, index, Row.of(newValues));
        if (!Arrays.equals(newKey, Keys.encodeKey(table, index, Row.of(oldValues)))
            && view.getForUpdate(newKey) != null) {
          return index;
        }
      }
    }
    return null;
  }

  /** Changes an existing row, or throws error 1062. */
  void updateRow(@Nullable Object[] oldValues, @Nullable Object[] newValues) {
    int shardKey = table.shardKeyColumn();
    if (Values.compare(table.getColumnType(shardKey), oldValues[shardKey], newValues[shardKey])
        != 0) {
      throw SqlError.unsupported(
          "changing the shard key '%s'; delete the row and insert a new one"
              .formatted(table.columns().get(shardKey).name()));
    }
    replaceRow(Row.of(oldValues), Row.of(newValues), RowFormat.encode(table, newValues));
  }

  DatabaseException createDuplicateError(IndexDefinition index, Row row) {
    return DuplicateKeyError.create(table, index, row);
  }

  private void replaceRow(Row oldRow, Row newRow, byte[] newRowBytes) {
    byte[] oldPrimaryKey = encodePrimaryKey(oldRow);
    byte[] newPrimaryKey = encodePrimaryKey(newRow);
    boolean moves = !Arrays.equals(oldPrimaryKey, newPrimaryKey);
    if (moves) {
      view.delete(oldPrimaryKey);
      requireUnusedKey(table.getPrimaryKey(), newPrimaryKey, newRow);
    }
    view.put(newPrimaryKey, newRowBytes);
    for (IndexDefinition index : getSecondaryIndexes()) {
      byte[] oldKey = Keys.encodeKey(table, index, oldRow);
      byte[] newKey = Keys.encodeKey(table, index, newRow);
      if (moves || !Arrays.equals(oldKey, newKey)) {
        deleteEntry(index, oldKey, oldPrimaryKey);
        requireUnusedKey(index, newKey, newRow);
        putEntry(index, newKey, newPrimaryKey, newRow);
      }
    }
  }

  private void requireUnusedKey(IndexDefinition index, byte[] key, Row row) {
    if (index.unique() && index.readable() && view.getForUpdate(key) != null) {
      throw createDuplicateError(index, row);
    }
  }

  private void putEntry(IndexDefinition index, byte[] key, byte[] primaryKey, Row row) {
    if (index.damaged() && index.unique()) {
      throw SqlError.INDEX_DAMAGED.toException(
          "Unique index '%s' lost entries in a forced recovery, and cannot check new keys until it is rebuilt; see SHOW INDEX"
              .formatted(index.name()));
    }
    if (!index.readable() && index.unique() && view.getForUpdate(key) != null) {
      UniqueViolations.recordViolation(view, table, index, row);
    } else {
      view.put(key, primaryKey);
    }
  }

  private void deleteEntry(IndexDefinition index, byte[] key, byte[] primaryKey) {
    // Until a unique index is backfilled, its entry can belong to another row with equal values.
    if (index.readable() || !index.unique() || Arrays.equals(view.getForUpdate(key), primaryKey)) {
      view.delete(key);
    }
  }

  private byte[] encodePrimaryKey(Row row) {
    return Keys.encodeKey(table, table.getPrimaryKey(), row);
  }

  private List<IndexDefinition> getSecondaryIndexes() {
    return table.indexes().subList(1, table.indexes().size());
  }
}
