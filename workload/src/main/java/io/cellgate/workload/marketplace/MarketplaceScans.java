package io.cellgate.workload.marketplace;

import io.cellgate.workload.client.Statements;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The range queries that read the state of a marketplace before and after a run. */
public final class MarketplaceScans {
  private final Dataset dataset;

  public MarketplaceScans(Dataset dataset) {
    this.dataset = dataset;
  }

  public long countRows(Connection connection, VersionedTable table, KeyRange keys)
      throws SQLException {
    String sql = createSelect("COUNT(*)", table.getTableName(), table.getKeyColumn(), keys);
    return Statements.queryRows(connection, sql, row -> row.getLong(1)).getFirst();
  }

  /** Returns the rows in {@code keys} that were updated since the load. */
  public List<VersionedRow> readUpdatedRows(
      Connection connection, VersionedTable table, KeyRange keys) throws SQLException {
    String sql = createSelect(table.getColumns(), table.getTableName(), table.getKeyColumn(), keys);
    return Statements.queryRows(connection, sql + " AND version <> 0", VersionedRow::mapRow);
  }

  public List<Order> readOrderRows(
      Connection connection, OrderTable table, KeyRange shardKeys, KeyRange orderIds)
      throws SQLException {
    String sql =
        createSelect(Order.COLUMNS, table.getTableName(), table.getShardKeyColumn(), shardKeys);
    return Statements.queryRows(
        connection, sql + " AND " + orderIds.toCondition("order_id"), Order::mapRow);
  }

  public List<Order> readOrderRows(Connection connection, OrderTable table, Order order)
      throws SQLException {
    long shardKey = table.getShardKey(order);
    return readOrderRows(
        connection,
        table,
        new KeyRange(shardKey, shardKey),
        new KeyRange(order.orderId(), order.orderId()));
  }

  /** Returns each seller's balance less credits plus debits, at one cut. All should be 0. */
  public Map<Long, Long> readBalanceDifferences(Connection connection, KeyRange sellerIds)
      throws SQLException {
    Map<Long, Long> differences = new TreeMap<>();
    Statements.execute(connection, "START TRANSACTION READ ONLY");
    addAmounts(connection, "seller_balances", "balance_cents", sellerIds, differences);
    addAmounts(connection, "seller_credits", "0 - amount_cents", sellerIds, differences);
    addAmounts(connection, "seller_debits", "amount_cents", sellerIds, differences);
    Statements.execute(connection, "COMMIT");
    return differences;
  }

  private void addAmounts(
      Connection connection,
      String tableName,
      String amountExpression,
      KeyRange sellerIds,
      Map<Long, Long> totals)
      throws SQLException {
    String sql =
        createSelect("seller_id, SUM(" + amountExpression + ")", tableName, "seller_id", sellerIds);
    Statements.queryRows(
            connection,
            sql + " GROUP BY seller_id",
            row -> Map.entry(row.getLong(1), row.getLong(2)))
        .forEach(entry -> totals.merge(entry.getKey(), entry.getValue(), Long::sum));
  }

  private String createSelect(String columns, String tableName, String keyColumn, KeyRange keys) {
    return "SELECT %s FROM %s WHERE %s"
        .formatted(columns, dataset.qualifyTable(tableName), keys.toCondition(keyColumn));
  }
}
