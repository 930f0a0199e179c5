package io.cellgate.sql.plan;

import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.operator.BufferedRows;
import io.cellgate.sql.operator.Filter;
import io.cellgate.sql.operator.HashJoin;
import io.cellgate.sql.operator.LateralJoin;
import io.cellgate.sql.operator.Limit;
import io.cellgate.sql.operator.LookupJoin;
import io.cellgate.sql.operator.OuterJoin;
import io.cellgate.sql.operator.PlanNode;
import io.cellgate.sql.operator.PrefixJoin;
import io.cellgate.sql.operator.Sort;
import io.cellgate.sql.program.SortKey;
import io.cellgate.sql.type.SqlType;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plans the operators that join the inputs of a {@link JoinGroup}, one input at a time. */
final class JoinTreePlanner {
  /** About how many rows of a join a LIMIT takes. */
  private static final double LIMIT_ROW_COUNT = 100;

  private final @Nullable PlannedRows start;
  private final BitSet requiredSlots;
  private final TreePlanner tree;
  private final SlotTable slots;
  private final JoinInputs join;

  /** Those that no operator applies yet. */
  private final List<BoundExpression> conjuncts;

  private final Deque<JoinOrder.Step> steps = new ArrayDeque<>();
  private boolean keepsOrder;
  private boolean canReadAhead = true;

  /** If {@code start} is not null, its rows are the first input, which the group can read. */
  JoinTreePlanner(
      JoinGroup group, @Nullable PlannedRows start, BitSet requiredSlots, TreePlanner tree) {
    this.start = start;
    this.requiredSlots = requiredSlots;
    this.tree = tree;
    slots = tree.slots;
    join = new JoinInputs(group, start == null ? new BitSet() : start.slots(), requiredSlots, tree);
    conjuncts = join.conjuncts;
    keepsOrder = start != null && start.isSorted();
  }

  /** Makes the filters run their subqueries for one row at a time. */
  void disableReadAhead() {
    canReadAhead = false;
  }

  /** If only the first rows by {@code limitOrder} are needed, the result may have that order. */
  PlannedRows planJoin(List<SortKey> limitOrder) {
    JoinOrder order = new JoinOrder(join, tree);
    PlannedRows rows = start;
    if (rows == null) {
      rows = planFirstInput(order, limitOrder);
    } else {
      steps.addAll(order.chooseOrderAfter(0, rows.rowCount()));
    }
    rows = joinSteps(rows);
    // The caller's order takes precedence.
    return join.restoredOrder.isEmpty() || rows.isSorted()
        ? rows
        : rows.withNode(
            new Sort(
                rows.node(), join.restoredOrder, rows.findLiveSlots(requiredSlots), List.of()));
  }

  /** Plans a {@link PrefixJoin}, or returns null if no stored table has all of {@code sortKeys}. */
  @Nullable PlannedRows planPrefixJoin(List<SortKey> sortKeys, List<BoundExpression> rowLimit) {
    for (int index = 0; index < join.inputs.size(); index++) {
      JoinInput input = join.inputs.get(index);
      if (input.source() instanceof JoinInput.OnShards(ShardJoin shards)
          && hasKeys(input, sortKeys)) {
        new JoinOrder(join, tree).chooseOrderFrom(index).stream().skip(1).forEach(steps::add);
        return planPrefixJoin(shards, sortKeys, rowLimit);
      }
    }
    return null;
  }

  private PlannedRows planPrefixJoin(
      ShardJoin shards, List<SortKey> sortKeys, List<BoundExpression> rowLimit) {
    var length = new ColumnSlot(slots.allocateSlot(), SqlType.BIGINT);
    PlannedRows first =
        new ExchangePlanner(shards, tree)
            .planRows(
                ShardQuery.ofRows(shards.findColumns(findReadSlots()), sortKeys, false),
                List.of(length),
                false);
    var prefix = new BufferedRows(slots.allocateSlot(), first.findLiveSlots(findReadSlots()));
    PlanNode sorted =
        sortKeys.isEmpty() || first.isSorted()
            ? first.node()
            : new Sort(first.node(), sortKeys, prefix.slots(), List.of(length));
    keepsOrder = true;
    PlannedRows joined =
        tree.planRepeated(
            true, () -> joinSteps(new PlannedRows(prefix, first.slots(), LIMIT_ROW_COUNT, true)));
    return new PlannedRows(
        new PrefixJoin(
            new Limit(sorted, length, null),
            length.slot(),
            prefix,
            joined.node(),
            joined.findLiveSlots(requiredSlots),
            rowLimit),
        joined.slots(),
        joined.rowCount(),
        joined.isSorted());
  }

