package io.cellgate.sql.program;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.catalog.ForeignKeyGraph;
import io.cellgate.sql.schema.ColumnConversion;
import io.cellgate.sql.schema.ForeignKey;
import io.cellgate.sql.schema.ForeignKeyLink;
import io.cellgate.sql.schema.GeneratedColumns;
import io.cellgate.sql.schema.GlobalEntry;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.OrphanedEntries;
import io.cellgate.sql.schema.StoredRow;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The parent's side of foreign keys: RESTRICT, CASCADE and SET NULL, depth first as in InnoDB.
 *
 * <p>Children are read only once the parent's entry is locked exclusively. Every writer of a new
 * child holds a shared lock on that entry, so the read misses none, even without range locks.
 */
final class ReferentialActions {
  private static final int MAX_DEPTH = 15;

  private final TableDefinition table;
  private final ShardSet shards;
  private final List<Cause> causes;

  /**
   * A step of the cascade that leads to a write. {@code isUpdate} is false if the parent row is
   * deleted.
   */
  record Cause(ForeignKeyGraph.Edge edge, boolean isUpdate) {}

  private record ChildRow(RemoteStore store, byte[] primaryKey) {}

  /**
   * {@code causes} is empty for the rows that the statement itself changes, which it has locked
   * exclusively.
   */
  ReferentialActions(TableDefinition table, ShardSet shards, List<Cause> causes) {
    this.table = table;
    this.shards = shards;
    this.causes = causes;
  }

  /** {@code newRow} is null if {@code oldRow} is deleted. */
  void applyActions(Row oldRow, @Nullable Row newRow) {
    for (ForeignKeyGraph.Edge edge : shards.getForeignKeys().getEdgesToChildren(table)) {
      Object[] values = edge.link().readParentValues(table, oldRow);
      if (values != null
          && (newRow == null
              || !Arrays.deepEquals(values, edge.link().readParentValues(table, newRow)))
          && isEntryLocked(edge, values)) {
        applyAction(edge, values, newRow, new TreeSet<>(KeyRange.KEY_ORDER));
      }
    }
  }

  private boolean isEntryLocked(ForeignKeyGraph.Edge edge, Object[] values) {
    if (edge.getParentIndex().isPrimary()) {
      return true;
    }
    ForeignKeyLink.ParentEntry entry = edge.link().locateParent(edge.child().definition(), values);
    return shards.getStore(entry.shardHash()).ensureExclusiveLock(entry.key());
  }

  private void applyAction(
      ForeignKeyGraph.Edge edge, Object[] values, @Nullable Row newRow, Set<byte[]> visitedKeys) {
    TableDefinition child = edge.child().definition();
    ForeignKey key = edge.link().key();
    ForeignKey.Action action = newRow == null ? key.onDelete() : key.onUpdate();
    boolean hasMissingRow = false;
    for (ChildRow row : findChildren(edge, values, action.changesChildren() && !edge.isPending())) {
      if (!visitedKeys.add(row.primaryKey)) {
        continue;
      }
      if (edge.isPending()) {
        TableWriter.failPendingJob(child, row.store, key.createMissingParentError(child));
        return;
      }
      if (!action.changesChildren()) {
        throw key.createReferencedRowError(child);
      }
      shards.countCascadedRow();
      row.store.requireVersion(edge.child());
      byte[] rowBytes =
          row.store.ensureExclusiveLock(row.primaryKey)
              ? row.store.lockKey(row.primaryKey, true)
              : null;
      // The action on an earlier child can have deleted this one, or changed its reference.
      StoredRow childRow = rowBytes == null ? null : new StoredRow(child).reset(rowBytes);
      if (childRow != null && hasReference(edge, childRow, values)) {
        changeChild(edge, action, childRow, values, newRow);
      }
      hasMissingRow |= childRow == null;
    }
    if (hasMissingRow && child.getPrimaryKey().isHidden()) {
      // SET NULL on its shard key can have moved a child that was already listed.
      applyAction(edge, values, newRow, visitedKeys);
    }
  }

  private static boolean hasReference(ForeignKeyGraph.Edge edge, Row childRow, Object[] values) {
    TableDefinition child = edge.child().definition();
    ForeignKeyLink link = edge.link();
    Object[] childValues = link.readChildValues(child, childRow);
    return childValues != null
        && Arrays.equals(
            link.locateParent(child, childValues).key(), link.locateParent(child, values).key());
  }

