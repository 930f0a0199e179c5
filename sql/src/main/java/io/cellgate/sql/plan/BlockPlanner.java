package io.cellgate.sql.plan;

import io.cellgate.core.shard.Locking;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.expression.Aggregate;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.expression.VolatileFunctions;
import io.cellgate.sql.operator.BufferedRows;
import io.cellgate.sql.operator.ConstantRows;
import io.cellgate.sql.operator.Distinct;
import io.cellgate.sql.operator.Exchange;
import io.cellgate.sql.operator.Filter;
import io.cellgate.sql.operator.GroupBy;
import io.cellgate.sql.operator.LateralJoin;
import io.cellgate.sql.operator.Limit;
import io.cellgate.sql.operator.OuterJoin;
import io.cellgate.sql.operator.PlanNode;
import io.cellgate.sql.operator.Sort;
import io.cellgate.sql.operator.Window;
import io.cellgate.sql.program.Aggregation;
import io.cellgate.sql.program.SortKey;
import io.cellgate.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans the operators of one query block: join, group, window, distinct, sort and limit. */
final class BlockPlanner {
  private static final double HAVING_SELECTIVITY = 0.01;
  private static final double LIMIT_ROW_COUNT = 100;

  private final QueryBlock block;
  private final List<BoundExpression> values;
  private final @Nullable Bindings bindings;
  private final TreePlanner tree;
  private final SlotTable slots;
  private final List<SortKey> sortKeys;

  // The slots that the operators after each step read.
  private final BitSet afterSort;
  private final BitSet afterDistinct;
  private final BitSet afterWindows;
  private final BitSet afterHaving;
  private final BitSet afterGroups;

  /**
   * Values of the enclosing query's columns, each with its own result. They differ in {@code
   * indexSlot}.
   */
  record Bindings(PlannedRows rows, int indexSlot) {}

  /** {@code values} and {@code requiredSlots} are what the caller reads from each row. */
  BlockPlanner(
      QueryBlock block,
      List<BoundExpression> values,
      BitSet requiredSlots,
      @Nullable Bindings bindings,
      TreePlanner tree) {
    this.block = block;
    this.values = values;
    this.bindings = bindings;
    this.tree = tree;
    slots = tree.slots;
    sortKeys = bindings == null ? block.sortKeys : List.of();
    afterSort = addSlots(requiredSlots, values);
    afterDistinct = addSlots(afterSort, sortKeys.stream().map(SortKey::expression).toList());
    afterWindows = addSlots(afterDistinct, block.distinct ? block.outputs() : List.of());
    afterHaving = addSlots(afterWindows, block.getWindowExpressions());
    afterGroups = addSlots(afterHaving, block.having == null ? List.of() : List.of(block.having));
  }

  PlannedRows planBlock() {
    block.convertLookups(tree.binder.getTimeLookups());
    ShardJoin wholeJoin =
        bindings == null ? ShardJoin.findWholeJoin(block.group, slots, false) : null;
    PlannedRows rows = block.isGrouped() ? planGroups(wholeJoin) : planRows(wholeJoin);
    if (block.having != null) {
      rows = tree.addFilters(rows, List.of(block.having), afterHaving, /* canReadAhead= */ true);
      rows =
          new PlannedRows(
              rows.node(), rows.slots(), rows.rowCount() * HAVING_SELECTIVITY, rows.isSorted());
    }
    rows = addWindows(rows);
    if (block.distinct) {
      rows = tree.prefetchSubqueries(rows, block.outputs(), afterDistinct);
      List<SortKey> keys = TreePlanner.toKeys(prependBinding(block.outputs()));
      rows =
          new PlannedRows(
              new Distinct(rows.node(), keys, rows.findLiveSlots(afterDistinct)),
              rows.slots(),
              rows.rowCount());
    }
    if (!sortKeys.isEmpty() && !rows.isSorted()) {
      rows = tree.prefetchSubqueries(rows, block.getSortExpressions(), afterSort);
      rows =
          rows.withNode(
              new Sort(rows.node(), sortKeys, rows.findLiveSlots(afterSort), block.getRowLimit()));
    }
    if (block.limit != null) {
      rows =
          new PlannedRows(
              new Limit(rows.node(), block.limit, block.offset),
              rows.slots(),
              Math.min(rows.rowCount(), LIMIT_ROW_COUNT));
    }
    return tree.prefetchSubqueries(rows, values, afterSort);
  }