  private boolean hasKeys(JoinInput input, List<SortKey> keys) {
    return keys.stream()
        .allMatch(key ->
            ShardJoin.isEvaluable(key.expression(), input.slots(), join.varyingSlots, slots));
  }

  private PlannedRows joinSteps(PlannedRows first) {
    PlannedRows rows = applyConjuncts(first);
    while (!steps.isEmpty()) {
      JoinOrder.Step step = steps.remove();
      PlanNode node =
          step.input().source() instanceof JoinInput.OuterJoined outer
              ? joinOuter(rows, outer.group())
              : joinInner(rows, step);
      rows =
          applyConjuncts(
              new PlannedRows(
                  node,
                  SlotSets.unite(rows.slots(), step.input().slots()),
                  step.rowCount(),
                  keepsOrder));
    }
    return rows;
  }

  private PlannedRows planFirstInput(JoinOrder order, List<SortKey> limitOrder) {
    List<JoinOrder.Step> cheapest = order.chooseOrder();
    for (int index = 0; index < join.inputs.size() && !limitOrder.isEmpty(); index++) {
      JoinInput input = join.inputs.get(index);
      if (input.source() instanceof JoinInput.OnShards(ShardJoin shards)
          && hasKeys(input, limitOrder)) {
        PlannedRows sorted =
            planSortedInput(
                shards, order.chooseOrderFrom(index), limitOrder, JoinOrder.sumCosts(cheapest));
        if (sorted != null) {
          return sorted;
        }
      }
    }
    steps.addAll(cheapest);
    JoinOrder.Step first = steps.remove();
    return new PlannedRows(
        planInput(first.input(), findReadSlots()), first.input().slots(), first.rowCount());
  }

  /**
   * Returns null, and chooses no steps, unless they cost less than {@code maxCost} up to the limit.
   */
  private @Nullable PlannedRows planSortedInput(
      ShardJoin shards, List<JoinOrder.Step> candidate, List<SortKey> limitOrder, double maxCost) {
    steps.addAll(candidate.subList(1, candidate.size()));
    PlannedRows rows =
        new ExchangePlanner(shards, tree)
            .planRows(
                ShardQuery.ofRows(shards.findColumns(findReadSlots()), limitOrder, false),
                List.of(),
                true);
    double fraction = Math.min(1, LIMIT_ROW_COUNT / candidate.getLast().rowCount());
    double cost =
        fraction * JoinOrder.sumCosts(candidate)
            + (rows.isSorted() ? 0 : (1 - fraction) * candidate.getFirst().cost());
    if (cost > maxCost) {
      steps.clear();
      return null;
    }
    keepsOrder = true;
    PlanNode node =
        rows.isSorted()
            ? rows.node()
            : new Sort(rows.node(), limitOrder, rows.findLiveSlots(findReadSlots()), List.of());
    return new PlannedRows(node, rows.slots(), rows.rowCount(), true);
  }

  private PlanNode planInput(JoinInput input, BitSet readSlots) {
    if (input.source() instanceof JoinInput.OnShards(ShardJoin shards)) {
      ShardQuery rows = ShardQuery.ofRows(shards.findColumns(readSlots), List.of(), false);
      return new ExchangePlanner(shards, tree).planRows(rows, List.of(), false).node();
    }
    return ((JoinInput.InRouter) input.source()).node();
  }

  /**
   * A subquery that depends on the rows is expensive, so it waits until all joins have removed
   * theirs.
   */
  private PlannedRows applyConjuncts(PlannedRows rows) {
    List<BoundExpression> ready =
        conjuncts.stream()
            .filter(conjunct ->
                steps.isEmpty()
                    || ShardJoin.isEvaluable(conjunct, rows.slots(), join.varyingSlots, slots))
            .toList();
    conjuncts.removeAll(ready);
    return tree.addFilters(rows, ready, findReadSlots(), canReadAhead);
  }

  /** Returns the slots that the remaining steps and conjuncts, and the caller, read. */
  private BitSet findReadSlots() {
    BitSet read = SlotSets.unite(requiredSlots, slots.findSlots(conjuncts));
    steps.forEach(step -> read.or(step.input().outerSlots()));
    join.restoredOrder.forEach(key -> read.or(slots.findSlots(key.expression())));
    return read;
  }

