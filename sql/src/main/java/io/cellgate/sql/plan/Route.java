package io.cellgate.sql.plan;

import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Constant;
import io.cellgate.sql.expression.ConstantFolding;
import io.cellgate.sql.program.AccessPath;
import io.cellgate.sql.program.KeySpan;
import io.cellgate.sql.program.TableScan;
import io.cellgate.sql.schema.KeyBounds;
import io.cellgate.sql.schema.ShardHash;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.Values;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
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
 * @param lookup null unless a global index can narrow the shards of {@link #computeSpans}
 */
public record Route(
    TableDefinition table,
    AccessPath path,
    @Nullable ShardKeyValues shardKeyValues,
    @Nullable BoundExpression constantCondition,
    @Nullable GlobalRoute lookup) {
  public Route(TableDefinition table, AccessPath path, @Nullable ShardKeyValues shardKeyValues) {
    this(table, path, shardKeyValues, null, null);
  }

  /** Every row of the result has one of {@code values} in a shard key of type {@code type}. */
  public record ShardKeyValues(SqlType type, List<BoundExpression> values) {}

  /** {@code firstScan} has this route's path, and the locking with which it will run. */
  Route withLookup(TableScan firstScan) {
    boolean needsLookup =
        shardKeyValues == null && ShardRouting.findShardKeyValueCount(firstScan) < 0;
    return new Route(
        table,
        path,
        shardKeyValues,
        constantCondition,
        needsLookup ? GlobalRoute.find(firstScan) : null);
  }

  public int getShard(@Nullable Object shardKey, int shardCount) {
    return ShardHash.getShard(table.getColumnType(table.shardKeyColumn()), shardKey, shardCount);
  }

  /** Returns, for each shard that can have a matching row, its spans in scan order. */
  public NavigableMap<Integer, List<KeySpan>> computeSpans(
      @Nullable Object[] parameters, int shardCount) {
    return computeSpans(Collections.<@Nullable Object[]>singletonList(parameters), shardCount);
  }

  /** Returns the union of the spans for each of {@code parameterSets}. */
  public NavigableMap<Integer, List<KeySpan>> computeSpans(
      List<@Nullable Object[]> parameterSets, int shardCount) {
    NavigableMap<Integer, List<KeySpan>> spansByShard = new TreeMap<>();
    List<KeySpan> commonSpans = new ArrayList<>();
    BitSet commonShards = new BitSet();
    for (@Nullable Object[] parameters : parameterSets) {
      if (isConditionFalse(parameters)) {
        continue;
      }
      BitSet shards = findShards(parameters, shardCount);
      commonShards.or(shards);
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
    }
    spansByShard.replaceAll((_, spans) -> {
      spans.addAll(commonSpans);
      return KeySpan.sortAndMerge(spans, path.descending());
    });
    if (!commonSpans.isEmpty()) {
      List<KeySpan> merged = KeySpan.sortAndMerge(commonSpans, path.descending());
      commonShards.stream().forEach(shard -> spansByShard.putIfAbsent(shard, merged));
    }
    return spansByShard;
  }

  /** A condition with a warning or an error does not fold, and is left to the scan. */
  private boolean isConditionFalse(@Nullable Object[] parameters) {
    return constantCondition != null
        && ConstantFolding.fold(constantCondition, parameters) instanceof Constant constant
        && !Values.isTrue(constant.value());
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
