package io.cellgate.workload.marketplace;

import static java.util.Objects.requireNonNull;

import io.cellgate.workload.protocol.AsyncConnection;
import io.cellgate.workload.protocol.Result;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The marketplace application's statements on one connection, for its event loop only. */
public final class MarketplaceSession {
  private final AsyncConnection connection;
  private final MarketplaceStatements statements;
  private boolean inTransaction;

  public MarketplaceSession(AsyncConnection connection, MarketplaceStatements statements) {
    this.connection = connection;
    this.statements = statements;
  }

  /** Reads the rows with the given distinct keys in one statement. */
  public CompletableFuture<List<VersionedRow>> readRows(VersionedTable table, long... keys) {
    // Padding the IN list to a power of two limits the number of prepared statements.
    long[] parameters = Arrays.copyOf(keys, Integer.highestOneBit(2 * keys.length - 1));
    Arrays.fill(parameters, keys.length, parameters.length, keys[keys.length - 1]);
    return connection
        .execute(statements.getRowSelect(table, parameters.length), parameters)
        .thenApply(MarketplaceSession::mapVersionedRows);
  }

  public CompletableFuture<List<VersionedRow>> readRowWithToken(
      VersionedTable table, long key, String token) {
    return connection
        .query(statements.createTokenSelect(table, key, token))
        .thenApply(MarketplaceSession::mapVersionedRows);
  }

  /** Advances a row by one version. */
  public CompletableFuture<Result> updateRow(VersionedTable table, long key) {
    return connection.execute(
        statements.getRowUpdate(table), VersionedTable.getAmountStep(key), key);
  }

  /** Returns the rows of {@code table} for {@code order}: one or none. */
  public CompletableFuture<List<Order>> readOrderRows(OrderTable table, Order order) {
    return connection
        .execute(statements.getOrderSelect(table), table.getShardKey(order), order.orderId())
        .thenApply(result ->
            result.mapRows(
                row -> new Order(row.getLong(0), row.getLong(1), row.getLong(2), row.getLong(3))));
  }

  /** Commits {@code event}. A payment or refund writes on the buyer's and the seller's shard. */
  public CompletableFuture<Result> writeOrderEvent(OrderEvent event, Order order) {
    List<OrderTable> tables = event.getTables();
    if (event == OrderEvent.PLACEMENT) {
      return insertOrderRow(tables.getFirst(), order);
    }
    return beginTransaction("BEGIN")
        .thenCompose(_ -> insertOrderRow(tables.getFirst(), order))
        .thenCompose(_ -> insertOrderRow(tables.getLast(), order))
        // The only contended row is locked last, so that its lock is held for the shortest time.
        .thenCompose(_ ->
            connection.execute(
                statements.getBalanceUpdate(),
                event.getBalanceChange(order),
                order.sellerId(),
                order.getBalanceStripe()))
        .thenCompose(_ -> commit());
  }

  public CompletableFuture<Result> beginReadOnly() {
    return beginTransaction("START TRANSACTION READ ONLY");
  }

  public CompletableFuture<Result> commit() {
    return endTransaction("COMMIT");
  }

  /** Returns whether a failed statement may have left a transaction open. */
  public boolean isInTransaction() {
    return inTransaction;
  }

  public CompletableFuture<Result> rollBack() {
    return endTransaction("ROLLBACK");
  }

  public CompletableFuture<String> fetchToken() {
    return connection
        .query("SELECT @@position_token")
        .thenApply(result -> requireNonNull(result.rows().getFirst().getString(0)));
  }

  private CompletableFuture<Result> beginTransaction(String sql) {
    inTransaction = true;
    return connection.query(sql);
  }

  private CompletableFuture<Result> endTransaction(String sql) {
    return connection
        .query(sql)
        .thenApply(result -> {
          inTransaction = false;
          return result;
        });
  }

  private CompletableFuture<Result> insertOrderRow(OrderTable table, Order order) {
    return connection.execute(
        statements.getOrderInsert(table),
        order.orderId(),
        order.buyerId(),
        order.sellerId(),
        order.amountCents());
  }

  private static List<VersionedRow> mapVersionedRows(Result result) {
    return result.mapRows(
        row -> new VersionedRow(row.getLong(0), row.getLong(1), row.getLong(2), row.getString(3)));
  }
}
