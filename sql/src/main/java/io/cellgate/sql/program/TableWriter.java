package io.cellgate.sql.program;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.catalog.DuplicateKeyError;
import io.cellgate.sql.catalog.ForeignKeyGraph;
import io.cellgate.sql.catalog.IndexOrder;
import io.cellgate.sql.catalog.JobViolations;
import io.cellgate.sql.schema.ColumnConversion;
import io.cellgate.sql.schema.GlobalEntry;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.PendingDefinition;
import io.cellgate.sql.schema.RowFormat;
import io.cellgate.sql.schema.TableConstraints;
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
  private final ShardSet shards;
  private final List<ReferentialActions.Cause> causes;
  private @Nullable List<IndexDefinition> sortedIndexes;

  /** An existing row that has the same values as a new one in a unique index. */
  record Duplicate(IndexDefinition index, byte[] rowBytes) {}

  TableWriter(TableDefinition table, ShardSet shards) {
    this(table, shards, List.of());
  }

  /** {@code causes} are the referential actions that lead to the writes. */
  TableWriter(TableDefinition table, ShardSet shards, List<ReferentialActions.Cause> causes) {
    this.causes = causes;
    this.table = table;
    this.shards = shards;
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
    for (IndexDefinition index : getSortedIndexes()) {
      byte[] value =
          index.unique() && index.readable() ? lockUniqueKey(index, row, changesDuplicate) : null;
      if (value != null) {
        byte[] rowBytes =
            index.isPrimary() ? value : lockIndexedRow(index, row, value, changesDuplicate);
        return rowBytes == null ? null : new Duplicate(index, rowBytes);
      }
    }
    return null;
  }

  /**
   * Locks the parents of {@code newRow}, and returns error 1452 if one is missing. {@code oldRow}
   * is null for an insert.
   */
  @Nullable DatabaseException findMissingParent(@Nullable Row oldRow, Row newRow) {
    // The parent whose update cascades to this row is written after it.
    return new ParentChecks(table, shards)
        .findViolation(
            oldRow,
            newRow,
            edge ->
                !edge.isPending()
                    && (causes.isEmpty() || !edge.link().equals(causes.getLast().edge().link())));
  }

  /**
   * InnoDB checks a foreign key before it inserts into that key's index, so a missing parent
   * precedes a duplicate in the same index or a later one.
   */
  @Nullable DatabaseException findMissingParentBefore(Duplicate duplicate, Row row) {
    List<IndexDefinition> indexes = getSortedIndexes();
    return new ParentChecks(table, shards)
        .findViolation(
            null,
            row,
            edge ->
                !edge.isPending()
                    && (edge.getChildIndex().isDeclaredPrimary()
                        || indexes.indexOf(edge.getChildIndex())
                            <= indexes.indexOf(duplicate.index())));
  }

  /** Writes a row for which {@link #findDuplicate} and {@link #findMissingParent} returned null. */
  void insertRow(Row row, byte[] rowBytes) {
    EntryStore store = getStore(row);
    byte[] primaryKey = encodePrimaryKey(row);
    store.put(primaryKey, rowBytes);
    checkPendingDefinition(store, null, row);
    for (IndexDefinition index : getSecondaryIndexes()) {
      putEntries(store, index, Keys.encodeKey(table, index, row), primaryKey, row);
    }
  }

  void deleteRow(Row row) {
    EntryStore store = getStore(row);
    byte[] primaryKey = encodePrimaryKey(row);
    store.delete(primaryKey);
    deleteCopy(row);
    // As in InnoDB, the row still has its index entries, so it can be its own child.
    new ReferentialActions(table, shards, causes).applyActions(row, null);
    for (IndexDefinition index : getSecondaryIndexes()) {
      deleteEntries(store, index, Keys.encodeKey(table, index, row), primaryKey, row);
    }
  }

  /** Returns the first unique index in which another row has the key of {@code newValues}. */
  @Nullable IndexDefinition findViolatedIndex(
      @Nullable Object[] oldValues, @Nullable Object[] newValues) {
    Row newRow = Row.of(newValues);
    for (IndexDefinition index : getSortedIndexes()) {
      if (index.unique()
          && index.readable()
          && !Arrays.equals(
              Keys.encodeKey(table, index, newRow), Keys.encodeKey(table, index, Row.of(oldValues)))
          && lockUniqueKey(index, newRow, true) != null) {
        return index;
      }
    }
    return null;
  }

  /**
   * Applies the SET list of an UPDATE, and returns whether that has changed the row. It adds an
   * assigned AUTO_INCREMENT value to {@code unclaimedIds}.
   */
  boolean applyUpdate(
      RowUpdate update,
      @Nullable Object[] oldValues,
      Row otherValues,
      @Nullable Object[] parameters,
      List<Long> unclaimedIds) {
    @Nullable Object[] newValues = update.computeValues(table, oldValues, otherValues, parameters);
    if (newValues != null) {
      TableConstraints.requireChecks(table, Row.of(newValues));
      updateRow(oldValues, newValues, unclaimedIds);
    }
    return newValues != null;
  }

  /** Like the next method, and adds an assigned AUTO_INCREMENT value to {@code unclaimedIds}. */
  void updateRow(
      @Nullable Object[] oldValues, @Nullable Object[] newValues, List<Long> unclaimedIds) {
    try {
      updateRow(oldValues, newValues);
    } catch (DatabaseException e) {
      RowUpdate.addLockedId(table, oldValues, newValues, unclaimedIds);
      throw e;
    }
    RowUpdate.addAssignedId(table, oldValues, newValues, unclaimedIds);
  }

  /** Changes an existing row, or throws the error of a unique key or a foreign key. */
  void updateRow(@Nullable Object[] oldValues, @Nullable Object[] newValues) {
    int shardKey = table.shardKeyColumn();
    if (!shards.hasAllShards()
        && Values.compare(table.getColumnType(shardKey), oldValues[shardKey], newValues[shardKey])
            != 0) {
      throw SqlError.unsupported(
          "changing the shard key '%s' in ON DUPLICATE KEY UPDATE; use UPDATE"
              .formatted(table.columns().get(shardKey).name()));
    }
    Row oldRow = Row.of(oldValues);
    Row newRow = Row.of(newValues);
    new ReferentialActions(table, shards, causes).applyActions(oldRow, newRow);
    replaceRow(oldRow, newRow, RowFormat.encode(table, newValues));
    DatabaseException missingParent = findMissingParent(oldRow, newRow);
    if (missingParent != null) {
      throw missingParent;
    }
  }

  DatabaseException createDuplicateError(IndexDefinition index, Row row) {
    return DuplicateKeyError.create(table, index, row);
  }

  EntryStore getStore(Row row) {
    return shards.getRowStore(table, row);
  }

  private void replaceRow(Row oldRow, Row newRow, byte[] newRowBytes) {
    EntryStore oldStore = getStore(oldRow);
    EntryStore newStore = getStore(newRow);
    byte[] oldPrimaryKey = encodePrimaryKey(oldRow);
    byte[] newPrimaryKey = encodePrimaryKey(newRow);
    boolean moves = !Arrays.equals(oldPrimaryKey, newPrimaryKey);
    if (moves) {
      oldStore.delete(oldPrimaryKey);
      requireUnusedKey(table.getPrimaryKey(), newRow);
    }
    newStore.put(newPrimaryKey, newRowBytes);
    checkPendingDefinition(newStore, oldRow, newRow);
    for (IndexDefinition index : getSecondaryIndexes()) {
      byte[] oldKey = Keys.encodeKey(table, index, oldRow);
      byte[] newKey = Keys.encodeKey(table, index, newRow);
      if (moves || !Arrays.equals(oldKey, newKey)) {
        deleteEntries(oldStore, index, oldKey, oldPrimaryKey, oldRow);
        requireUnusedKey(index, newRow);
        putEntries(newStore, index, newKey, newPrimaryKey, newRow);
      }
    }
  }

  /**
   * Locks the entry that decides whether the key of {@code row} is in use, and returns its value.
   */
  private byte @Nullable [] lockUniqueKey(IndexDefinition index, Row row, boolean isExclusive) {
    if (index.columns().contains(table.shardKeyColumn())) {
      return getStore(row).lockKey(Keys.encodeKey(table, index, row), isExclusive);
    }
    GlobalEntry entry = GlobalEntry.create(table, index, row);
    return entry == null
        ? null
        : shards.getStore(entry.shardHash()).lockKey(entry.key(), isExclusive);
  }

  /** {@code entryValue} is what {@link #lockUniqueKey} has returned for {@code row}. */
  private byte @Nullable [] lockIndexedRow(
      IndexDefinition index, Row row, byte[] entryValue, boolean isExclusive) {
    if (index.columns().contains(table.shardKeyColumn())) {
      return getStore(row).lockIndexedRow(entryValue, isExclusive);
    }
    GlobalEntry.RowLocation location = GlobalEntry.RowLocation.decode(entryValue);
    return shards.getStore(location.shardHash()).lockIndexedRow(location.primaryKey(), isExclusive);
  }

  /** A row that does not fit the table's pending definition fails the job, and not the write. */
  private void checkPendingDefinition(EntryStore store, @Nullable Row oldRow, Row row) {
    PendingDefinition pending = table.pending();
    if (pending == null) {
      return;
    }
    if (oldRow != null) {
      deleteCopy(oldRow);
    }
    try {
      pending.checkRow(table, row);
      if (table.findCopy() != null) {
        new CopyWriter(table, shards).insertCopy(row);
      }
    } catch (DatabaseException error) {
      if (!ColumnConversion.isValueError(error)) {
        throw error;
      }
      failPendingJob(table, store, error);
    }
    DatabaseException missingParent =
        new ParentChecks(table, shards).findViolation(oldRow, row, ForeignKeyGraph.Edge::isPending);
    if (missingParent != null) {
      failPendingJob(table, store, missingParent);
    }
  }

  private void deleteCopy(Row row) {
    if (table.findCopy() != null) {
      new CopyWriter(table, shards).deleteCopy(row);
    }
  }

  static void failPendingJob(TableDefinition table, EntryStore store, DatabaseException error) {
    store.put(
        JobViolations.getKey(table.id(), requireNonNull(table.pending()).jobId()),
        JobViolations.encodeError(error));
  }

  static void requireUndamaged(IndexDefinition index) {
    if (index.damaged()) {
      throw SqlError.INDEX_DAMAGED.toException(
          "Index '%s' lost entries in a forced recovery, and cannot check foreign keys until it is rebuilt; see SHOW INDEX"
              .formatted(index.name()));
    }
  }

  private void requireUnusedKey(IndexDefinition index, Row row) {
    if (index.unique() && index.readable() && lockUniqueKey(index, row, true) != null) {
      throw createDuplicateError(index, row);
    }
  }

  private void putEntries(
      EntryStore store, IndexDefinition index, byte[] key, byte[] primaryKey, Row row) {
    if (index.damaged() && index.unique()) {
      throw SqlError.INDEX_DAMAGED.toException(
          "Unique index '%s' lost entries in a forced recovery, and cannot check new keys until it is rebuilt; see SHOW INDEX"
              .formatted(index.name()));
    }
    putEntry(store, index, key, primaryKey, row);
    GlobalEntry entry = index.isGlobal(table) ? GlobalEntry.create(table, index, row) : null;
    if (entry != null) {
      putEntry(shards.getStore(entry.shardHash()), index, entry.key(), entry.value(), row);
    }
  }

  private void putEntry(
      EntryStore store, IndexDefinition index, byte[] key, byte[] value, Row row) {
    if (!index.readable() && index.unique() && store.lockKey(key, true) != null) {
      store.put(
          JobViolations.getKey(table.id(), index.id()),
          JobViolations.encodeError(createDuplicateError(index, row)));
    } else {
      store.put(key, value);
    }
  }

  private void deleteEntries(
      EntryStore store, IndexDefinition index, byte[] key, byte[] primaryKey, Row row) {
    deleteEntry(store, index, key, primaryKey);
    GlobalEntry entry = index.isGlobal(table) ? GlobalEntry.create(table, index, row) : null;
    if (entry != null) {
      deleteEntry(shards.getStore(entry.shardHash()), index, entry.key(), entry.value());
    }
  }

  private static void deleteEntry(
      EntryStore store, IndexDefinition index, byte[] key, byte[] value) {
    // Until a unique index is backfilled, its entry can belong to another row with equal values.
    if (index.readable() || !index.unique() || Arrays.equals(store.lockKey(key, true), value)) {
      store.delete(key);
    }
  }

  private byte[] encodePrimaryKey(Row row) {
    return Keys.encodeKey(table, table.getPrimaryKey(), row);
  }

  private List<IndexDefinition> getSecondaryIndexes() {
    return getSortedIndexes().subList(1, table.indexes().size());
  }

  private List<IndexDefinition> getSortedIndexes() {
    if (sortedIndexes == null) {
      sortedIndexes = IndexOrder.sortIndexes(table);
    }
    return sortedIndexes;
  }
}
