package io.cellgate.sql.plan;

import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.program.AccessPath;
import io.cellgate.sql.program.KeyCondition;
import io.cellgate.sql.program.SortKey;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An order in which a query can use its input without sorting it.
 *
 * @param costFactor what a scan in this order costs, relative to the same scan in another
 */
record ScanOrder(List<SortKey> keys, double costFactor) {
  static final ScanOrder NONE = new ScanOrder(List.of(), 1);

  /**
   * Returns {@code path} in the direction that gives this order, or null if neither does.
   *
   * @param isJoin whether one row of {@code table} can become several
   */
  @Nullable AccessPath orientPath(BoundTable table, AccessPath path, boolean isJoin) {
    List<Integer> primaryKey = table.getDefinition().getPrimaryKey().columns();
    Deque<Integer> keyColumns = new ArrayDeque<>(path.index().columns());
    keyColumns.addAll(primaryKey);
    Set<Integer> fixedColumns = findFixedColumns(table, path);
    Boolean descending = null;
    for (SortKey key : keys) {
      boolean isRowFixed =
          path.selectsAtMostOneRow()
              || (!primaryKey.isEmpty() && fixedColumns.containsAll(primaryKey));
      int column =
          key.expression() instanceof ColumnSlot slot && table.containsSlot(slot.slot())
              ? slot.slot() - table.firstSlot()
              : -1;
      if (key.expression().isConstant()
          || fixedColumns.contains(column)
          || (isRowFixed && (!isJoin || column >= 0))) {
        continue;
      }
      keyColumns.removeAll(fixedColumns);
      if (!Objects.equals(keyColumns.peekFirst(), column)
          || (descending != null && descending != key.descending())) {
        return null;
      }
      descending = key.descending();
      fixedColumns.add(column);
    }
    return new AccessPath(path.index(), path.conditions(), Boolean.TRUE.equals(descending));
  }

  /** Returns the columns that have the same value in every key that {@code path} visits. */
  private static Set<Integer> findFixedColumns(BoundTable table, AccessPath path) {
    List<Integer> keyColumns = AccessPath.getKeyColumns(table.getDefinition(), path.index());
    List<List<BoundExpression>> firstPrefix = path.conditions().getFirst().prefix();
    Set<Integer> columns = new HashSet<>();
    for (int depth = 0; depth < firstPrefix.size(); depth++) {
      int position = depth;
      List<BoundExpression> values = firstPrefix.get(depth);
      if (values.size() == 1
          && path.conditions().stream()
              .map(KeyCondition::prefix)
              .allMatch(
                  prefix -> position < prefix.size() && prefix.get(position).equals(values))) {
        columns.add(keyColumns.get(depth));
      }
    }
    return columns;
  }
}
