package io.cellgate.workload.marketplace;

import io.cellgate.workload.client.ConnectionFactory;
import io.cellgate.workload.client.Statements;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** The marketplace application's statements on one connection. Not thread-safe. */
public final class MarketplaceSession implements AutoCloseable {
  private enum StatementKind {
    SELECT,
    INSERT,
    UPDATE
  }

  private record StatementKey(StatementKind kind, String tableName, int keyCount) {}

  private final Connection connection;
  private final Dataset dataset;
  private final Map<StatementKey, PreparedStatement> preparedStatements = new HashMap<>();
  private boolean inTransaction;

  /** Takes ownership of {@code connection}. */
  public MarketplaceSession(Connection connection, Dataset dataset) {
    this.connection = connection;
    this.dataset = dataset;
  }

  /** Reads the rows with the given distinct keys in one statement. */
  public List<VersionedRow> readRows(VersionedTable table, long... keys) throws SQLException {
    // Padding the IN list to a power of two limits the number of prepared statements.
    int parameterCount = Integer.highestOneBit(2 * keys.length - 1);
    PreparedStatement statement =
        prepareStatement(
            new StatementKey(StatementKind.SELECT, table.name(), parameterCount),
            () ->
                createSelect(table, "")
                    + (parameterCount == 1
                        ? " = ?"
                        : " IN (?" + ", ?".repeat(parameterCount - 1) + ")"));
    for (int i = 0; i < parameterCount; i++) {
      statement.setLong(i + 1, keys[Math.min(i, keys.length - 1)]);
    }
    return Statements.mapRows(statement.executeQuery(), VersionedRow::mapRow);
  }

  public List<VersionedRow> readRowWithToken(VersionedTable table, long key, String token)
      throws SQLException {
    String hint = "/*+ POSITION_TOKEN(" + Statements.quoteString(token) + ") */ ";
    return Statements.queryRows(
        connection, createSelect(table, hint) + " = " + key, VersionedRow::mapRow);
  }

  /** Advances a row by one version, and returns the number of rows that changed. */
  public int updateRow(VersionedTable table, long key) throws SQLException {
    PreparedStatement statement =
        prepareStatement(
            new StatementKey(StatementKind.UPDATE, table.name(), 1),
            () ->
                "UPDATE %1$s SET version = version + 1, %2$s = %2$s + ? WHERE %3$s = ?"
                    .formatted(
                        dataset.qualifyTable(table.getTableName()),
                        table.getAmountColumn(),
                        table.getKeyColumn()));
    return bindParameters(statement, VersionedTable.getAmountStep(key), key).executeUpdate();
  }

  /** Returns the rows of {@code table} for {@code order}: one or none. */
  public List<Order> readOrderRows(OrderTable table, Order order) throws SQLException {
    PreparedStatement statement =
        prepareStatement(
            new StatementKey(StatementKind.SELECT, table.name(), 1),
            () ->
                "SELECT %s FROM %s WHERE %s = ? AND order_id = ?"
                    .formatted(
                        Order.COLUMNS,
                        dataset.qualifyTable(table.getTableName()),
                        table.getShardKeyColumn()));
    return Statements.mapRows(
        bindParameters(statement, table.getShardKey(order), order.orderId()).executeQuery(),
        Order::mapRow);
  }

  /** Commits {@code event}. A payment or refund writes on the buyer's and the seller's shard. */
  public void writeOrderEvent(OrderEvent event, Order order) throws SQLException {
    if (event == OrderEvent.PLACEMENT) {
      insertOrderRow(OrderTable.ORDERS, order);
      return;
    }
    beginTransaction("BEGIN");
    for (OrderTable table : event.getTables()) {
      insertOrderRow(table, order);
    }
    // The only contended row is locked last, so that its lock is held for the shortest time.
    PreparedStatement statement =
        prepareStatement(
            new StatementKey(StatementKind.UPDATE, "seller_balances", 1),
            () ->
                "UPDATE %s SET balance_cents = balance_cents + ? WHERE seller_id = ? AND stripe = ?"
                    .formatted(dataset.qualifyTable("seller_balances")));
    bindParameters(
            statement, event.getBalanceChange(order), order.sellerId(), order.getBalanceStripe())
        .executeUpdate();
    commit();
  }

  public void beginReadOnly() throws SQLException {
    beginTransaction("START TRANSACTION READ ONLY");
  }

  public void commit() throws SQLException {
    Statements.execute(connection, "COMMIT");
    inTransaction = false;
  }

  /** Ends any transaction that a failed statement left open. Returns whether still usable. */
  public boolean recoverFromError() {
    try {
      if (inTransaction) {
        Statements.execute(connection, "ROLLBACK");
        inTransaction = false;
      }
      return !connection.isClosed();
    } catch (SQLException _) {
      return false;
    }
  }

  public String getToken() throws SQLException {
    return Statements.getToken(connection);
  }

  public void setToken(String token) throws SQLException {
    Statements.setToken(connection, token);
  }

  @Override
  public void close() {
    ConnectionFactory.closeQuietly(connection);
  }

  private void beginTransaction(String sql) throws SQLException {
    inTransaction = true;
    Statements.execute(connection, sql);
  }

  private void insertOrderRow(OrderTable table, Order order) throws SQLException {
    PreparedStatement statement =
        prepareStatement(
            new StatementKey(StatementKind.INSERT, table.name(), 1),
            () ->
                "INSERT INTO %s (%s) VALUES (?, ?, ?, ?)"
                    .formatted(dataset.qualifyTable(table.getTableName()), Order.COLUMNS));
    bindParameters(
            statement, order.orderId(), order.buyerId(), order.sellerId(), order.amountCents())
        .executeUpdate();
  }

  private String createSelect(VersionedTable table, String hint) {
    return "SELECT "
        + hint
        + table.getColumns()
        + " FROM "
        + dataset.qualifyTable(table.getTableName())
        + " WHERE "
        + table.getKeyColumn();
  }

  private PreparedStatement prepareStatement(StatementKey key, Supplier<String> sql)
      throws SQLException {
    PreparedStatement statement = preparedStatements.get(key);
    if (statement == null) {
      statement = connection.prepareStatement(sql.get());
      preparedStatements.put(key, statement);
    }
    return statement;
  }

  private static PreparedStatement bindParameters(PreparedStatement statement, long... parameters)
      throws SQLException {
    for (int i = 0; i < parameters.length; i++) {
      statement.setLong(i + 1, parameters[i]);
    }
    return statement;
  }
}
