package io.cellgate.sql.plan;

import io.cellgate.sql.program.RowUpdate;
import io.cellgate.sql.schema.TableDefinition;
import org.jspecify.annotations.Nullable;

/**
 * A locking statement sends nothing to the shard of a row if it misses that row's global index
 * entry, parent or join partner. It has then learned of a commit on a shard that it did not read.
 */
public final class SkippedShards {
  private SkippedShards() {}

  /**
   * Returns whether {@code plan} may have done so, given the rows that it has matched and changed.
   */
  public static boolean maySkipShards(Plan plan, long matchedRowCount, long affectedRowCount) {
    // A row that already has its new values starts no cascade.
    return plan.getAccess() != Plan.Access.READ
        && switch (plan.operation()) {
          case Operation.Insert insert ->
              insert.routerTarget() != null
                  && (matchedRowCount > affectedRowCount
                      || assignsReferencedColumn(
                          insert.program().table().definition(),
                          insert.program().update(),
                          insert.routerTarget()));
          case Operation.ModifyInRouter modify ->
              maySkipShards(modify.source().operation(), affectedRowCount, true)
                  || modify.tables().stream()
                      .anyMatch(table ->
                          assignsReferencedColumn(
                              table.change().table(),
                              table.change().update(),
                              table.routerTarget()));
          default -> maySkipShards(plan.operation(), matchedRowCount, false);
        };
  }

  /** A row counts as changed even if only other columns change, which starts no cascade. */
  private static boolean assignsReferencedColumn(
      TableDefinition table, @Nullable RowUpdate update, Operation.RouterTarget target) {
    return update != null && update.canChangeAny(target.foreignKeys().getReferencedColumns(table));
  }

  /** {@code hasDependents} is whether each row of {@code operation} leads to other shards. */
  private static boolean maySkipShards(Operation operation, long rowCount, boolean hasDependents) {
    return switch (operation) {
      case Operation.PointRead read -> maySkipShards(read.route(), rowCount, hasDependents);
      case Operation.KeyListRead read -> maySkipShards(read.query(), rowCount, hasDependents);
      case Operation.Query query -> maySkipShards(query.route(), rowCount, hasDependents);
      case Operation.Modify modify -> maySkipShards(modify.route(), rowCount, hasDependents);
      case Operation.ModifyByKeys modify ->
          maySkipShards(modify.keyQuery(), rowCount, hasDependents);
      case Operation.Tree _ -> true;
      default -> false;
    };
  }

  private static boolean maySkipShards(Route route, long rowCount, boolean hasDependents) {
    return (hasDependents || route.lookup() != null)
        && !(rowCount > 0 && route.path().selectsAtMostOneRow());
  }
}
