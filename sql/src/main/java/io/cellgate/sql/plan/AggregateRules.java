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
      List<Aggregate> aggregates, FromClause from, boolean hasGroupKeys, boolean isSorted) {
    if (!hasGroupKeys) {
      return aggregates.stream()
          .map(aggregate ->
              isReadFromIndex(aggregate, from) ? aggregate.withIndexOrder() : aggregate)
          .toList();
    }
    return adjustGroups(aggregates, isSorted);
  }

  /** MySQL keeps unordered groups in a temporary table, whose columns round each quotient. */
  static List<Aggregate> adjustGroups(List<Aggregate> aggregates, boolean isSorted) {
    return isSorted
            || aggregates.stream()
                .anyMatch(aggregate -> aggregate.distinct() || aggregate.concatenation() != null)
        ? aggregates
        : aggregates.stream().map(Aggregate::withRoundedArgument).toList();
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
