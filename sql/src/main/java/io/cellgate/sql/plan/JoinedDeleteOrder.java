package io.cellgate.sql.plan;

import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.catalog.ForeignKeyGraph;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.schema.ForeignKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Orders the targets of a DELETE with a join. MySQL deletes from the first table of its join order
 * while it still joins, and from the others afterwards, in the order of FROM. The router selects
 * all rows first, so it needs a first table whose foreign key actions cannot change that selection.
 */
final class JoinedDeleteOrder {
  private final JoinGroup group;
  private final SlotTable slots;
  private final List<BoundTable> targets;
  private final ForeignKeyGraph foreignKeys;
  private final List<BoundExpression> joinConditions = new ArrayList<>();
  private final BitSet conditionSlots = new BitSet();
  private boolean hasCorrelatedSubquery;

  JoinedDeleteOrder(
      SourceValues values,
      @Nullable Expression where,
      List<BoundTable> targets,
      ForeignKeyGraph foreignKeys) {
    this.targets = targets;
    this.foreignKeys = foreignKeys;
    group = values.getGroup();
    slots = values.getSlots();
    collectJoinConditions(group);
    joinConditions.forEach(condition -> conditionSlots.or(slots.findSlots(condition)));
    if (where != null) {
      values.visitValue(
          where,
          "where clause",
          (node, nodeSlots) -> {
            conditionSlots.or(nodeSlots);
            hasCorrelatedSubquery |= node instanceof Expression.Subquery && !nodeSlots.isEmpty();
          });
    }
  }

  /** Throws error 1235 if the actions can change the selection under every join order. */
  List<BoundTable> orderTargets() {
    List<BoundTable> ordered = new ArrayList<>(targets);
    ordered.sort(Comparator.comparingInt(BoundTable::firstSlot));
    // MySQL defers every deletion if a target is joined to itself.
    if (targets.stream().anyMatch(this::isSelfJoined)) {
      return ordered;
    }
    for (BoundTable target : targets) {
      if (group.members.contains(new JoinGroup.Stored(target)) && keepsSelection(target)) {
        ordered.remove(target);
        ordered.addFirst(target);
        return ordered;
      }
    }
    if (group.members.stream().anyMatch(this::isIndependentSource)) {
      return ordered;
    }
    throw DeleteActions.createRefusal("join reads rows");
  }

  private void collectJoinConditions(JoinGroup joined) {
    joinConditions.addAll(joined.filters);
    for (JoinGroup.Member member : joined.members) {
      if (member instanceof JoinGroup.Outer(JoinGroup nested)) {
        collectJoinConditions(nested);
      }
    }
  }

  private boolean isSelfJoined(BoundTable target) {
    return listStoredTables().stream()
        .anyMatch(table ->
            !table.equals(target) && table.getDefinition().id() == target.getDefinition().id());
  }

  /** Returns whether {@code member} is no target, and can be the first of a join order. */
  private boolean isIndependentSource(JoinGroup.Member member) {
    return switch (member) {
      case JoinGroup.Stored(BoundTable table) -> !targets.contains(table);
      case JoinGroup.Derived derived -> derived.query().outerSlots().isEmpty();
      case JoinGroup.Inline _, JoinGroup.Outer _ -> false;
    };
  }

  /** Returns whether deleting each row of {@code first} as it is joined has the router's result. */
  private boolean keepsSelection(BoundTable first) {
    ForeignKeyGraph.DeleteEffects effects = foreignKeys.findDeleteEffects(first.getDefinition());
    if (hasCorrelatedSubquery
        && slots.getSubqueryTables().stream()
            .anyMatch(table -> effects.canChange(table.tableId()))) {
      return false;
    }
    List<BoundTable> changedTables =
        listStoredTables().stream()
            .filter(table ->
                (!table.equals(first) && effects.canDelete(table.getDefinition().id()))
                    || assignsConditionColumn(effects, table))
            .toList();
    // A row's actions then reach only rows that are joined to it, after it has been selected.
    return changedTables.isEmpty()
        || (!effects.canChange(first.getDefinition().id())
            && findJoinedDescendants(first, effects, false).containsAll(changedTables)
            && findJoinedDescendants(first, effects, true).containsAll(targets));
  }

  private boolean assignsConditionColumn(ForeignKeyGraph.DeleteEffects effects, BoundTable table) {
    return table.getColumns().stream()
        .anyMatch(column ->
            conditionSlots.get(column.getSlot())
                && effects.canAssign(table.getDefinition().id(), column.column()));
  }

  /**
   * Returns {@code first}, and the tables that are joined to it by the only foreign keys through
   * which {@code effects} reach them.
   */
  private List<BoundTable> findJoinedDescendants(
      BoundTable first, ForeignKeyGraph.DeleteEffects effects, boolean requiresCascade) {
    List<BoundTable> descendants = new ArrayList<>(List.of(first));
    for (int index = 0; index < descendants.size(); index++) {
      for (BoundTable child : listStoredTables()) {
        List<ForeignKey> keys =
            foreignKeys.getEdgesToParents(child.getDefinition()).stream()
                .filter(effects::follows)
                .map(edge -> edge.link().key())
                .toList();
        if (keys.size() == 1
            && !descendants.contains(child)
            && (!requiresCascade || effects.canDelete(child.getDefinition().id()))
            && isJoinedBy(keys.getFirst(), child, descendants.get(index))) {
          descendants.add(child);
        }
      }
    }
    return descendants;
  }

  private boolean isJoinedBy(ForeignKey key, BoundTable child, BoundTable parent) {
    return key.refersTo(parent.getDefinition())
        && IntStream.range(0, key.columns().size())
            .allMatch(part ->
                areEquated(
                    getColumn(child, key.columns().get(part)),
                    getColumn(parent, key.parentColumns().get(part))));
  }

  private boolean areEquated(BoundColumn first, BoundColumn second) {
    return joinConditions.stream()
        .filter(Expressions::isHashableEquality)
        .anyMatch(equality ->
            equality.getOperands().stream()
                .flatMap(operand -> Stream.ofNullable(slots.findColumn(operand)))
                .toList()
                .containsAll(List.of(first, second)));
  }

  private static BoundColumn getColumn(BoundTable table, String name) {
    return new BoundColumn(table, table.getDefinition().findColumn(name));
  }

  private List<BoundTable> listStoredTables() {
    return group.getTables().stream().filter(BoundTable::isStored).toList();
  }
}
