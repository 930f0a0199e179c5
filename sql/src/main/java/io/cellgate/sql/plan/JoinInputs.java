package io.cellgate.sql.plan;

import io.cellgate.sql.ast.TableSource;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.operator.ConstantRows;
import io.cellgate.sql.operator.Distinct;
import io.cellgate.sql.operator.RowNumbers;
import io.cellgate.sql.operator.SharedRows;
import io.cellgate.sql.program.SortKey;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * Divides a {@link JoinGroup} into the inputs of the router's joins, and the conditions between
 * them.
 */
final class JoinInputs {
  final List<JoinInput> inputs = new ArrayList<>();
  final List<BoundExpression> conjuncts;

  /** The slots of all inputs, and of the rows to which they are joined. */
  final BitSet varyingSlots;

  /**
   * Restores the order of a derived table after its joins with subqueries. Empty if none is needed.
   */
  final List<SortKey> restoredOrder;

  private final TreePlanner tree;
  private final SlotTable slots;

  JoinInputs(JoinGroup group, BitSet startSlots, BitSet requiredSlots, TreePlanner tree) {
    this.tree = tree;
    slots = tree.slots;
    conjuncts = new ArrayList<>(group.filters);
    varyingSlots = SlotSets.unite(group.getSlots(), startSlots);
    List<JoinGroup.Member> others = new ArrayList<>();
    List<ShardJoin> joins = ShardJoin.partitionMembers(group, varyingSlots, slots, true, others);
    joins.forEach(this::addShardJoin);
    BitSet readSlots = SlotSets.unite(requiredSlots, group.findReadSlots(slots));
    others.forEach(member -> addMember(member, readSlots));
    // The sort by restoredOrder would lock every row before a LIMIT can stop the scan.
    boolean allowsSemiJoins = !(group.hasOrderedRows() && slots.hasLocking());
    for (BoundExpression conjunct : List.copyOf(conjuncts)) {
      if (allowsSemiJoins
          && inputs.size() < Long.SIZE - 1
          && slots.findSlots(conjunct).intersects(group.getSlots())) {
        addSemiJoin(conjunct);
      }
    }
    restoredOrder =
        inputs.size() > 1 && group.hasOrderedRows() ? List.of(numberFirstInput()) : List.of();
  }

  private void addShardJoin(ShardJoin join) {
    BitSet joinSlots = join.getSlots();
    Predicate<BoundExpression> isLocal =
        conjunct -> ShardJoin.isEvaluable(conjunct, joinSlots, varyingSlots, slots);
    conjuncts.stream().filter(isLocal).forEach(join.filters()::add);
    conjuncts.removeIf(isLocal);
    for (BoundExpression conjunct : conjuncts) {
      BoundExpression implied =
          Disjunctions.findImpliedCondition(
              conjunct, isLocal.and(term -> slots.findSubqueries(term).isEmpty()));
      if (implied != null) {
        join.filters().add(implied);
      }
    }
    inputs.add(
        new JoinInput(
            new JoinInput.OnShards(join),
            joinSlots,
            SlotSets.subtract(slots.findSlots(join.getConditions()), joinSlots),
            tree.estimates.estimateRows(join),
            tree.estimates.estimateScanCost(join)));
  }

  private void addMember(JoinGroup.Member member, BitSet readSlots) {
    switch (member) {
      case JoinGroup.Outer(JoinGroup group) ->
          inputs.add(
              new JoinInput(
                  new JoinInput.OuterJoined(group),
                  group.getSlots(),
                  group.findOuterSlots(slots),
                  1,
                  0));
      case JoinGroup.Inline(BoundTable table, TableSource.Inline source) -> {
        var node =
            new ConstantRows(SlotSets.toArray(table.getSlots()), InlineTables.toValues(source));
        addRouterInput(
            new PlannedRows(node, table.getSlots(), source.rows().size()),
            table.getSlots(),
            new BitSet());
      }
      case JoinGroup.Derived derived -> addDerived(derived, readSlots);
      case JoinGroup.Stored _ ->
          throw new IllegalArgumentException("a stored table is in a shard join");
    }
  }

