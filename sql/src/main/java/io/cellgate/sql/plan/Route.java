package io.cellgate.sql.plan;

import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Constant;
import io.cellgate.sql.expression.ConstantFolding;
import io.cellgate.sql.program.AccessPath;
import io.cellgate.sql.program.KeySpan;
import io.cellgate.sql.schema.KeyBounds;
import io.cellgate.sql.schema.ShardHash;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.Values;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Which shards a statement runs on, and which keys of its first table each of them visits.
 *
 * @param shardKeyValues null if the conditions do not restrict the shard key, or if every span of
 *     {@code path} already determines it
 * @param constantCondition has no columns, and is true if any row matches
 */
public record Route(
    TableDefinition table,
    AccessPath path,
    @Nullable ShardKeyValues shardKeyValues,
    @Nullable BoundExpression constantCondition) {
  /** Every row of the result has one of {@code values} in a shard key of type {@code type}. */
  public record ShardKeyValues(SqlType type, List<BoundExpression> values) {}

  public int getShard(@Nullable Object shardKey, int shardCount) {
    return ShardHash.getShard(table.getColumnType(table.shardKeyColumn()), shardKey, shardCount);
  }

  /** Returns, for each shard that can have a matching row, its spans in scan order. */
  public NavigableMap<Integer, List<KeySpan>> computeSpans(
      @Nullable Object[] parameters, int shardCount) {
    NavigableMap<Integer, List<KeySpan>> spansByShard = new TreeMap<>();
    // A condition with a warning or an error does not fold, and is left to the scan.
    if (constantCondition != null
        && ConstantFolding.fold(constantCondition, parameters) instanceof Constant constant
        && !Values.isTrue(constant.value())) {
      return spansByShard;
    }
    BitSet shards = findShards(parameters, shardCount);
    List<KeySpan> commonSpans = new ArrayList<>();
    path.computeSpans(
        table,
        Row.EMPTY,
        parameters,
        (span, shardKey) -> {
          if (shardKey == null) {
            commonSpans.add(span);
            return;
          }
          int shard = getShard(shardKey, shardCount);
          if (shards.get(shard)) {
            spansByShard.computeIfAbsent(shard, _ -> new ArrayList<>()).add(span);
          }
        });
    spansByShard.replaceAll((_, spans) -> {
      spans.addAll(commonSpans);
      return KeySpan.sortAndMerge(spans, path.descending());
    });
    if (!commonSpans.isEmpty()) {
      List<KeySpan> merged = KeySpan.sortAndMerge(commonSpans, path.descending());
      shards.stream().forEach(shard -> spansByShard.putIfAbsent(shard, merged));
    }
    return spansByShard;
  }

  private BitSet findShards(@Nullable Object[] parameters, int shardCount) {
    BitSet shards = new BitSet(shardCount);
    if (shardKeyValues == null) {
      shards.set(0, shardCount);
      return shards;
    }
    for (BoundExpression expression : shardKeyValues.values) {
      SqlType type = shardKeyValues.type;
      Object value = KeyBounds.findEqualValue(type, expression.evaluate(Row.EMPTY, parameters));
      if (value != null) {
        shards.set(ShardHash.getShard(type, value, shardCount));
      }
    }
    return shards;
  }
}
