package io.cellgate.sql.plan;

import io.cellgate.sql.ast.Statement.Insert.Mode;
import io.cellgate.sql.program.AccessPath;
import io.cellgate.sql.program.InsertProgram;
import io.cellgate.sql.program.RowUpdate;
import io.cellgate.sql.schema.TableDefinition;
import org.jspecify.annotations.Nullable;

/**
 * A router's reads include the last commit of each key that its statements have read. That suffices
 * only if a statement reads every key that it would change in any state of the rows. It does not if
 * stored data names such a key: an index entry, a parent, a join partner or a row's old key. An
 * earlier commit can have removed that data, and changed a key that the statement then skips.
 */
public final class SkippedShards {
  private SkippedShards() {}

  /**
   * Returns whether {@code plan} may have skipped such a key, given the rows that it has matched
   * and changed. It is true for every locking plan that is not known to read them all.
   */
  public static boolean maySkipShards(Plan plan, long matchedRowCount, long affectedRowCount) {
    return plan.getAccess() != Plan.Access.READ
        && !readsAllKeys(plan.operation(), matchedRowCount, affectedRowCount);
  }

  private static boolean readsAllKeys(
      Operation operation, long matchedRowCount, long affectedRowCount) {
    return switch (operation) {
      case Operation.Explain _ -> true;
      case Operation.PointRead read -> readsAllRows(read.route(), matchedRowCount);
      case Operation.KeyListRead read -> readsAllRows(read.query().route(), matchedRowCount);
      case Operation.Query query -> readsAllRows(query.route(), matchedRowCount);
      case Operation.Modify modify ->
          !modify.changesPrimaryKey() && readsAllRows(modify.route(), matchedRowCount);
      case Operation.ModifyByKeys modify ->
          !modify.changesPrimaryKey() && readsAllRows(modify.keyQuery().route(), matchedRowCount);
      case Operation.ModifyInRouter modify ->
          affectedRowCount > 0
              && modify.source().operation() instanceof Operation.Query query
              && query.route().path().selectsAtMostOneRow()
              && modify.tables().stream()
                  .noneMatch(table ->
                      Footprints.readsChildren(table)
                          || changesPrimaryKey(table.change().table(), table.change().update()));
      case Operation.Insert insert ->
          insert.source() == null && readsAllDuplicates(insert, matchedRowCount > affectedRowCount);
      case Operation.Tree _, Operation.ExplainAnalyze _ -> false;
    };
  }

  /** A shard reports all of its keys as read after a scan, but not after a missed index entry. */
  private static boolean readsAllRows(Route route, long rowCount) {
    AccessPath path = route.path();
    boolean looksUpEntries =
        route.lookup() != null
            || (!path.index().isPrimary()
                && path.conditions().stream()
                    .anyMatch(condition -> condition.selectsSingleKeys(path.index())));
    return !looksUpEntries || (rowCount > 0 && path.selectsAtMostOneRow());
  }

  private static boolean readsAllDuplicates(Operation.Insert insert, boolean hasUnchangedRow) {
    InsertProgram program = insert.program();
    TableDefinition table = program.table().definition();
    RowUpdate update = program.update();
    Operation.RouterTarget target = insert.routerTarget();
    boolean hasSecondaryKey =
        table.indexes().stream().anyMatch(index -> index.unique() && !index.isPrimary());
    if (program.mode() == Mode.REPLACE) {
      return !hasSecondaryKey
          && (target == null || target.foreignKeys().getEdgesToChildren(table).isEmpty());
    }
    // A row counts as changed even if only other columns change, which starts no cascade.
    return !changesPrimaryKey(table, update)
        && (target == null
            || !(hasUnchangedRow
                || (update != null
                    && update.canChangeAny(target.foreignKeys().getReferencedColumns(table)))));
  }

  static boolean changesPrimaryKey(TableDefinition table, @Nullable RowUpdate update) {
    return update != null && update.canChangeAny(table.getPrimaryKey().columns());
  }
}
