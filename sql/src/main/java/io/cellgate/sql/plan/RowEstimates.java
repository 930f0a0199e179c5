package io.cellgate.sql.plan;

import io.cellgate.sql.catalog.TableStatistics;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.TableDefinition;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Estimates row counts and costs, from statistics where a table has them. A cost of 1 is a row on a
 * node.
 */
final class RowEstimates {
  /** The router handles each row alone, while the shards work in parallel. */
  static final double ROUTER_ROW_COST = 2;

  static final double EXCHANGE_COST = 500;

  private static final double DEFAULT_ROW_COUNT = 1e6;
  private static final double DEFAULT_ROWS_PER_INDEX_VALUE = 10;
  private static final double DEFAULT_DISTINCT_COUNT = 20;
  private static final double DEFAULT_SELECTIVITY = 0.3;
  private static final double PATTERN_SELECTIVITY = 0.1;
  private static final double SECONDARY_INDEX_ROW_COST = 12;
  private static final double LOCAL_KEY_COST = 4;
  private static final double ROUTED_KEY_COST = 8;
  private static final double SCATTERED_KEY_COST = 80;

  private final SlotTable slots;
  private final StatementBinder binder;

  RowEstimates(SlotTable slots, StatementBinder binder) {
    this.slots = slots;
    this.binder = binder;
  }

  double estimateRows(BoundTable table) {
    TableStatistics statistics = binder.findStatistics(table.getDefinition());
    return statistics == null ? DEFAULT_ROW_COUNT : Math.max(1, statistics.rowCount());
  }

  double estimateRows(ShardJoin join) {
    double rowCount = estimateSelectivity(join.filters());
    for (BoundTable table : join.tables()) {
      rowCount *= table.outer() ? 1 : estimateRows(table);
    }
    return Math.max(1, rowCount);
  }

  /** Returns the cost of finding all rows of {@code join} on the shards. */
  double estimateScanCost(ShardJoin join) {
    return EXCHANGE_COST
        + join.tables().stream()
            .mapToDouble(table -> estimateCostFrom(table, join))
            .min()
            .orElseThrow();
  }

  /** Returns the index of the table at which the shards should start, or -1 without statistics. */
  int chooseFirstTable(ShardJoin join) {
    List<BoundTable> tables = join.tables();
    return tables.size() == 1
            || tables.stream()
                .anyMatch(table -> binder.findStatistics(table.getDefinition()) == null)
        ? -1
        : tables.indexOf(
            Collections.min(
                tables, Comparator.comparingDouble(table -> estimateCostFrom(table, join))));
  }

  private double estimateCostFrom(BoundTable first, ShardJoin join) {
    if (first.outer()) {
      return Double.POSITIVE_INFINITY;
    }
    BitSet otherSlots = SlotSets.subtract(join.getSlots(), first.getSlots());
    List<BoundExpression> ownFilters =
        join.filters().stream()
            .filter(filter -> !slots.findSlots(filter).intersects(otherSlots))
            .toList();
    double rowCount = Math.max(1, estimateRows(first) * estimateSelectivity(ownFilters));
    double cost = estimateSeekCost(first, ownFilters);
    for (BoundTable table : join.tables()) {
      if (table.firstSlot() != first.firstSlot()) {
        BoundColumn shardKey = new BoundColumn(table, table.getDefinition().shardKeyColumn());
        cost +=
            rowCount * Math.min(estimateRows(table), estimateIndexCost(shardKey) + LOCAL_KEY_COST);
      }
    }
    return cost;
  }

  /** Returns the cost of reading the rows with one value of {@code column} through an index. */
  private double estimateIndexCost(BoundColumn column) {
    IndexDefinition index = column.findLeadingIndex();
    return index == null
        ? Double.POSITIVE_INFINITY
        : estimateRows(column.table())
            / estimateDistinct(column.toExpression())
            * (index.isPrimary() ? 1 : SECONDARY_INDEX_ROW_COST);
  }

  /**
   * Returns the cost of finding the rows for one value of {@code key}, or infinity without an
   * index.
   */
  double estimateLookupCost(BoundExpression key, ShardJoin join) {
    BoundColumn column = slots.findColumn(key);
    IndexDefinition index = column == null ? null : column.findLeadingIndex();
    if (column == null || index == null || !join.tables().contains(column.table())) {
      return Double.POSITIVE_INFINITY;
    }
    double keyCost =
        column.isShardKey()
            ? ROUTED_KEY_COST
            : index.isGlobal(column.table().getDefinition())
                ? 2 * ROUTED_KEY_COST
                : SCATTERED_KEY_COST;
    double rowCount = estimateRows(column.table()) / estimateDistinct(key);
    return keyCost
        + estimateIndexCost(column)
        + rowCount * LOCAL_KEY_COST * (join.tables().size() - 1);
  }

