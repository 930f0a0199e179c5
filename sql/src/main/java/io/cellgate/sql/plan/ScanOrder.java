package io.cellgate.sql.plan;

import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.program.AccessPath;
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
  /** An index that gives the order beats a table scan, since it needs no memory for a sort. */
  private static final double REQUIRED_ORDER_COST_FACTOR = 0.2;

  /** Groups are usually few, so their order only decides between otherwise equal paths. */
  private static final double OPTIONAL_ORDER_COST_FACTOR = 0.9;

  /** Returns an order that saves a sort, or lets the scan end early. */
  static ScanOrder ofRequired(List<SortKey> keys) {
    return new ScanOrder(keys, keys.isEmpty() ? 1 : REQUIRED_ORDER_COST_FACTOR);
  }

  static ScanOrder ofOptional(List<SortKey> keys) {
    return new ScanOrder(keys, OPTIONAL_ORDER_COST_FACTOR);
  }

  /**
   * Returns {@code path} in the direction that gives this order, or null if neither does.
   *
   * @param isJoin whether one row of {@code table} can become several
   */
  @Nullable AccessPath orientPath(BoundTable table, AccessPath path, boolean isJoin) {
    List<Integer> primaryKey = table.getDefinition().getPrimaryKey().columns();
    Deque<Integer> keyColumns = new ArrayDeque<>(path.index().columns());
    keyColumns.addAll(primaryKey);
    Set<Integer> fixedColumns = new HashSet<>(path.findFixedColumns(table.getDefinition()));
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
}
