package io.cellgate.sql.plan;

import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.expression.Operator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Recognizes a join of which MySQL reads every table in advance, by a constant unique key. */
final class SingleRowJoin {
  private final FromClause from;

  /** The columns that a chain of equalities in the filters connects to a constant. */
  private final Set<Integer> fixedSlots = new HashSet<>();

  /** Bit i is set if table i has a constant unique key. */
  private int tableMask;

  private SingleRowJoin(FromClause from) {
    this.from = from;
  }

  static boolean hasOnlyConstantTables(FromClause from) {
    SingleRowJoin join = new SingleRowJoin(from);
    List<BoundExpression> equalities = selectEqualities(from.getFilters());
    boolean hasChanged = true;
    while (hasChanged) {
      hasChanged = join.addFixedSlots(equalities) || join.addTables(equalities);
    }
    return Integer.bitCount(join.tableMask) == from.getTables().size();
  }

  private boolean isConstant(BoundExpression expression) {
    return (from.getTableMask(expression) & ~tableMask) == 0
        || (expression instanceof ColumnSlot column && fixedSlots.contains(column.slot()));
  }

  private boolean addFixedSlots(List<BoundExpression> equalities) {
    int previousCount = fixedSlots.size();
    for (BoundExpression equality : equalities) {
      for (BoundExpression operand : equality.getOperands()) {
        if (operand instanceof ColumnSlot column
            && new ColumnPredicates(column.slot(), this::isConstant).findValues(equality) != null) {
          fixedSlots.add(column.slot());
        }
      }
    }
    return fixedSlots.size() > previousCount;
  }

  private boolean addTables(List<BoundExpression> equalities) {
    int previousMask = tableMask;
    for (int index = 0; index < from.getTables().size(); index++) {
      BoundTable table = from.getTables().get(index);
      List<BoundExpression> joinConditions = from.getJoinConditions(index);
      List<BoundExpression> conjuncts =
          table.outer() ? selectEqualities(joinConditions) : equalities;
      int extendedMask = tableMask | (1 << index);
      // The right side of a LEFT JOIN depends on every table in its ON.
      if (joinConditions.stream()
              .allMatch(condition -> (from.getTableMask(condition) & ~extendedMask) == 0)
          && new FixedKeys(table, conjuncts, this::isConstant).hasUniqueKey()) {
        tableMask = extendedMask;
      }
    }
    return tableMask != previousMask;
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
