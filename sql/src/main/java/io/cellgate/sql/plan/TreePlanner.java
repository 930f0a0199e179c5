package io.cellgate.sql.plan;

import static java.util.Objects.requireNonNull;

import io.cellgate.sql.ast.TableSource;
import io.cellgate.sql.catalog.TableGuard;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.operator.BufferedRows;
import io.cellgate.sql.operator.Distinct;
import io.cellgate.sql.operator.Filter;
import io.cellgate.sql.operator.IntersectOrExcept;
import io.cellgate.sql.operator.Limit;
import io.cellgate.sql.operator.PlanNode;
import io.cellgate.sql.operator.Project;
import io.cellgate.sql.operator.RecursiveUnion;
import io.cellgate.sql.operator.Subquery;
import io.cellgate.sql.operator.SubqueryGuard;
import io.cellgate.sql.operator.SubqueryPrefetch;
import io.cellgate.sql.operator.UnionAll;
import io.cellgate.sql.program.GuardProgram;
import io.cellgate.sql.program.SortKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Turns bound queries into a tree of operators. */
final class TreePlanner {
  private static final double WORK_TABLE_ROW_COUNT = 10;
  private static final double RECURSIVE_ROW_COUNT = 100;
  private static final double BATCH_ROW_COUNT = 1000;

  final SlotTable slots;
  final StatementBinder binder;
  final RowEstimates estimates;
  private final BitSet joinedSubquerySlots = new BitSet();
  private boolean isRepeated;
  private boolean repeatsBlocks;
  private boolean readsSnapshot;
  private boolean locks;

  TreePlanner(SlotTable slots, StatementBinder binder) {
    this.slots = slots;
    this.binder = binder;
    estimates = new RowEstimates(slots, binder);
  }

  Operation.Tree createTree(QueryBlock block, List<BoundExpression> outputs) {
    PlanNode root = planValues(block, outputs).node();
    List<Subquery> subqueries = new ArrayList<>();
    // An enclosing subquery is bound after those inside it, and can turn them into joins.
    for (BoundSubquery subquery : List.copyOf(slots.getSubqueries()).reversed()) {
      if (!joinedSubquerySlots.get(subquery.slot())) {
        subqueries.addFirst(planSubquery(subquery));
      }
    }
    List<TableGuard> guards = binder.getGuards();
    return new Operation.Tree(
        root,
        outputs,
        subqueries,
        slots.getSlotCount(),
        binder.getExpansion().getBytes(),
        guards.isEmpty() ? null : new GuardProgram(guards).encode(),
        block.limit != null,
        readsSnapshot,
        locks);
  }

  /** Returns whether the operators that are now planned can run more than once. */
  boolean isRepeated() {
    return isRepeated;
  }

  <T> T planRepeated(boolean repeats, Supplier<T> planOperators) {
    boolean wasRepeated = isRepeated;
    isRepeated |= repeats;
    T operators = planOperators.get();
    isRepeated = wasRepeated;
    return operators;
  }

  /**
   * Returns whether the query that is now planned is part of a correlated subquery or a recursive
   * step.
   */
  boolean repeatsBlocks() {
    return repeatsBlocks;
  }

  private <T> T planRepeatedBlocks(boolean repeats, Supplier<T> planOperators) {
    boolean repeatedBlocks = repeatsBlocks;
    repeatsBlocks |= repeats;
    T operators = planRepeated(repeats, planOperators);
    repeatsBlocks = repeatedBlocks;
    return operators;
  }

  void recordQuery(Operation.Query query) {
    readsSnapshot |= query.program().readsSnapshot();
    locks |= query.program().locking();
  }

  /** Notes that a join replaces {@code subquery}, which nothing else reads. */
  void recordJoinedSubquery(BoundSubquery subquery) {
    joinedSubquerySlots.set(subquery.slot());
  }

  /** Returns rows of {@code query} that have {@code values} in {@code targetSlots}. */
  PlannedRows planInto(BoundQuery query, List<BoundExpression> values, int[] targetSlots) {
    PlannedRows rows = planValues(query, values);
    return new PlannedRows(
        new Project(rows.node(), values, targetSlots), SlotSets.of(targetSlots), rows.rowCount());
  }

