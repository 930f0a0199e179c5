package io.cellgate.sql.plan;

import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.program.AccessPath;
import io.cellgate.sql.program.IndexEntryRow;
import io.cellgate.sql.program.KeyCondition;
import io.cellgate.sql.program.TableScan;
import io.cellgate.sql.schema.IndexDefinition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the order of the tables of a nested-loop join, and the access path of each. */
final class JoinPlanner {
  /** Reading a row through a secondary index costs about this many rows of a table scan. */
  private static final double INDEX_LOOKUP_COST = 3;

  private final FromClause from;
  private final List<BoundTable> tables;
  private final ScanOrder order;
  private final @Nullable List<BoundExpression> outputs;

  /** {@code sorted} is whether the joined rows are in the requested order. */
  record Join(List<TableScan> scans, boolean sorted) {}

  private record Step(
      int tableIndex, TableScan scan, boolean sorted, double rowCount, double cost) {}

  /**
   * {@code outputs} are the expressions that are evaluated on the joined rows; null for whole rows.
   */
  JoinPlanner(FromClause from, ScanOrder order, @Nullable List<BoundExpression> outputs) {
    this.from = from;
    this.tables = from.getTables();
    this.order = order;
    this.outputs = outputs;
  }

  Join chooseJoin() {
    List<Step> steps =
        IntStream.range(0, tables.size())
            .filter(from::canStartAt)
            .mapToObj(this::orderTables)
            .min(Comparator.comparingDouble(JoinPlanner::estimateCost))
            .orElseThrow();
    return new Join(steps.stream().map(Step::scan).toList(), steps.getFirst().sorted);
  }

  /** Returns the expressions that a node evaluates to run {@code scans}. */
  static Stream<BoundExpression> getNodeExpressions(List<TableScan> scans) {
    Stream<BoundExpression> keyValues =
        scans.stream()
            .skip(1)
            .flatMap(scan -> scan.path().conditions().stream())
            .flatMap(KeyCondition::getExpressions);
    Stream<BoundExpression> conditions =
        scans.stream()
            .flatMap(
                scan -> Stream.concat(scan.joinConditions().stream(), scan.filters().stream()));
    return Stream.concat(keyValues, conditions);
  }

  /** Starts with table {@code firstIndex}, and then always joins the cheapest table. */
  private List<Step> orderTables(int firstIndex) {
    List<Step> steps = new ArrayList<>(List.of(chooseStep(firstIndex, 0)));
    int joinedMask = 1 << firstIndex;
    while (steps.size() < tables.size()) {
      int mask = joinedMask;
      Step next =
          IntStream.range(0, tables.size())
              .filter(index -> isJoinable(index, mask))
              .mapToObj(index -> chooseStep(index, mask))
              .min(Comparator.comparingDouble(Step::cost))
              .orElseThrow();
      steps.add(next);
      joinedMask |= 1 << next.tableIndex;
    }
    return steps;
  }

  /** The right side of a LEFT JOIN follows all the tables that precede it in FROM. */
  private boolean isJoinable(int tableIndex, int joinedMask) {
    int precedingMask = (1 << tableIndex) - 1;
    return (joinedMask & (1 << tableIndex)) == 0
        && (!tables.get(tableIndex).outer() || (precedingMask & ~joinedMask) == 0);
  }

  private static double estimateCost(List<Step> steps) {
    double cost = 0;
    double rowCount = 1;
    for (Step step : steps) {
      cost += rowCount * step.cost;
      rowCount *= Math.min(step.rowCount, step.cost);
    }
    return cost;
  }

  private Step chooseStep(int tableIndex, int joinedMask) {
    BoundTable table = tables.get(tableIndex);
    List<BoundExpression> filters =
        from.getFilters().stream()
            .filter(filter -> becomesKnown(from.getTableMask(filter), tableIndex, joinedMask))
            .toList();
    List<BoundExpression> conjuncts = table.outer() ? from.getJoinConditions(tableIndex) : filters;
    Predicate<BoundExpression> isKnown = value -> (from.getTableMask(value) & ~joinedMask) == 0;
    IndexDefinition primaryKey = table.getDefinition().getPrimaryKey();
    Step best =
        createStep(
            tableIndex, joinedMask, filters, primaryKey, IndexMatcher.matchAllKeys(conjuncts));
    for (IndexDefinition index : table.indexes()) {
      IndexMatcher.Match match = new IndexMatcher(table, index, isKnown).findBestMatch(conjuncts);
      Step step = createStep(tableIndex, joinedMask, filters, index, match);
      best = step.cost < best.cost ? step : best;
    }
    return best;
  }

  private Step createStep(
      int tableIndex,
      int joinedMask,
      List<BoundExpression> filters,
      IndexDefinition index,
      IndexMatcher.Match match) {
    BoundTable table = tables.get(tableIndex);
    AccessPath path = new AccessPath(index, match.conditions(), false);
    AccessPath oriented = joinedMask == 0 ? order.orientPath(table, path, tables.size() > 1) : null;
    List<BoundExpression> conjuncts = table.outer() ? from.getJoinConditions(tableIndex) : filters;
    boolean indexOnly = !index.isPrimary() && isCovering(table, index, conjuncts, match.residual());
    TableScan scan =
        new TableScan(
            table.table(),
            table.firstSlot(),
            oriented == null ? path : oriented,
            indexOnly,
            table.outer(),
            table.outer() ? match.residual() : List.of(),
            table.outer() ? filters : match.residual());
    double cost = match.rowCount() * (index.isPrimary() || indexOnly ? 1 : INDEX_LOOKUP_COST);
    if (index.isHidden() && !path.selectsSingleKeys() && GlobalRoute.fixesFirstColumn(path)) {
      // The declared primary key has the same entries, and finds their shards.
      cost *= INDEX_LOOKUP_COST + 1;
    }
    return new Step(
        tableIndex,
        scan,
        oriented != null,
        match.rowCount(),
        oriented == null ? cost : cost * order.costFactor());
  }

  /** Of {@code conjuncts}, the seek in {@code index} leaves only {@code residual} to evaluate. */
  private boolean isCovering(
      BoundTable table,
      IndexDefinition index,
      List<BoundExpression> conjuncts,
      List<BoundExpression> residual) {
    if (outputs == null) {
      return false;
    }
    List<BoundExpression> evaluated = new ArrayList<>(from.getFilters());
    IntStream.range(0, tables.size()).mapToObj(from::getJoinConditions).forEach(evaluated::addAll);
    conjuncts.forEach(evaluated::remove);
    evaluated.addAll(residual);
    evaluated.addAll(outputs);
    Set<Integer> covered = IndexEntryRow.getCoveredColumns(table.getDefinition(), index);
    return evaluated.stream()
        .flatMap(expression -> from.getColumnSlots(expression).stream())
        .filter(table::containsSlot)
        .allMatch(slot -> covered.contains(slot - table.firstSlot()));
  }

  /** Returns whether table {@code tableIndex} is the last that a filter needs. */
  private static boolean becomesKnown(int filterMask, int tableIndex, int joinedMask) {
    return (filterMask & ~joinedMask) == 1 << tableIndex || (filterMask == 0 && joinedMask == 0);
  }
}
