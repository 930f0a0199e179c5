package io.cellgate.sql.program;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.catalog.ForeignKeyGraph;
import io.cellgate.sql.schema.ForeignKeyLink;
import io.cellgate.sql.schema.GlobalEntry;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Row;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The child's side of foreign keys: a written row takes a shared lock on each of its parents. */
final class ParentChecks {
  private final TableDefinition table;
  private final ShardSet shards;

  ParentChecks(TableDefinition table, ShardSet shards) {
    this.table = table;
    this.shards = shards;
  }

  /**
   * Returns error 1452 for the first missing parent of {@code newRow}, or null. {@code oldRow} is
   * null for an insert.
   */
  @Nullable DatabaseException findViolation(
      @Nullable Row oldRow, Row newRow, Predicate<ForeignKeyGraph.Edge> isSelected) {
    for (ForeignKeyGraph.Edge edge : shards.getForeignKeys().getEdgesToParents(table)) {
      Object[] values = isSelected.test(edge) ? edge.link().readChildValues(table, newRow) : null;
      if (values == null) {
        continue;
      }
      boolean isChecked =
          oldRow == null
              || !Arrays.deepEquals(values, edge.link().readChildValues(table, oldRow))
              || changesDeclaredKey(oldRow, newRow);
      // InnoDB checks no parent if only the shard key changes, so that can fail only a schema job.
      if ((isChecked || changesKey(table.getPrimaryKey(), requireNonNull(oldRow), newRow))
          && !lockParent(edge, values, newRow)
          && (isChecked || edge.isPending())) {
        return edge.link().key().createMissingParentError(table);
      }
    }
    return null;
  }

  private boolean changesDeclaredKey(Row oldRow, Row newRow) {
    IndexDefinition key = table.getDeclaredPrimaryKey();
    return !key.isHidden() && changesKey(key, oldRow, newRow);
  }

  /** Such a row can move to a range that a search for children, or a schema job, has passed. */
  private boolean changesKey(IndexDefinition index, Row oldRow, Row newRow) {
    return !Arrays.equals(
        Keys.encodeKey(table, index, oldRow), Keys.encodeKey(table, index, newRow));
  }

  private boolean lockParent(ForeignKeyGraph.Edge edge, Object[] values, Row row) {
    GuardedTable parent = edge.parent();
    if (parent == null) {
      return false;
    }
    TableWriter.requireUndamaged(edge.getParentIndex());
    ForeignKeyLink.ParentEntry entry = edge.link().locateParent(table, values);
    Object[] ownValues =
        parent.definition().id() == table.id() ? edge.link().readParentValues(table, row) : null;
    if (ownValues != null
        && Arrays.equals(entry.key(), edge.link().locateParent(table, ownValues).key())) {
      return true;
    }
    RemoteStore store = shards.getStore(entry.shardHash());
    store.requireVersion(parent);
    boolean locksRowShard = requireNonNull(edge.link().parentKey()).shardKeyPart() < 0;
    byte[] value = store.lockParentEntry(entry.key(), locksRowShard);
    if (locksRowShard && value != null && value.length > 0) {
      lockOnRowShard(edge, parent, values, GlobalEntry.RowLocation.decode(value));
    }
    return value != null;
  }

  /**
   * Locks what every locking scan of the referenced key locks, since not all of them pass through
   * its global entry. As in InnoDB, that is the row for a primary key, and else the row's entry.
   */
  private void lockOnRowShard(
      ForeignKeyGraph.Edge edge,
      GuardedTable parent,
      Object[] values,
      GlobalEntry.RowLocation location) {
    TableDefinition definition = parent.definition();
    int indexId = edge.getParentIndex().id();
    RemoteStore store = shards.getStore(location.shardHash());
    store.requireVersion(parent);
    store.lockParentEntry(
        indexId == definition.getDeclaredPrimaryKey().id()
            ? location.primaryKey()
            : edge.link()
                .appendValues(Keys.getIndexPrefix(definition.id(), indexId), table, values),
        false);
  }
}