  double estimateGroups(List<BoundExpression> keys) {
    return keys.stream()
        .mapToDouble(this::estimateDistinct)
        .reduce(1, (left, right) -> left * right);
  }

  /** Equalities between the same two tables are usually one composite key, not independent. */
  double estimateSelectivity(List<BoundExpression> conjuncts) {
    double selectivity = 1;
    Map<Set<Integer>, Double> selectivityByTables = new HashMap<>();
    for (BoundExpression conjunct : conjuncts) {
      List<BoundTable> tables =
          conjunct.getOperands().stream()
              .flatMap(operand -> Stream.ofNullable(slots.findColumn(operand)))
              .map(BoundColumn::table)
              .toList();
      if (Expressions.isHashableEquality(conjunct) && tables.size() == 2) {
        double floor =
            1 / Math.min(estimateRows(tables.getFirst()), estimateRows(tables.getLast()));
        selectivityByTables.merge(
            Set.copyOf(List.of(tables.getFirst().firstSlot(), tables.getLast().firstSlot())),
            estimateSelectivity(conjunct),
            (left, right) -> Math.min(Math.max(left * right, floor), Math.min(left, right)));
      } else {
        selectivity *= estimateSelectivity(conjunct);
      }
    }
    return selectivityByTables.values().stream().reduce(selectivity, (left, right) -> left * right);
  }

  private double estimateSelectivity(BoundExpression condition) {
    if (!(condition instanceof Call call) || condition.isConstant()) {
      return condition.isConstant() ? 1 : DEFAULT_SELECTIVITY;
    }
    List<BoundExpression> operands = call.operands();
    return switch (call.operator()) {
      case EQUAL, NULL_SAFE_EQUAL ->
          1 / Math.max(estimateDistinct(operands.getFirst()), estimateDistinct(operands.getLast()));
      case IN -> Math.min(1, (operands.size() - 1) / estimateDistinct(operands.getFirst()));
      case AND -> estimateSelectivity(operands);
      case OR -> Math.min(1, operands.stream().mapToDouble(this::estimateSelectivity).sum());
      case NOT, NOT_EQUAL -> 1 - PATTERN_SELECTIVITY;
      case LIKE, IS_NULL -> PATTERN_SELECTIVITY;
      default -> DEFAULT_SELECTIVITY;
    };
  }

  private double estimateSeekCost(BoundTable table, List<BoundExpression> filters) {
    double rowCount = estimateRows(table);
    double cost = rowCount;
    for (IndexDefinition index : table.indexes()) {
      var predicates =
          new ColumnPredicates(
              table.firstSlot() + index.columns().getFirst(),
              value ->
                  !slots.findSlots(value).intersects(table.getSlots())
                      && slots.findColumn(value) == null);
      List<BoundExpression> sought =
          filters.stream()
              .filter(filter ->
                  predicates.findValues(filter) != null
                      || predicates.findBound(filter, true) != null
                      || predicates.findBound(filter, false) != null)
              .toList();
      cost =
          Math.min(
              cost,
              rowCount
                  * estimateSelectivity(sought)
                  * (index.isPrimary() ? 1 : SECONDARY_INDEX_ROW_COST));
    }
    return cost;
  }

  private double estimateDistinct(BoundExpression expression) {
    BoundColumn column = slots.findColumn(expression);
    if (column == null || !column.table().isStored()) {
      return expression.isConstant() ? 1 : DEFAULT_DISTINCT_COUNT;
    }
    TableDefinition table = column.table().getDefinition();
    double rowCount = estimateRows(column.table());
    if (table.indexes().stream()
        .anyMatch(index -> index.unique() && index.columns().equals(List.of(column.column())))) {
      return rowCount;
    }
    TableStatistics statistics = binder.findStatistics(table);
    if (statistics != null && statistics.hasDistinctCount(column.column())) {
      return Math.max(1, statistics.distinctCounts().get(column.column()));
    }
    return column.findLeadingIndex() == null
        ? DEFAULT_DISTINCT_COUNT
        : Math.max(1, rowCount / DEFAULT_ROWS_PER_INDEX_VALUE);
  }
}