  /** Returns {@code rows}, with the correlated subqueries of {@code expressions} run in batches. */
  PlannedRows prefetchSubqueries(
      PlannedRows rows, List<BoundExpression> expressions, BitSet requiredSlots) {
    Map<Integer, List<SubqueryGuard>> guards = SubqueryGuards.findGuards(expressions, slots);
    List<SubqueryPrefetch.Target> targets =
        expressions.stream()
            .flatMap(expression -> slots.findSubqueries(expression).stream())
            .filter(
                subquery -> isBatchable(subquery) && subquery.outerSlots().intersects(rows.slots()))
            .map(BoundSubquery::slot)
            .distinct()
            .map(slot -> new SubqueryPrefetch.Target(slot, guards.getOrDefault(slot, List.of())))
            .toList();
    int[] liveSlots =
        rows.findLiveSlots(SlotSets.unite(requiredSlots, slots.findSlots(expressions)));
    return targets.isEmpty()
        ? rows
        : rows.withNode(new SubqueryPrefetch(rows.node(), liveSlots, targets));
  }

  /** Applies the conjuncts without subqueries first, and then the others one at a time. */
  PlannedRows addFilters(
      PlannedRows input,
      List<BoundExpression> conjuncts,
      BitSet requiredSlots,
      boolean canReadAhead) {
    Map<Boolean, List<BoundExpression>> byPlainness =
        conjuncts.stream()
            .collect(
                Collectors.partitioningBy(conjunct -> slots.findSubqueries(conjunct).isEmpty()));
    List<BoundExpression> plain = requireNonNull(byPlainness.get(true));
    List<BoundExpression> remaining = new ArrayList<>(requireNonNull(byPlainness.get(false)));
    PlannedRows rows = plain.isEmpty() ? input : input.withNode(new Filter(input.node(), plain));
    while (!remaining.isEmpty()) {
      List<BoundExpression> next = List.of(remaining.removeFirst());
      if (canReadAhead) {
        rows =
            prefetchSubqueries(
                rows, next, SlotSets.unite(requiredSlots, slots.findSlots(remaining)));
      }
      rows = rows.withNode(new Filter(rows.node(), next));
    }
    return rows;
  }

  static List<SortKey> toKeys(List<BoundExpression> expressions) {
    return expressions.stream().map(expression -> new SortKey(expression, false)).toList();
  }

  /** Returns rows of {@code query} on which {@code values} can be evaluated. */
  PlannedRows planValues(BoundQuery query, List<BoundExpression> values) {
    return switch (query) {
      case QueryBlock block ->
          new BlockPlanner(block, values, new BitSet(), null, this).planBlock();
      case BoundQuery.SetOperation operation -> planSetOperation(operation);
      case BoundQuery.Recursive recursive -> planRecursion(recursive);
      case BoundQuery.TableFunction function ->
          new PlannedRows(
              function.node(), slots.findSlots(function.outputs()), WORK_TABLE_ROW_COUNT);
      case BoundQuery.WorkTable table -> {
        int[] outputSlots = Expressions.getSlots(table.outputs());
        yield new PlannedRows(
            new BufferedRows(table.storeSlot(), outputSlots),
            SlotSets.of(outputSlots),
            WORK_TABLE_ROW_COUNT);
      }
    };
  }

  private PlannedRows planSetOperation(BoundQuery.SetOperation operation) {
    int[] outputSlots = Expressions.getSlots(operation.outputs());
    List<SortKey> keys = toKeys(operation.outputs());
    List<PlanNode> inputs = new ArrayList<>();
    double rowCount = 0;
    for (BoundQuery operand : operation.operands()) {
      checkTimeZone(operand, operation);
      PlannedRows rows =
          planInto(operand, operation.operandOutputs().get(inputs.size()), outputSlots);
      inputs.add(rows.node());
      rowCount += rows.rowCount();
    }
    PlanNode node;
    if (operation.operator() == TableSource.SetOperator.UNION) {
      node =
          operation.all()
              ? new UnionAll(inputs)
              : new Distinct(new UnionAll(inputs), keys, outputSlots);
    } else {
      boolean intersects = operation.operator() == TableSource.SetOperator.INTERSECT;
      node =
          new IntersectOrExcept(
              inputs.getFirst(), inputs.getLast(), intersects, operation.all(), keys, outputSlots);
    }
    return new PlannedRows(node, SlotSets.of(outputSlots), rowCount);
  }

