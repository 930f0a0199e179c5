package io.cellgate.sql.plan;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.Operator;
import io.cellgate.sql.program.AccessPath;
import io.cellgate.sql.program.KeyCondition;
import io.cellgate.sql.program.TableScan;
import io.cellgate.sql.schema.TableDefinition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks that the rows of a join are on one shard, and finds which shards can have any. */
final class ShardRouting {
  private ShardRouting() {}

  /** {@code firstScan} is the outermost table of the join. */
  static Route createRoute(FromClause from, TableScan firstScan) {
    TableDefinition table = firstScan.getDefinition();
    if (from.getInlineRows() != null) {
      return new Route(table, firstScan.path(), null, null);
    }
    requireColocation(from);
    boolean isRoutedByPath = findShardKeyValueCount(firstScan) >= 0;
    return new Route(
        table,
        firstScan.path(),
        isRoutedByPath ? null : findShardKeyValues(from),
        ConstantConditions.findImplied(from, from.getFilters()));
  }

  /** Returns whether the statement runs on at most one shard, whatever its parameters are. */
  static boolean isSingleShard(Route route, TableScan firstScan) {
    Route.ShardKeyValues shardKeyValues = route.shardKeyValues();
    return shardKeyValues == null
        ? findShardKeyValueCount(firstScan) == 1
        : shardKeyValues.values().size() == 1;
  }

  /** Returns how many shard keys the path of {@code scan} allows, or -1 if it allows any. */
  private static long findShardKeyValueCount(TableScan scan) {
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

  private static void requireColocation(FromClause from) {
    List<BoundTable> tables = from.getTables();
    List<Integer> edges = new ArrayList<>(findEdges(from, from.getFilters()));
    for (int index = 0; index < tables.size(); index++) {
      if (tables.get(index).outer()) {
        // ON restricts only the right side, so it cannot link two other tables.
        int tableBit = 1 << index;
        BoundTable table = tables.get(index);
        edges.add(
            findEdges(from, from.getJoinConditions(index)).stream()
                .filter(edge -> (edge & tableBit) != 0)
                .findFirst()
                .orElseThrow(() -> createJoinError(table)));
      }
    }
    int linkedMask = 1;
    for (int round = 1; round < tables.size(); round++) {
      for (int edge : edges) {
        linkedMask |= (edge & linkedMask) == 0 ? 0 : edge;
      }
    }
    int firstUnlinked = Integer.numberOfTrailingZeros(~linkedMask);
    if (firstUnlinked < tables.size()) {
      throw createJoinError(tables.get(firstUnlinked));
    }
  }

  /** Returns the table mask of each conjunct that equates the shard keys of two tables. */
  private static List<Integer> findEdges(FromClause from, List<BoundExpression> conjuncts) {
    return conjuncts.stream()
        .filter(conjunct ->
            conjunct instanceof Call call
                && call.operator() == Operator.EQUAL
                && call.operands().stream().allMatch(operand -> isShardKey(from, operand)))
        .map(from::getTableMask)
        .filter(mask -> Integer.bitCount(mask) == 2)
        .toList();
  }

  private static boolean isShardKey(FromClause from, BoundExpression expression) {
    return from.getTables().stream()
        .anyMatch(table -> Expressions.isColumn(expression, table.getShardKeySlot()));
  }

  private static DatabaseException createJoinError(BoundTable table) {
    TableDefinition definition = table.getDefinition();
    return SqlError.unsupported(
        "joins across shards: the join must equate the shard key '%s.%s' with the shard key, of a"
                .formatted(
                    table.alias(), definition.columns().get(definition.shardKeyColumn()).name())
            + " comparable type, of another table");
  }
}
