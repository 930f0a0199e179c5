package io.cellgate.sql.plan;

import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.program.AccessPath;
import io.cellgate.sql.program.KeyCondition;
import io.cellgate.sql.program.TableScan;
import io.cellgate.sql.schema.TableDefinition;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds which shards can have rows of a join. */
final class ShardRouting {
  private ShardRouting() {}

  /** {@code firstScan} is the outermost table of the join. */
  static Route createRoute(FromClause from, TableScan firstScan) {
    TableDefinition table = firstScan.getDefinition();
    if (from.getInlineRows() != null) {
      return new Route(table, firstScan.path(), null);
    }
    boolean isRoutedByPath = findShardKeyValueCount(firstScan) >= 0;
    return new Route(
        table,
        firstScan.path(),
        isRoutedByPath ? null : findShardKeyValues(from),
        ConstantConditions.findImplied(from),
        null);
  }

  /** Returns whether the statement runs on at most one shard, whatever its parameters are. */
  static boolean isSingleShard(Route route, TableScan firstScan) {
    Route.ShardKeyValues shardKeyValues = route.shardKeyValues();
    return shardKeyValues == null
        ? findShardKeyValueCount(firstScan) == 1
        : shardKeyValues.values().size() == 1;
  }

  /** Returns how many shard keys the path of {@code scan} allows, or -1 if it allows any. */
  static long findShardKeyValueCount(TableScan scan) {
    TableDefinition table = scan.getDefinition();
    int depth =
        AccessPath.getKeyColumns(table, scan.path().index()).indexOf(table.shardKeyColumn());
    Set<BoundExpression> values = new HashSet<>();
    for (KeyCondition condition : scan.path().conditions()) {
      if (depth < 0 || depth >= condition.prefix().size()) {
        return -1;
      }
      values.addAll(condition.prefix().get(depth));
    }
    return values.size();
  }

  private static Route.@Nullable ShardKeyValues findShardKeyValues(FromClause from) {
    Route.ShardKeyValues fewest = null;
    for (BoundTable table : from.getTables()) {
      List<BoundExpression> values =
          new ColumnPredicates(table.getShardKeySlot(), value -> from.getTableMask(value) == 0)
              .findImpliedValues(from.getFilters());
      // After a LEFT JOIN, a shard key can be NULL on every shard.
      if (values != null
          && !values.contains(KeyCondition.IS_NULL)
          && (fewest == null || values.size() < fewest.values().size())) {
        TableDefinition definition = table.getDefinition();
        fewest =
            new Route.ShardKeyValues(definition.getColumnType(definition.shardKeyColumn()), values);
      }
    }
    return fewest;
  }
}
