package io.cellgate.sql.plan;

import io.cellgate.core.shard.Footprint;
import io.cellgate.sql.catalog.ForeignKeyGraph;
import io.cellgate.sql.program.RowUpdate;
import io.cellgate.sql.schema.TableDefinition;

/** Derives from a plan what its statement can touch. */
public final class Footprints {
  private Footprints() {}

  public static Footprint findFootprint(Plan plan) {
    if (plan.getAccess() != Plan.Access.READ) {
      return new Footprint(
          true,
          plan.getAccess() != Plan.Access.LOCK,
          hasLaterReads(plan.operation()) ? Footprint.Scope.CLUSTER : Footprint.Scope.SHARDS);
    }
    return switch (plan.operation()) {
      case Operation.PointRead read when read.route().lookup() != null -> Footprint.READ;
      case Operation.PointRead _, Operation.KeyListRead _ -> Footprint.KEY_READ;
      case Operation.Query query when query.route().lookup() == null -> Footprint.SCAN;
      default -> Footprint.READ;
    };
  }

  /**
   * Returns whether the result of a locking {@code operation} can depend both on keys that one
   * batch has read and not locked, and on rows that a later batch reads.
   */
  private static boolean hasLaterReads(Operation operation) {
    return switch (operation) {
      case Operation.PointRead _, Operation.Explain _ -> false;
      case Operation.KeyListRead read -> hasLaterReads(read.query());
      case Operation.Query query -> hasLaterReads(query.route());
      case Operation.Modify modify -> hasLaterReads(modify.route());
      case Operation.ModifyByKeys modify -> hasLaterReads(modify.keyQuery());
      case Operation.ModifyInRouter modify ->
          !(modify.source().atReadCommitted() instanceof Operation.Query query)
              || hasLaterReads(query)
              || (!query.route().path().selectsAtMostOneRow()
                  && modify.tables().stream().anyMatch(Footprints::readsChildren));
      case Operation.Insert insert -> insert.source() != null;
      case Operation.Tree _, Operation.ExplainAnalyze _ -> true;
    };
  }

  /** The single entry of a global lookup is locked, or else no batch follows. */
  private static boolean hasLaterReads(Route route) {
    return route.lookup() != null && !route.path().selectsAtMostOneRow();
  }

  public static boolean readsChildren(Operation.ModifiedTable modified) {
    ForeignKeyGraph foreignKeys = modified.routerTarget().foreignKeys();
    TableDefinition table = modified.change().table();
    RowUpdate update = modified.change().update();
    return update == null
        ? !foreignKeys.getEdgesToChildren(table).isEmpty()
        : update.canChangeAny(foreignKeys.getReferencedColumns(table));
  }
}