  private PlanNode joinOuter(PlannedRows rows, JoinGroup group) {
    BitSet readSlots = findReadSlots();
    int indexSlot = slots.allocateSlot();
    int[] outerSlots = rows.findLiveSlots(SlotSets.unite(readSlots, group.findOuterSlots(slots)));
    var batch = new BufferedRows(slots.allocateSlot(), SlotSets.append(outerSlots, indexSlot));
    PlannedRows batchRows =
        new PlannedRows(batch, SlotSets.of(batch.slots()), rows.rowCount(), keepsOrder);
    BitSet matchSlots = SlotSets.unite(readSlots, SlotSets.of(indexSlot));
    PlannedRows matches =
        tree.planRepeated(
            true,
            () -> new JoinTreePlanner(group, batchRows, matchSlots, tree).planJoin(List.of()));
    int[] innerSlots = SlotSets.toArray(SlotSets.intersect(group.getSlots(), readSlots));
    return new OuterJoin(
        rows.node(), batch, matches.node(), innerSlots, new Object[innerSlots.length], keepsOrder);
  }

  private PlanNode joinInner(PlannedRows rows, JoinOrder.Step step) {
    JoinInput input = step.input();
    if (input.outerSlots().intersects(rows.slots())) {
      return new LateralJoin(rows.node(), planInput(input, findReadSlots()));
    }
    BitSet fetchedSlots = findReadSlots();
    var sides = new JoinEqualities(rows.slots(), input.slots(), slots);
    List<Call> equalities = sides.takeEqualities(conjuncts);
    List<Call> alternatives = equalities.isEmpty() ? sides.findAlternatives(conjuncts) : List.of();
    BitSet keptSlots = findReadSlots();
    var left =
        new HashJoin.Side(
            rows.node(), Expressions.getJoinKeys(equalities, 0), rows.findLiveSlots(keptSlots));
    var right =
        new HashJoin.Side(
            planInput(input, fetchedSlots),
            Expressions.getJoinKeys(equalities, 1),
            SlotSets.toArray(SlotSets.intersect(input.slots(), keptSlots)));
    var selector =
        new ColumnSlot(alternatives.isEmpty() ? -1 : slots.allocateSlot(), SqlType.BIGINT);
    if (!alternatives.isEmpty()) {
      left = left.withAlternatives(Expressions.getJoinKeys(alternatives, 0), selector.slot());
      right =
          right.withAlternatives(Expressions.getJoinKeys(alternatives, 1), slots.allocateSlot());
    }
    HashJoin fullJoin =
        new HashJoin(
            left,
            right,
            tree.isRepeated() ? SlotSets.toArray(input.outerSlots()) : null,
            keepsOrder);
    // The estimate of a batch or of the rows up to a limit says little, and lookups adapt.
    boolean seeks = start != null || keepsOrder || rows.rowCount() < 2 * step.maxKeyCount();
    PlanNode lookupJoin =
        seeks && alternatives.isEmpty()
            ? planLookupJoin(rows, step, fullJoin, equalities, fetchedSlots)
            : null;
    if (lookupJoin != null) {
      return lookupJoin;
    }
    boolean buildsLeft = !tree.isRepeated() && !keepsOrder && rows.rowCount() < input.rowCount();
    PlanNode node = buildsLeft ? new HashJoin(right, left, null, false) : fullJoin;
    return alternatives.isEmpty()
        ? node
        : new Filter(node, JoinEqualities.requireFirstMatch(alternatives, selector));
  }

  private @Nullable PlanNode planLookupJoin(
      PlannedRows rows,
      JoinOrder.Step step,
      HashJoin fullJoin,
      List<Call> equalities,
      BitSet fetchedSlots) {
    BoundColumn keyColumn = step.lookupKey() == null ? null : slots.findColumn(step.lookupKey());
    if (keyColumn == null
        || !(step.input().source() instanceof JoinInput.OnShards(ShardJoin shards))) {
      return null;
    }
    int keySlot = slots.allocateSlot();
    ExchangePlanner.Lookup lookup =
        new ExchangePlanner(shards, tree)
            .planLookup(shards.findColumns(fetchedSlots), keyColumn.table(), equalities, keySlot);
    if (lookup == null) {
      return null;
    }
    var batch = new BufferedRows(slots.allocateSlot(), rows.findLiveSlots(fetchedSlots));
    var batchSide = new HashJoin.Side(batch, fullJoin.probe().keys(), fullJoin.probe().slots());
    var lookupSide =
        new HashJoin.Side(lookup.exchange(), fullJoin.build().keys(), fullJoin.build().slots());
    // Reading all rows would also lock them all.
    boolean alwaysSeeks = lookup.exchange().query().program().locking();
    return new LookupJoin(
        fullJoin,
        keepsOrder
            ? new HashJoin(batchSide, lookupSide, null, true)
            : new HashJoin(lookupSide, batchSide, null, false),
        batch,
        Expressions.getJoinKeys(lookup.equalities(), 0),
        keySlot,
        alwaysSeeks ? Long.MAX_VALUE : (long) step.maxKeyCount());
  }
}
