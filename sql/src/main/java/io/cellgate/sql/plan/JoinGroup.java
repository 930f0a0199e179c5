package io.cellgate.sql.plan;

import io.cellgate.sql.ast.TableSource;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.ColumnSlot;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * FROM and WHERE: the product of some tables, extended by outer joins, and then filtered. The right
 * side of a LEFT JOIN is a nested group, whose filters include its ON condition.
 */
final class JoinGroup {
  final List<Member> members = new ArrayList<>();
  final List<BoundExpression> filters = new ArrayList<>();

  sealed interface Member {}

  record Stored(BoundTable table) implements Member {}

  record Inline(BoundTable table, TableSource.Inline source) implements Member {}

  /** {@code values} compute the table's columns from the rows of {@code query}. */
  record Derived(BoundTable table, BoundQuery query, List<BoundExpression> values)
      implements Member {}

  /** Contributes its matching rows, or else one row of NULLs. */
  record Outer(JoinGroup group) implements Member {}

  /** A table at any depth, with the filters of the innermost group that has it. */
  record JoinedTable(BoundTable table, List<BoundExpression> conditions, boolean isOuter) {}

  void addFilter(BoundExpression condition) {
    filters.addAll(Disjunctions.extractConjuncts(condition));
  }

  void addAll(JoinGroup other) {
    members.addAll(other.members);
    filters.addAll(other.filters);
  }

  /** Returns the tables, including those of nested groups. */
  List<BoundTable> getTables() {
    return members.stream().flatMap(JoinGroup::getTables).toList();
  }

  List<JoinedTable> getJoinedTables() {
    return getJoinedTables(false).toList();
  }

  private Stream<JoinedTable> getJoinedTables(boolean isOuter) {
    return members.stream()
        .flatMap(member ->
            member instanceof Outer(JoinGroup nested)
                ? nested.getJoinedTables(true)
                : getTables(member).map(table -> new JoinedTable(table, filters, isOuter)));
  }

  BitSet getSlots() {
    BitSet slots = new BitSet();
    getTables().forEach(table -> slots.set(table.firstSlot(), table.getEndSlot()));
    return slots;
  }

  /**
   * Returns whether the only member is a derived table with ORDER BY, which MySQL applies to the
   * enclosing query.
   */
  boolean hasOrderedRows() {
    return members.size() == 1
        && members.getFirst() instanceof Derived derived
        && derived.query instanceof QueryBlock block
        && (!block.sortKeys.isEmpty() || block.group.hasOrderedRows());
  }

  /** Returns the slots that this group reads and does not set. */
  BitSet findOuterSlots(SlotTable slots) {
    return SlotSets.subtract(findReadSlots(slots), getSlots());
  }

  /** Returns the slots that the filters and members read. */
  BitSet findReadSlots(SlotTable slots) {
    BitSet read = slots.findSlots(filters);
    for (Member member : members) {
      if (member instanceof Derived derived) {
        read.or(derived.query.outerSlots());
      } else if (member instanceof Outer outer) {
        read.or(outer.group.findOuterSlots(slots));
      }
    }
    return read;
  }

  /**
   * An outer join whose rows of NULLs the filters reject is an inner one, which can be reordered.
   */
  void simplifyOuterJoins() {
    // The conditions of a simplified join become filters, which can simplify earlier joins.
    for (int index = members.size() - 1; index >= 0; index--) {
      if (members.get(index) instanceof Outer(JoinGroup group)) {
        BitSet slots = group.getSlots();
        if (filters.stream().anyMatch(filter -> rejectsNulls(filter, slots))) {
          members.remove(index);
          members.addAll(index, group.members);
          filters.addAll(group.filters);
          index += group.members.size();
        } else {
          group.simplifyOuterJoins();
        }
      }
    }
  }

  /** {@code isOuterJoined} is whether this group is the right side of a LEFT JOIN. */
  void convertLookups(TimeLookups timeLookups, boolean isOuterJoined, boolean hasUsualPlan) {
    for (Member member : members) {
      getTables(member)
          .forEach(table -> timeLookups.convertConjuncts(filters, table, isOuterJoined));
      if (member instanceof Stored(BoundTable table)) {
        IntegerLookups.convertConjuncts(filters, table, hasUsualPlan);
      } else if (member instanceof Outer(JoinGroup nested)) {
        nested.convertLookups(timeLookups, true, false);
      }
    }
  }

  private static Stream<BoundTable> getTables(Member member) {
    return switch (member) {
      case Stored stored -> Stream.of(stored.table);
      case Inline inline -> Stream.of(inline.table);
      case Derived derived -> Stream.of(derived.table);
      case Outer outer -> outer.group.getTables().stream();
    };
  }

  private static boolean rejectsNulls(BoundExpression filter, BitSet slots) {
    if (!(filter instanceof Call call)) {
      return false;
    }
    List<BoundExpression> operands =
        switch (call.operator()) {
          case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> call.operands();
          case IN, LIKE -> call.operands().subList(0, 1);
          default -> List.of();
        };
    return operands.stream()
        .anyMatch(operand -> operand instanceof ColumnSlot column && slots.get(column.slot()));
  }
}