  private void changeChild(
      ForeignKeyGraph.Edge edge,
      ForeignKey.Action action,
      StoredRow childRow,
      Object[] oldKeyValues,
      @Nullable Row newParentRow) {
    TableDefinition child = edge.child().definition();
    List<Cause> path = new ArrayList<>(causes);
    path.add(new Cause(edge, newParentRow != null));
    boolean deletesChild = newParentRow == null && action == ForeignKey.Action.CASCADE;
    if (!deletesChild
        && path.stream()
            .anyMatch(cause ->
                cause.isUpdate
                    && requireNonNull(cause.edge.parent()).definition().id() == child.id())) {
      // InnoDB treats an update that returns to an updated table as RESTRICT.
      throw edge.link().key().createReferencedRowError(child);
    }
    if (path.size() >= MAX_DEPTH) {
      throw SqlError.CASCADE_TOO_DEEP.toException(
          "Foreign key cascade delete/update exceeds max depth of " + MAX_DEPTH + ".");
    }
    TableWriter writer = new TableWriter(child, shards, path);
    if (deletesChild) {
      writer.deleteRow(childRow);
      return;
    }
    @Nullable Object[] oldValues = childRow.getValues();
    @Nullable Object[] newValues =
        computeChildValues(
            edge,
            oldValues,
            oldKeyValues,
            action == ForeignKey.Action.CASCADE ? newParentRow : null);
    IndexDefinition violated = writer.findViolatedIndex(oldValues, newValues);
    if (violated != null) {
      throw SqlError.CASCADE_CAUSES_DUPLICATE.toException(
          "Foreign key constraint for table '%s' would lead to a duplicate entry in table '%s', key '%s'"
              .formatted(
                  table.name(),
                  child.name(),
                  violated.isHidden() ? IndexDefinition.PRIMARY_NAME : violated.name()));
    }
    writer.updateRow(oldValues, newValues);
  }

  /**
   * {@code parentRow} is null for SET NULL. As in InnoDB, the child keeps its own spelling in each
   * column where the parent still has its value from {@code oldKeyValues}.
   */
  private static @Nullable Object[] computeChildValues(
      ForeignKeyGraph.Edge edge,
      @Nullable Object[] oldValues,
      Object[] oldKeyValues,
      @Nullable Row parentRow) {
    TableDefinition child = edge.child().definition();
    @Nullable Object[] values = oldValues.clone();
    List<Integer> parentColumns = edge.getParentIndex().columns();
    for (int part = 0; part < parentColumns.size(); part++) {
      int column = edge.getChildIndex().columns().get(part);
      Object value = parentRow == null ? null : parentRow.getValue(parentColumns.get(part));
      if (Objects.deepEquals(value, oldKeyValues[part])) {
        continue;
      }
      try {
        values[column] = child.columns().get(column).convertValue(value);
      } catch (DatabaseException error) {
        throw ColumnConversion.isValueError(error)
            ? edge.link().key().createReferencedRowError(child)
            : error;
      }
      // The column can drop trailing spaces, which some collations compare.
      if (Values.compare(child.getColumnType(column), value, values[column]) != 0) {
        throw edge.link().key().createReferencedRowError(child);
      }
    }
    GeneratedColumns.fillValues(child, values);
    return values;
  }

  /**
   * Returns children in the order of their index: all if {@code needsAll}, and else at least one if
   * there is any.
   */
  private Collection<ChildRow> findChildren(
      ForeignKeyGraph.Edge edge, Object[] values, boolean needsAll) {
    TableDefinition child = edge.child().definition();
    IndexDefinition index = edge.getChildIndex();
    TableWriter.requireUndamaged(index);
    int shardKeyPart = index.columns().subList(0, values.length).indexOf(child.shardKeyColumn());
    boolean isGlobal = shardKeyPart < 0 && index.isGlobal(child);
    byte[] indexPrefix =
        isGlobal
            ? GlobalEntry.getPrefix(child, index)
            : Keys.getIndexPrefix(child.id(), index.id());
    var read =
        new EntryProgram.RangeRead(
            KeyRange.ofPrefix(edge.link().appendValues(indexPrefix, child, values)),
            needsAll,
            !index.isPrimary());
    List<RemoteStore> stores =
        isGlobal || shardKeyPart >= 0
            ? List.of(
                shards.getStore(
                    edge.link().computeHash(child, values, isGlobal ? 0 : shardKeyPart)))
            : shards.getAllStores();
    boolean mayHaveOrphans = !isGlobal && OrphanedEntries.canOccurIn(child, index);
    Map<byte[], ChildRow> rowsByEntry = new TreeMap<>(KeyRange.KEY_ORDER);
    for (RemoteStore store : stores) {
      store.requireVersion(edge.child());
      store
          .readRange(read, key -> mayHaveOrphans && OrphanedEntries.isOrphaned(child, index, key))
          .forEach((key, value) ->
              rowsByEntry.put(
                  key,
                  isGlobal
                      ? locateRow(value)
                      : new ChildRow(store, index.isPrimary() ? key : value)));
    }
    return rowsByEntry.values();
  }

  private ChildRow locateRow(byte[] globalEntryValue) {
    GlobalEntry.RowLocation location = GlobalEntry.RowLocation.decode(globalEntryValue);
    return new ChildRow(shards.getStore(location.shardHash()), location.primaryKey());
  }
}
