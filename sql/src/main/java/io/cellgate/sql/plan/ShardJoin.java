package io.cellgate.sql.plan;

import io.cellgate.sql.expression.BoundExpression;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tables whose matching rows are on one shard, because the join equates their shard keys.
 *
 * @param joinConditions for each table, the conjuncts of its LEFT JOIN; none for an inner join
 * @param filters conjuncts that read no other table of the enclosing join
 */
record ShardJoin(
    List<BoundTable> tables,
    List<List<BoundExpression>> joinConditions,
    List<BoundExpression> filters) {
  /** A node's join has a bit for each table in an int. */
  private static final int MAX_TABLE_COUNT = 16;

  private ShardJoin() {
    this(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
  }

  /**
   * Returns all of {@code group} as one join, or null if it is not one.
   *
   * @param allowsInline whether constant tables count, which the router joins as a shard would
   */
  static @Nullable ShardJoin findWholeJoin(JoinGroup group, SlotTable slots, boolean allowsInline) {
    BitSet groupSlots = group.getSlots();
    if (!group.filters.stream()
        .allMatch(filter -> isEvaluable(filter, groupSlots, groupSlots, slots))) {
      return null;
    }
    ShardJoin join = allowsInline ? findInlineJoin(group) : null;
    if (join == null) {
      List<JoinGroup.Member> others = new ArrayList<>();
      List<ShardJoin> joins = partitionMembers(group, groupSlots, slots, false, others);
      if (joins.size() != 1 || !others.isEmpty()) {
        return null;
      }
      join = joins.getFirst();
    }
    join.filters.addAll(group.filters);
    return join;
  }

  /**
   * Returns joins, without filters, of the stored tables of {@code group}. The other members go to
   * {@code others}.
   *
   * @param varyingSlots those that change while the group's rows are computed
   * @param requiresIndexes whether a join must be able to start at any of its inner tables
   */
  static List<ShardJoin> partitionMembers(
      JoinGroup group,
      BitSet varyingSlots,
      SlotTable slots,
      boolean requiresIndexes,
      List<JoinGroup.Member> others) {
    List<BoundTable> unassigned = new ArrayList<>();
    for (JoinGroup.Member member : group.members) {
      if (member instanceof JoinGroup.Stored stored) {
        unassigned.add(stored.table());
      }
    }
    List<List<BoundTable>> edges = findShardKeyEdges(group.filters, slots);
    if (requiresIndexes) {
      edges.removeIf(edge -> !edge.stream().allMatch(ShardJoin::canSeekShardKey));
    }
    List<ShardJoin> joins = new ArrayList<>();
    while (!unassigned.isEmpty()) {
      joins.add(takeConnectedTables(unassigned, edges));
    }
    for (JoinGroup.Member member : group.members) {
      boolean isJoined =
          member instanceof JoinGroup.Stored
              || (member instanceof JoinGroup.Outer outer
                  && joins.stream()
                      .anyMatch(join ->
                          join.addOuterTable(outer.group(), varyingSlots, slots, requiresIndexes)));
      if (!isJoined) {
        others.add(member);
      }
    }
    return joins;
  }

  /** Returns whether a node that has {@code ownSlots} can evaluate {@code expression}. */
  static boolean isEvaluable(
      BoundExpression expression, BitSet ownSlots, BitSet varyingSlots, SlotTable slots) {
    return !slots.findSlots(expression).intersects(SlotSets.subtract(varyingSlots, ownSlots))
        && slots.findSubqueries(expression).stream()
            .noneMatch(subquery -> subquery.outerSlots().intersects(varyingSlots));
  }

  BitSet getSlots() {
    return SlotSets.unite(tables.stream().map(BoundTable::getSlots).toArray(BitSet[]::new));
  }

  List<BoundExpression> getConditions() {
    return Stream.concat(filters.stream(), joinConditions.stream().flatMap(List::stream)).toList();
  }

  /** Returns the columns of these tables that are in {@code slots}. */
  List<BoundExpression> findColumns(BitSet slots) {
    return tables.stream()
        .flatMap(table -> table.getColumns().stream())
        .filter(column -> slots.get(column.getSlot()))
        .map(BoundColumn::toExpression)
        .toList();
  }

  private static @Nullable ShardJoin findInlineJoin(JoinGroup group) {
    ShardJoin join = new ShardJoin();
    for (JoinGroup.Member member : group.members) {
      if (member instanceof JoinGroup.Inline inline) {
        join.addTable(inline.table(), List.of());
      } else if (member instanceof JoinGroup.Outer(JoinGroup nested)
          && nested.members.size() == 1
          && nested.members.getFirst() instanceof JoinGroup.Inline inline) {
        join.addTable(inline.table().toOuter(), nested.filters);
      } else {
        return null;
      }
    }
    return join.tables.size() <= MAX_TABLE_COUNT ? join : null;
  }

  private static ShardJoin takeConnectedTables(
      List<BoundTable> unassigned, List<List<BoundTable>> edges) {
    List<BoundTable> connected = new ArrayList<>(List.of(unassigned.removeFirst()));
    for (int index = 0; index < connected.size(); index++) {
      for (List<BoundTable> edge : edges) {
        int side = edge.indexOf(connected.get(index));
        if (side >= 0
            && connected.size() < MAX_TABLE_COUNT
            && unassigned.remove(edge.get(1 - side))) {
          connected.add(edge.get(1 - side));
        }
      }
    }
    ShardJoin join = new ShardJoin();
    connected.sort(Comparator.comparingInt(BoundTable::firstSlot));
    connected.forEach(table -> join.addTable(table, List.of()));
    return join;
  }

  private boolean addOuterTable(
      JoinGroup group, BitSet varyingSlots, SlotTable slots, boolean requiresIndex) {
    if (group.members.size() != 1
        || !(group.members.getFirst() instanceof JoinGroup.Stored(BoundTable table))
        || tables.size() == MAX_TABLE_COUNT
        || (requiresIndex && !canSeekShardKey(table))) {
      return false;
    }
    BitSet ownSlots = SlotSets.unite(getSlots(), table.getSlots());
    // ON restricts only the right side, so it cannot link two other tables.
    boolean isColocated =
        findShardKeyEdges(group.filters, slots).stream()
                .anyMatch(edge ->
                    edge.contains(table)
                        && edge.stream().allMatch(end -> ownSlots.get(end.firstSlot())))
            && group.filters.stream()
                .allMatch(filter -> isEvaluable(filter, ownSlots, varyingSlots, slots));
    if (isColocated) {
      addTable(table.toOuter(), group.filters);
    }
    return isColocated;
  }

  private void addTable(BoundTable table, List<BoundExpression> conditions) {
    tables.add(table);
    joinConditions.add(conditions);
  }

  /** Returns the two tables of each conjunct that equates their shard keys. */
  private static List<List<BoundTable>> findShardKeyEdges(
      List<BoundExpression> conjuncts, SlotTable slots) {
    List<List<BoundTable>> edges = new ArrayList<>();
    for (BoundExpression conjunct : conjuncts) {
      List<BoundTable> ends =
          conjunct.getOperands().stream()
              .flatMap(operand -> Stream.ofNullable(slots.findColumn(operand)))
              .filter(BoundColumn::isShardKey)
              .map(BoundColumn::table)
              .toList();
      if (Expressions.isHashableEquality(conjunct)
          && ends.size() == 2
          && ends.getFirst().firstSlot() != ends.getLast().firstSlot()) {
        edges.add(ends);
      }
    }
    return edges;
  }

  private static boolean canSeekShardKey(BoundTable table) {
    return new BoundColumn(table, table.getDefinition().shardKeyColumn()).findLeadingIndex()
        != null;
  }
}
