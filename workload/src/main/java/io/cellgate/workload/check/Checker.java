package io.cellgate.workload.check;

import io.cellgate.workload.client.RetryingConnection;
import io.cellgate.workload.client.Statements;
import io.cellgate.workload.client.Target;
import io.cellgate.workload.marketplace.Dataset;
import io.cellgate.workload.marketplace.KeyDistribution;
import io.cellgate.workload.marketplace.KeyRange;
import io.cellgate.workload.marketplace.MarketplaceScans;
import io.cellgate.workload.marketplace.Order;
import io.cellgate.workload.marketplace.OrderEvent;
import io.cellgate.workload.marketplace.OrderTable;
import io.cellgate.workload.marketplace.VersionedRow;
import io.cellgate.workload.marketplace.VersionedTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** All the checks of one run: it reads the initial state, and reconciles the final state. */
public final class Checker {
  private static final int SCAN_KEY_COUNT = 50_000;
  private static final int BALANCE_SCAN_SELLER_COUNT = 500;

  private final Target target;
  private final Dataset dataset;
  private final MarketplaceScans scans;
  private final Findings findings = new Findings();
  private final List<VersionChecker> versionCheckers;
  private final OrderChecker orderChecker;

  public Checker(Target target, Dataset dataset) {
    this.target = target;
    this.dataset = dataset;
    this.scans = new MarketplaceScans(dataset);
    this.versionCheckers =
        Stream.of(VersionedTable.values())
            .map(table -> new VersionChecker(table, dataset.getRowKeys().getOwnedRange(), findings))
            .toList();
    this.orderChecker =
        new OrderChecker(dataset, findings, ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE));
  }

  public Findings getFindings() {
    return findings;
  }

  public VersionChecker getVersionChecker(VersionedTable table) {
    return versionCheckers.get(table.ordinal());
  }

  public OrderChecker getOrderChecker() {
    return orderChecker;
  }

  /** Reads the versions that earlier runs left, and returns a token that covers the load. */
  public String readInitialState() throws SQLException, InterruptedException {
    List<KeyRange> ranges = splitKeys(dataset.getRowKeys());
    for (VersionedTable table : VersionedTable.values()) {
      target.runInParallel(
          ranges,
          (connection, keys) -> {
            if (connection.run(c -> scans.countRows(c, table, keys)) != keys.getSize()) {
              throw new SQLException(
                  "%s lacks rows in %s: load the dataset first"
                      .formatted(dataset.qualifyTable(table.getTableName()), keys));
            }
            List<VersionedRow> rows = connection.run(c -> scans.readUpdatedRows(c, table, keys));
            getVersionChecker(table).setInitialVersions(rows, System.nanoTime());
          });
    }
    try (RetryingConnection connection = target.openRetryingConnection()) {
      return connection.run(c -> readLatestToken(c, ranges.getLast()));
    }
  }

  /** Checks the primaries against every write's outcome. Call once no request is in flight. */
  public void reconcile() throws SQLException, InterruptedException {
    for (VersionedTable table : VersionedTable.values()) {
      target.runInParallel(
          splitKeys(dataset.getRowKeys()),
          (connection, keys) ->
              getVersionChecker(table)
                  .checkFinalState(
                      keys,
                      connection.run(c -> scans.countRows(c, table, keys)),
                      connection.run(c -> scans.readUpdatedRows(c, table, keys))));
    }
    for (OrderEvent event : OrderEvent.values()) {
      for (OrderTable table : event.getTables()) {
        reconcileOrderTable(event, table);
      }
      if (event != OrderEvent.PLACEMENT) {
        // Such a write may commit between two scans, so its rows are compared at one cut.
        target.runInParallel(
            orderChecker.getUnknownWrites(event),
            (connection, write) -> connection.run(c -> checkUnknownWrite(c, write)));
      }
    }
    target.runInParallel(
        dataset.getSellerKeys().getOwnedRange().split(BALANCE_SCAN_SELLER_COUNT),
        (connection, sellerIds) ->
            orderChecker.checkBalances(
                connection.run(c -> scans.readBalanceDifferences(c, sellerIds))));
  }

  private void reconcileOrderTable(OrderEvent event, OrderTable table)
      throws SQLException, InterruptedException {
    BitSet found = new BitSet();
    KeyRange orderIds = orderChecker.getOrderIds();
    target.runInParallel(
        splitKeys(table.getShardKeys(dataset)),
        (connection, keys) ->
            orderChecker.checkFinalRows(
                event, connection.run(c -> scans.readOrderRows(c, table, keys, orderIds)), found));
    orderChecker.checkNoneLost(event, table, found);
  }

  /** Returns whether {@code write} was committed. */
  private boolean checkUnknownWrite(Connection connection, OrderWrite write) throws SQLException {
    List<OrderTable> tables = write.getEvent().getTables();
    Statements.execute(connection, "START TRANSACTION READ ONLY");
    List<Order> buyerRows = scans.readOrderRows(connection, tables.getFirst(), write.getOrder());
    List<Order> sellerRows = scans.readOrderRows(connection, tables.getLast(), write.getOrder());
    Statements.execute(connection, "COMMIT");
    orderChecker.checkRead(write, buyerRows, sellerRows, System.nanoTime());
    return !buyerRows.isEmpty();
  }

  /** A primary read of a key range reaches every shard, so its token covers all earlier writes. */
  private String readLatestToken(Connection connection, KeyRange keys) throws SQLException {
    scans.countRows(connection, VersionedTable.LISTINGS, keys);
    return Statements.getToken(connection);
  }

  private static List<KeyRange> splitKeys(KeyDistribution keys) {
    return keys.getOwnedRange().split(SCAN_KEY_COUNT);
  }
}
