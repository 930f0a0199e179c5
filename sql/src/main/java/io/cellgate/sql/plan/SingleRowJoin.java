package io.cellgate.sql.plan;

import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.expression.Operator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** Recognizes a join of which MySQL reads every table in advance, by a constant unique key. */
final class SingleRowJoin {
  /** The columns that a chain of equalities in the filters connects to a constant. */
  private final BitSet fixedSlots = new BitSet();

  /** The columns of the tables that have a constant unique key. */
  private final BitSet constantSlots = new BitSet();

  /** The tables without a constant unique key. */
  private final List<JoinGroup.JoinedTable> remaining;

  private final List<JoinGroup.JoinedTable> outerTables;

  private SingleRowJoin(JoinGroup group) {
    List<BoundExpression> equalities = selectEqualities(group.filters);
    remaining = new ArrayList<>(group.getJoinedTables());
    outerTables = remaining.stream().filter(JoinGroup.JoinedTable::isOuter).toList();
    boolean hasChanged = true;
    while (hasChanged) {
      hasChanged = addFixedSlots(equalities) || remaining.removeIf(this::addIfConstant);
    }
  }

  static boolean hasOnlyConstantTables(JoinGroup group) {
    return new SingleRowJoin(group).remaining.isEmpty();
  }

  /** Returns the columns of the tables that MySQL reads in advance. */
  static BitSet findConstantSlots(JoinGroup group) {
    return new SingleRowJoin(group).constantSlots;
  }

  /** Returns whether the equalities of {@code group} give each of {@code values} one value. */
  static boolean areFixed(List<BoundExpression> values, JoinGroup group) {
    return values.stream().allMatch(new SingleRowJoin(group)::isConstant);
  }

  private boolean isConstant(BoundExpression expression) {
    return Expressions.findColumnSlots(Stream.of(expression)).allMatch(constantSlots::get)
        || (expression instanceof ColumnSlot column && fixedSlots.get(column.slot()));
  }

  private boolean addFixedSlots(List<BoundExpression> equalities) {
    int previousCount = fixedSlots.cardinality();
    for (BoundExpression equality : equalities) {
      for (BoundExpression operand : equality.getOperands()) {
        if (operand instanceof ColumnSlot column
            && !fixedSlots.get(column.slot())
            && new ColumnPredicates(column.slot(), this::isConstant).findValues(equality) != null) {
          fixedSlots.set(column.slot());
        }
      }
    }
    return fixedSlots.cardinality() > previousCount;
  }

  private boolean addIfConstant(JoinGroup.JoinedTable joined) {
    BitSet extendedSlots = SlotSets.unite(constantSlots, joined.table().getSlots());
    // The right side of a LEFT JOIN depends on every table in its ON, and on earlier right sides.
    boolean isConstant =
        (!joined.isOuter()
                || (Expressions.findColumnSlots(joined.conditions().stream())
                        .allMatch(extendedSlots::get)
                    && followsOnlyConstantOuterTables(joined.table())))
            && new FixedKeys(
                    joined.table(), selectEqualities(joined.conditions()), this::isConstant)
                .hasUniqueKey();
    if (isConstant) {
      constantSlots.or(extendedSlots);
    }
    return isConstant;
  }

  private boolean followsOnlyConstantOuterTables(BoundTable table) {
    return outerTables.stream()
        .mapToInt(outer -> outer.table().firstSlot())
        .allMatch(slot -> slot >= table.firstSlot() || constantSlots.get(slot));
  }

  /** Omits IS NULL, which several rows of a unique key can satisfy. */
  private static List<BoundExpression> selectEqualities(List<BoundExpression> conjuncts) {
    return conjuncts.stream()
        .filter(conjunct ->
            conjunct instanceof Call call
                && (call.operator() == Operator.EQUAL || call.operator() == Operator.IN)
                && call.operands().size() == 2)
        .toList();
  }
}