  private PlannedRows planRecursion(BoundQuery.Recursive recursive) {
    int[] outputSlots = Expressions.getSlots(recursive.outputs());
    BoundQuery anchor = recursive.anchor();
    recursive.steps().forEach(step -> checkTimeZone(step, recursive));
    List<PlanNode> steps =
        planRepeatedBlocks(
            true,
            () ->
                recursive.steps().stream()
                    .map(step -> planInto(step, step.outputs(), outputSlots).node())
                    .toList());
    PlanNode node =
        new RecursiveUnion(
            planInto(anchor, QueryBinder.convertOutputs(anchor, recursive.columns()), outputSlots)
                .node(),
            steps.size() == 1 ? steps.getFirst() : new UnionAll(steps),
            recursive.workTable().storeSlot(),
            outputSlots,
            recursive.columns(),
            recursive.all() ? List.of() : toKeys(recursive.outputs()),
            recursive.maxDepth());
    BoundExpression limit = recursive.limit();
    return new PlannedRows(
        limit == null ? node : new Limit(node, limit, recursive.offset()),
        SlotSets.of(outputSlots),
        RECURSIVE_ROW_COUNT);
  }

  private void checkTimeZone(BoundQuery operand, BoundQuery union) {
    for (int index = 0; index < union.columns().size(); index++) {
      binder
          .getOptions()
          .timeZone()
          .checkImplicitConversion(
              operand.columns().get(index).type(), union.columns().get(index).type());
    }
  }

  private Subquery planSubquery(BoundSubquery subquery) {
    List<BoundExpression> values =
        subquery.query().outputs().subList(0, subquery.outputSlots().length);
    List<Call> equalities = subquery.findMembershipEqualities(slots);
    return planRepeatedBlocks(
        subquery.isCorrelated(),
        () ->
            new Subquery(
                subquery.slot(),
                subquery.kind(),
                planInto(subquery.query(), values, subquery.outputSlots()).node(),
                subquery.value(),
                subquery.outputSlots(),
                SlotSets.toArray(subquery.outerSlots()),
                isBatchable(subquery) ? planBatch(subquery, values) : null,
                !equalities.isEmpty()
                    ? new Subquery.Membership(
                        Expressions.getJoinKeys(equalities, 0),
                        Expressions.getJoinKeys(equalities, 1))
                    : null,
                subquery.findInequality(slots),
                subquery.isCorrelated()));
  }

  private Subquery.BatchPlan planBatch(BoundSubquery subquery, List<BoundExpression> values) {
    int indexSlot = slots.allocateSlot();
    var bindings =
        new BufferedRows(
            slots.allocateSlot(),
            SlotSets.append(SlotSets.toArray(subquery.outerSlots()), indexSlot));
    BitSet requiredSlots =
        SlotSets.unite(slots.findSlots(subquery.value()), SlotSets.of(indexSlot));
    PlannedRows start = new PlannedRows(bindings, SlotSets.of(bindings.slots()), BATCH_ROW_COUNT);
    PlannedRows rows =
        new BlockPlanner(
                (QueryBlock) subquery.query(),
                values,
                requiredSlots,
                new BlockPlanner.Bindings(start, indexSlot),
                this)
            .planBlock();
    return new Subquery.BatchPlan(
        bindings, new Project(rows.node(), values, subquery.outputSlots()));
  }

  private static boolean isBatchable(BoundSubquery subquery) {
    return subquery.isCorrelated()
        && subquery.query() instanceof QueryBlock block
        && block.isBatchable();
  }
}