  private PlannedRows planRows(@Nullable ShardJoin wholeJoin) {
    boolean keepsRows = block.windows.isEmpty() && !block.distinct && !hasVolatileOrder();
    if (wholeJoin == null || !areEvaluable(block.getSortExpressions(), wholeJoin)) {
      return planJoin(
          bindings == null ? null : bindings.rows, afterGroups, keepsRows && block.limit != null);
    }
    List<BoundExpression> columns = wholeJoin.findColumns(afterGroups);
    boolean isDistinct =
        block.distinct && block.windows.isEmpty() && block.outputs().containsAll(columns);
    return new ExchangePlanner(wholeJoin, tree)
        .planRows(
            ShardQuery.ofRows(columns, keepsRows ? sortKeys : List.of(), isDistinct),
            keepsRows && block.having == null ? block.getRowLimit() : List.of(),
            false);
  }

  private PlannedRows planJoin(
      @Nullable PlannedRows start, BitSet requiredSlots, boolean stopsEarly) {
    JoinTreePlanner planner = new JoinTreePlanner(block.group, start, requiredSlots, tree);
    if (stopsEarly && sortKeys.isEmpty() && block.group.hasOrderedRows() && slots.hasLocking()) {
      // A batch for a subquery would lock rows beyond the LIMIT.
      planner.disableReadAhead();
    }
    PlannedRows rows;
    if (block.limit == null || hasVolatileOrder() || !skipsLockedRows()) {
      rows = planner.planJoin(stopsEarly ? sortKeys : List.of());
    } else {
      rows =
          stopsEarly && start == null && block.having == null
              ? planner.planPrefixJoin(sortKeys, block.getRowLimit())
              : null;
    }
    if (rows == null) {
      throw SqlError.unsupported(
          "SKIP LOCKED with LIMIT in a join that groups its rows, or sorts them by several tables");
    }
    BoundExpression constantCondition =
        ConstantConditions.findImplied(this::isNeverNull, block.group.filters);
    if (constantCondition == null) {
      return rows;
    }
    // The join runs once if the condition holds, and else reads no table.
    PlanNode oneRow =
        new ConstantRows(new int[0], Collections.<@Nullable Object[]>singletonList(new Object[0]));
    return rows.withNode(
        new LateralJoin(new Filter(oneRow, List.of(constantCondition)), rows.node()));
  }

  /** Only the final sort may evaluate a key with RAND or UUID, once for each row of the result. */
  private boolean hasVolatileOrder() {
    return block.getSortExpressions().stream().anyMatch(VolatileFunctions::isVolatile);
  }

  private boolean isNeverNull(BoundExpression expression) {
    BoundColumn column = slots.findColumn(expression);
    return column != null
        && column.table().isStored()
        && block.group.getSlots().get(column.getSlot())
        && !slots.isNullable(column);
  }

  private boolean skipsLockedRows() {
    return block.group.getTables().stream()
        .map(slots::findLocking)
        .anyMatch(
            locking -> locking != null && locking.waitPolicy() == Locking.WaitPolicy.SKIP_LOCKED);
  }

  private PlannedRows planGroups(@Nullable ShardJoin wholeJoin) {
    List<BoundExpression> inputs =
        Stream.concat(
                block.groupKeys.stream(),
                block.aggregates.stream().flatMap(Aggregate::getExpressions))
            .toList();
    BitSet keptSlots = addSlots(afterGroups, block.rollup == null ? List.of() : block.groupKeys);
    if (wholeJoin != null && areEvaluable(inputs, wholeJoin)) {
      return planPartialGroups(wholeJoin, wholeJoin.findColumns(keptSlots));
    }
    if (bindings == null || !block.groupKeys.isEmpty()) {
      return groupRows(
          bindings == null ? null : bindings.rows,
          prependBinding(block.groupKeys),
          inputs,
          keptSlots);
    }
    // Without GROUP BY, each binding has a group even if it has no row.
    int indexSlot = slots.allocateSlot();
    var batch =
        new BufferedRows(
            slots.allocateSlot(),
            SlotSets.append(SlotSets.toArray(bindings.rows.slots()), indexSlot));
    PlannedRows groups =
        groupRows(
            new PlannedRows(batch, SlotSets.of(batch.slots()), bindings.rows.rowCount()),
            List.of(new ColumnSlot(indexSlot, SqlType.BIGINT)),
            inputs,
            SlotSets.unite(keptSlots, SlotSets.of(indexSlot)));
    int[] columnSlots = SlotSets.toArray(SlotSets.intersect(block.group.getSlots(), keptSlots));
    int[] innerSlots =
        IntStream.concat(Arrays.stream(block.aggregateSlots), Arrays.stream(columnSlots)).toArray();
    @Nullable Object[] emptyGroup = new Object[innerSlots.length];
    for (int index = 0; index < block.aggregates.size(); index++) {
      emptyGroup[index] = block.aggregates.get(index).createAccumulator().getResult();
    }
    return groups.withNode(
        new OuterJoin(bindings.rows.node(), batch, groups.node(), innerSlots, emptyGroup, false));
  }

