package io.cellgate.sql.plan;

import io.cellgate.sql.expression.Aggregate;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.type.TypeKind;
import java.util.List;

/** Follows MySQL where the result of an aggregate depends on how its plan computes it. */
final class AggregateRules {
  private AggregateRules() {}

  /** {@code isSorted} is whether an index returns the rows in the order of their groups. */
  static List<Aggregate> adjustAggregates(
      List<Aggregate> aggregates,
      FromClause from,
      List<BoundExpression> groupKeys,
      boolean isSorted) {
    if (groupKeys.isEmpty()) {
      return aggregates.stream()
          .map(aggregate ->
              isReadFromIndex(aggregate, from) ? aggregate.withIndexOrder() : aggregate)
          .toList();
    }
<<<<<<< HEAD
    boolean hasDistinct = aggregates.stream().anyMatch(Aggregate::distinct);
    if (isSorted
        || (hasDistinct && !readsOuterTable(groupKeys, from))
        || SingleRowJoin.hasOnlyConstantTables(from)) {
      return aggregates;
    }
    // MySQL keeps unordered groups in a temporary table, whose columns round each quotient. With
    // DISTINCT it sorts the first table if it can, and else a temporary one that omits constants.
    return aggregates.stream()
        .map(aggregate ->
            hasDistinct && aggregate.argument().isConstant()
                ? aggregate
                : aggregate.withRoundedArgument())
        .toList();
  }

  private static boolean readsOuterTable(List<BoundExpression> groupKeys, FromClause from) {
    int constantMask = findConstantTables(from);
    return Expressions.findColumnSlots(groupKeys.stream())
        .map(from::findTableIndex)
        .anyMatch(
            index -> from.getTables().get(index).outer() && (constantMask & (1 << index)) == 0);
  }

  /** Returns a mask of the tables whose only row MySQL reads in advance, by a unique key. */
  private static int findConstantTables(FromClause from) {
    int constantMask = 0;
    for (int index = 0; index < from.getTables().size(); index++) {
      BoundTable table = from.getTables().get(index);
      List<BoundExpression> conjuncts =
          table.outer() ? from.getJoinConditions(index) : from.getFilters();
      int knownMask = constantMask;
      if (new FixedKeys(table, conjuncts, value -> (from.getTableMask(value) & ~knownMask) == 0)
          .hasUniqueKey()) {
        constantMask |= 1 << index;
      }
    }
    return constantMask;
||||||| 8202c94b
    // MySQL keeps unordered groups in a temporary table, whose columns round each quotient.
    return isSorted || aggregates.stream().anyMatch(Aggregate::distinct)
        ? aggregates
        : aggregates.stream().map(Aggregate::withRoundedArgument).toList();
=======
    return adjustGroups(aggregates, isSorted);
  }

  /** MySQL keeps unordered groups in a temporary table, whose columns round each quotient. */
  static List<Aggregate> adjustGroups(List<Aggregate> aggregates, boolean isSorted) {
    return isSorted
            || aggregates.stream()
                .anyMatch(aggregate -> aggregate.distinct() || aggregate.concatenation() != null)
        ? aggregates
        : aggregates.stream().map(Aggregate::withRoundedArgument).toList();
>>>>>>> patch
  }

  /**
   * MySQL takes MIN or MAX of an ENUM from one end of an index, if WHERE does nothing but fix the
   * columns before it.
   */
  private static boolean isReadFromIndex(Aggregate aggregate, FromClause from) {
    if (from.getTables().size() != 1
        || !(aggregate.argument() instanceof ColumnSlot column)
        || column.type().kind() != TypeKind.ENUM) {
      return false;
    }
    return from.getTables().getFirst().indexes().stream()
        .map(IndexDefinition::columns)
        .filter(columns -> columns.indexOf(column.slot()) == from.getFilters().size())
        .anyMatch(columns ->
            columns.subList(0, from.getFilters().size()).stream()
                .allMatch(slot -> isFixed(slot, from)));
  }

  private static boolean isFixed(int slot, FromClause from) {
    List<BoundExpression> values =
        new ColumnPredicates(slot, BoundExpression::isConstant)
            .findImpliedValues(from.getFilters());
    return values != null && values.size() == 1;
  }
}