  private void addDerived(JoinGroup.Derived derived, BitSet readSlots) {
    BoundTable table = derived.table();
    List<BoundQuery> references = slots.getReferences(derived.query());
    BitSet outerSlots = derived.query().outerSlots();
    // Each evaluation could break ties, or round sums, in another way.
    boolean isShared =
        (references.size() > 1 || (tree.repeatsBlocks() && outerSlots.isEmpty()))
            && !isSelection(derived.query());
    if (references.size() == 1 || !isShared) {
      conjuncts.forEach(conjunct -> ConditionPushdown.pushCondition(conjunct, derived));
    }
    // A subquery takes its locks even if nothing reads its column.
    int[] targetSlots =
        table.getSlots().stream()
            .filter(slot ->
                isShared
                    || readSlots.get(slot)
                    || (slots.hasLocking()
                        && !slots
                            .findSubqueries(derived.values().get(slot - table.firstSlot()))
                            .isEmpty()))
            .toArray();
    List<BoundExpression> values =
        Arrays.stream(targetSlots)
            .mapToObj(slot -> derived.values().get(slot - table.firstSlot()))
            .toList();
    PlannedRows rows =
        tree.planRepeated(
            outerSlots.intersects(varyingSlots),
            () -> tree.planInto(derived.query(), values, targetSlots));
    if (isShared) {
      rows =
          rows.withNode(
              new SharedRows(
                  rows.node(), references.getFirst(), targetSlots, SlotSets.toArray(outerSlots)));
    }
    addRouterInput(rows, table.getSlots(), outerSlots);
  }

  /**
   * Returns whether {@code query} only filters, joins and concatenates tables, so that any plan
   * gives the same rows.
   */
  private static boolean isSelection(BoundQuery query) {
    return switch (query) {
      case QueryBlock block -> block.isMergeableInMySql() && joinsSelections(block.group);
      case BoundQuery.SetOperation operation ->
          operation.operator() == TableSource.SetOperator.UNION
              && operation.all()
              && operation.operands().stream().allMatch(JoinInputs::isSelection);
      case BoundQuery.Recursive _ -> false;
      case BoundQuery.WorkTable _, BoundQuery.TableFunction _ -> true;
    };
  }

  private static boolean joinsSelections(JoinGroup group) {
    return group.members.stream()
        .allMatch(member ->
            switch (member) {
              case JoinGroup.Derived derived -> isSelection(derived.query());
              case JoinGroup.Outer outer -> joinsSelections(outer.group());
              case JoinGroup.Stored _, JoinGroup.Inline _ -> true;
            });
  }

  /** Numbers the rows of the first input, and returns the sort key that restores their order. */
  private SortKey numberFirstInput() {
    int slot = slots.allocateSlot();
    JoinInput input = inputs.getFirst();
    inputs.set(
        0,
        new JoinInput(
            new JoinInput.InRouter(
                new RowNumbers(((JoinInput.InRouter) input.source()).node(), slot)),
            SlotSets.unite(input.slots(), SlotSets.of(slot)),
            input.outerSlots(),
            input.rowCount(),
            input.cost()));
    varyingSlots.set(slot);
    return new SortKey(new ColumnSlot(slot, SqlType.BIGINT), false);
  }

  /**
   * Turns an uncorrelated IN into a join with the subquery's distinct rows, which can then come
   * first.
   */
  private void addSemiJoin(BoundExpression conjunct) {
    List<BoundSubquery> subqueries =
        conjunct instanceof ColumnSlot ? slots.findSubqueries(conjunct) : List.of();
    List<Call> equalities =
        subqueries.isEmpty() ? List.of() : subqueries.getFirst().findMembershipEqualities(slots);
    if (equalities.isEmpty()) {
      return;
    }
    BoundSubquery subquery = subqueries.getFirst();
    BoundQuery query = subquery.query();
    // Distinct rounds a quotient to its scale, and a comparison does not.
    if (query.outputs().stream()
        .anyMatch(output ->
            output.type().kind() == TypeKind.DECIMAL && slots.findColumn(output) == null)) {
      return;
    }
    PlannedRows rows = tree.planInto(query, query.outputs(), subquery.outputSlots());
    List<SortKey> keys = TreePlanner.toKeys(Expressions.getJoinKeys(equalities, 1).expressions());
    addRouterInput(
        rows.withNode(new Distinct(rows.node(), keys, subquery.outputSlots())),
        rows.slots(),
        new BitSet());
    varyingSlots.or(rows.slots());
    conjuncts.remove(conjunct);
    tree.recordJoinedSubquery(subquery);
    conjuncts.addAll(equalities);
  }

  private void addRouterInput(PlannedRows rows, BitSet inputSlots, BitSet outerSlots) {
    inputs.add(
        new JoinInput(
            new JoinInput.InRouter(rows.node()),
            inputSlots,
            outerSlots,
            rows.rowCount(),
            rows.rowCount()));
  }
}
