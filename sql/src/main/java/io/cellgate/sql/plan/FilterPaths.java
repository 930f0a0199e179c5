package io.cellgate.sql.plan;

import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.expression.Operator;
import io.cellgate.sql.program.AccessPath;
import io.cellgate.sql.program.GuardedTable;
import io.cellgate.sql.schema.IndexDefinition;
import java.util.List;

/** Chooses the access path for a condition on one table that has no parameters. */
public final class FilterPaths {
  /** A secondary index needs a lookup for each row. */
  private static final int SECONDARY_COST_FACTOR = 4;

  private FilterPaths() {}

  /** Returns the narrowest part of one of {@code indexes} that has every row of {@code filter}. */
  public static AccessPath findPath(
      GuardedTable table, List<IndexDefinition> indexes, BoundExpression filter) {
    BoundTable bound =
        new BoundTable(table.definition().name(), table, 0, false, indexes, List.of());
    List<BoundExpression> conjuncts = Expressions.flattenOperands(filter, Operator.AND);
    AccessPath best = AccessPath.ofFullScan(table.definition());
    double bestCost = IndexMatcher.matchAllKeys(conjuncts).rowCount();
    for (IndexDefinition index : indexes) {
      IndexMatcher.Match match =
          new IndexMatcher(bound, index, FilterPaths::isConstant).findBestMatch(conjuncts);
      double cost = match.rowCount() * (index.isPrimary() ? 1 : SECONDARY_COST_FACTOR);
      if (cost < bestCost) {
        best = new AccessPath(index, match.conditions(), false);
        bestCost = cost;
      }
    }
    return best;
  }

  private static boolean isConstant(BoundExpression expression) {
    return !(expression instanceof ColumnSlot)
        && expression.getOperands().stream().allMatch(FilterPaths::isConstant);
  }
}