  private PlannedRows planPartialGroups(ShardJoin join, List<BoundExpression> columns) {
    int partialSlot = slots.allocateSlot();
    ExchangePlanner planner = new ExchangePlanner(join, tree);
    Exchange exchange = planner.planPartialGroups(ShardQuery.ofGroups(columns, block), partialSlot);
    Aggregation partial = (Aggregation) exchange.query().program().rowOutput();
    var aggregation =
        new Aggregation(
            TreePlanner.toKeys(block.groupKeys),
            Arrays.stream(Expressions.getSlots(columns)).boxed().toList(),
            partial.aggregates(),
            0,
            partial.sorted(),
            false);
    return createGroups(
        new PlannedRows(exchange, join.getSlots(), tree.estimates.estimateRows(join)),
        aggregation,
        partialSlot);
  }

  private PlannedRows groupRows(
      @Nullable PlannedRows start,
      List<BoundExpression> keys,
      List<BoundExpression> inputs,
      BitSet keptSlots) {
    BitSet requiredSlots = addSlots(addSlots(keptSlots, inputs), keys);
    PlannedRows rows =
        tree.prefetchSubqueries(planJoin(start, requiredSlots, false), inputs, requiredSlots);
    var aggregation =
        new Aggregation(
            TreePlanner.toKeys(keys),
            Arrays.stream(rows.findLiveSlots(keptSlots)).boxed().toList(),
            AggregateRules.findRounding(block).adjustAggregates(block.aggregates, false),
            0,
            false,
            false);
    return createGroups(rows, aggregation, -1);
  }

  private PlannedRows createGroups(PlannedRows input, Aggregation aggregation, int partialSlot) {
    BitSet resultSlots = SlotSets.unite(input.slots(), SlotSets.of(block.aggregateSlots));
    if (block.rollup != null) {
      block.rollup.getSlots().forEach(resultSlots::set);
    }
    return new PlannedRows(
        new GroupBy(input.node(), aggregation, block.aggregateSlots, partialSlot, block.rollup),
        resultSlots,
        Math.min(input.rowCount(), tree.estimates.estimateGroups(block.groupKeys)));
  }

  /** Functions with the same keys share one sort. As in MySQL, unsorted windows come last. */
  private PlannedRows addWindows(PlannedRows input) {
    Map<List<List<SortKey>>, List<WindowBinder.BoundWindow>> windowsByKeys = new LinkedHashMap<>();
    block.windows.stream()
        .sorted(Comparator.comparing(window -> window.getSortKeys().isEmpty()))
        .forEach(window ->
            windowsByKeys
                .computeIfAbsent(
                    List.of(window.partitionKeys(), window.orderKeys()), _ -> new ArrayList<>())
                .add(window));
    PlannedRows rows = input;
    for (List<WindowBinder.BoundWindow> windows : windowsByKeys.values()) {
      WindowBinder.BoundWindow first = windows.getFirst();
      int[] liveSlots = rows.findLiveSlots(afterHaving);
      int[] resultSlots = windows.stream().mapToInt(WindowBinder.BoundWindow::slot).toArray();
      PlanNode sorted =
          first.getSortKeys().isEmpty()
              ? rows.node()
              : new Sort(rows.node(), first.getSortKeys(), liveSlots, List.of());
      rows =
          new PlannedRows(
              new Window(
                  sorted,
                  first.partitionKeys(),
                  first.orderKeys(),
                  liveSlots,
                  windows.stream().map(WindowBinder.BoundWindow::function).toList(),
                  resultSlots),
              SlotSets.unite(rows.slots(), SlotSets.of(resultSlots)),
              rows.rowCount());
    }
    return rows;
  }

  private List<BoundExpression> prependBinding(List<BoundExpression> keys) {
    return bindings == null
        ? keys
        : Stream.concat(
                Stream.of(new ColumnSlot(bindings.indexSlot, SqlType.BIGINT)), keys.stream())
            .toList();
  }

  private boolean areEvaluable(List<BoundExpression> expressions, ShardJoin join) {
    BitSet joinSlots = join.getSlots();
    return expressions.stream()
        .allMatch(expression -> ShardJoin.isEvaluable(expression, joinSlots, joinSlots, slots));
  }

  private BitSet addSlots(BitSet set, List<BoundExpression> expressions) {
    return SlotSets.unite(set, slots.findSlots(expressions));
  }
}
