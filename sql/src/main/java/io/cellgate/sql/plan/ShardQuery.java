package io.cellgate.sql.plan;

import io.cellgate.sql.expression.Aggregate;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.program.SortKey;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What the shards compute from the rows of a {@link ShardJoin}.
 *
 * @param isResult whether {@code outputs} go to the client, and not to another operator
 */
record ShardQuery(
    List<BoundExpression> outputs,
    List<BoundExpression> groupKeys,
    List<Aggregate> aggregates,
    int[] aggregateSlots,
    AggregateRules.Rounding rounding,
    @Nullable BoundExpression having,
    List<SortKey> sortKeys,
    boolean distinct,
    @Nullable BoundExpression limit,
    @Nullable BoundExpression offset,
    boolean isResult) {
  static ShardQuery ofResult(QueryBlock block) {
    return new ShardQuery(
        block.outputs(),
        block.groupKeys,
        block.aggregates,
        block.aggregateSlots,
        AggregateRules.findRounding(block),
        block.having,
        block.sortKeys,
        block.distinct,
        block.limit,
        block.offset,
        true);
  }

  static ShardQuery ofRows(
      List<BoundExpression> columns, List<SortKey> sortKeys, boolean distinct) {
    return new ShardQuery(
        columns,
        List.of(),
        List.of(),
        new int[0],
        AggregateRules.Rounding.NONE,
        null,
        sortKeys,
        distinct,
        null,
        null,
        false);
  }

  static ShardQuery ofGroups(List<BoundExpression> columns, QueryBlock block) {
    return new ShardQuery(
        columns,
        block.groupKeys,
        block.aggregates,
        block.aggregateSlots,
        AggregateRules.findRounding(block),
        null,
        List.of(),
        false,
        null,
        null,
        false);
  }

  boolean isGrouped() {
    return !groupKeys.isEmpty() || !aggregates.isEmpty();
  }

  ShardQuery mapExpressions(UnaryOperator<BoundExpression> mapping) {
    return new ShardQuery(
        outputs.stream().map(mapping).toList(),
        groupKeys.stream().map(mapping).toList(),
        aggregates.stream().map(aggregate -> aggregate.mapExpressions(mapping)).toList(),
        aggregateSlots,
        rounding,
        having == null ? null : mapping.apply(having),
        sortKeys.stream().map(key -> key.mapExpression(mapping)).toList(),
        distinct,
        limit,
        offset,
        isResult);
  }
}
