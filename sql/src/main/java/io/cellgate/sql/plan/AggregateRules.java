package io.cellgate.sql.plan;

import io.cellgate.sql.expression.Aggregate;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.type.TypeKind;
import java.util.BitSet;
import java.util.List;

/** Follows MySQL where the result of an aggregate depends on how its plan computes it. */
final class AggregateRules {
  private AggregateRules() {}

  /** The arguments whose quotients a temporary table rounds. */
  private enum RoundedArguments {
    NONE,
    NON_CONSTANT,
    ALL
  }

  /**
   * Where MySQL's temporary tables round the quotients of one query's aggregates.
   *
   * @param arguments applies unless an index orders the groups, and else {@code sortedArguments}
   * @param sortsGroups whether the groups are stored for a later sort or DISTINCT
   */
  record Rounding(
      RoundedArguments arguments,
      RoundedArguments sortedArguments,
      boolean sortsGroups,
      boolean hasWindows) {
    static final Rounding NONE =
        new Rounding(RoundedArguments.NONE, RoundedArguments.NONE, false, false);

    /** {@code isSorted} is whether an index returns the rows in the order of their groups. */
    List<Aggregate> adjustAggregates(List<Aggregate> aggregates, boolean isSorted) {
      RoundedArguments rounded = isSorted ? sortedArguments : arguments;
      // A table that computes the groups is sorted itself, and holds the sum and count of an
      // average.
      boolean roundsResults = hasWindows || (sortsGroups && rounded != RoundedArguments.ALL);
      return aggregates.stream()
          .map(aggregate ->
              switch (rounded) {
                case NONE -> aggregate;
                case NON_CONSTANT ->
                    aggregate.argument().isConstant() ? aggregate : aggregate.withRoundedArgument();
                case ALL -> aggregate.withRoundedArgument();
              })
          .map(aggregate -> roundsResults ? aggregate.withRoundedResult() : aggregate)
          .toList();
    }
  }

  static List<Aggregate> adjustAggregates(ShardQuery query, FromClause from, boolean isSorted) {
    if (query.groupKeys().isEmpty()) {
      return query.aggregates().stream()
          .map(aggregate ->
              isReadFromIndex(aggregate, from) ? aggregate.withIndexOrder() : aggregate)
          .toList();
    }
    return query.rounding().adjustAggregates(query.aggregates(), isSorted);
  }

  /**
   * MySQL keeps unordered groups in a temporary table. For DISTINCT, a list aggregate or ROLLUP it
   * sorts the first table if it can, and else a temporary one that omits constants.
   */
  static Rounding findRounding(QueryBlock block) {
    boolean hasWindows = !block.windows.isEmpty();

    if (block.groupKeys.isEmpty()
        || (block.hasSingleGroup()
            && (hasWindows || SingleRowJoin.hasOnlyConstantTables(block.group)))) {
      return Rounding.NONE;
    }
    boolean sortsRows =
        block.rollup != null
            || block.aggregates.stream()
                .anyMatch(aggregate -> aggregate.distinct() || aggregate.concatenation() != null);
    RoundedArguments arguments =
        !sortsRows
            ? RoundedArguments.ALL
            : hasWindows
                    || (block.rollup != null && block.group.getTables().size() > 1)
                    || needsJoinedRows(block.groupKeys, block.group)
                ? RoundedArguments.NON_CONSTANT
                : RoundedArguments.NONE;

    return new Rounding(
        arguments, hasWindows ? arguments : RoundedArguments.NONE, block.sortsGroups, hasWindows);
  }

  /**
   * Returns whether the keys read several tables, or the right side of a LEFT JOIN. A table whose
   * only row MySQL reads in advance, by a unique key, does not count.
   */
  private static boolean needsJoinedRows(List<BoundExpression> groupKeys, JoinGroup group) {
    BitSet keySlots =
        SlotSets.subtract(
            SlotSets.of(
                Expressions.findColumnSlots(groupKeys.stream())
                    .mapToInt(Integer::intValue)
                    .toArray()),
            SingleRowJoin.findConstantSlots(group));
    List<JoinGroup.JoinedTable> keyTables =
        group.getJoinedTables().stream()
            .filter(joined -> joined.table().getSlots().intersects(keySlots))
            .toList();
    return keyTables.size() > 1 || keyTables.stream().anyMatch(JoinGroup.JoinedTable::isOuter);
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
