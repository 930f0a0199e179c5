package io.cellgate.sql.plan;

import io.cellgate.sql.expression.Aggregate;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.type.TypeKind;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** Follows MySQL where the result of an aggregate depends on how its plan computes it. */
final class AggregateRules {
  private AggregateRules() {}

  /**
   * The arguments whose quotients MySQL's temporary table rounds, unless an index orders the
   * groups.
   */
  enum Rounding {
    NONE,
    NON_CONSTANT,
    ALL
  }

  /** {@code isSorted} is whether an index returns the rows in the order of their groups. */
  static List<Aggregate> adjustAggregates(ShardQuery query, FromClause from, boolean isSorted) {
    if (query.groupKeys().isEmpty()) {
      return query.aggregates().stream()
          .map(aggregate ->
              isReadFromIndex(aggregate, from) ? aggregate.withIndexOrder() : aggregate)
          .toList();
    }
    return isSorted ? query.aggregates() : roundArguments(query.aggregates(), query.rounding());
  }

  /**
   * MySQL keeps unordered groups in a temporary table. For DISTINCT, a list aggregate or ROLLUP it
   * sorts the first table if it can, and else a temporary one that omits constants.
   */
  static Rounding findRounding(QueryBlock block) {
    if (block.groupKeys.isEmpty() || SingleRowJoin.hasOnlyConstantTables(block.group)) {
      return Rounding.NONE;
    }
    boolean sortsRows =
        block.rollup != null
            || block.aggregates.stream()
                .anyMatch(aggregate -> aggregate.distinct() || aggregate.concatenation() != null);
    if (!sortsRows) {
      return Rounding.ALL;
    }
    return needsJoinedRows(block.groupKeys, block.group) ? Rounding.NON_CONSTANT : Rounding.NONE;
  }

  static List<Aggregate> roundArguments(List<Aggregate> aggregates, Rounding rounding) {
    return aggregates.stream()
        .map(aggregate ->
            switch (rounding) {
              case NONE -> aggregate;
              case NON_CONSTANT ->
                  aggregate.argument().isConstant() ? aggregate : aggregate.withRoundedArgument();
              case ALL -> aggregate.withRoundedArgument();
            })
        .toList();
  }

  /**
   * Returns whether the keys read several tables, or the right side of a LEFT JOIN. A table whose
   * only row MySQL reads in advance, by a unique key, does not count.
   */
  private static boolean needsJoinedRows(List<BoundExpression> groupKeys, JoinGroup group) {
    BitSet constantSlots = new BitSet();
    int keyTableCount = 0;
    for (JoinGroup.JoinedTable joined : group.getJoinedTables()) {
      var keys =
          new FixedKeys(
              joined.table(),
              joined.conditions(),
              value -> Expressions.findColumnSlots(Stream.of(value)).allMatch(constantSlots::get));
      if (keys.hasUniqueKey()) {
        constantSlots.or(joined.table().getSlots());
      } else if (Expressions.findColumnSlots(groupKeys.stream())
              .anyMatch(joined.table()::containsSlot)
          && (joined.isOuter() || ++keyTableCount > 1)) {
        return true;
      }
    }
    return false;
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
