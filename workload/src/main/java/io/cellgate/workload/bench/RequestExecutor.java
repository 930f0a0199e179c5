package io.cellgate.workload.bench;

import io.cellgate.workload.check.Checker;
import io.cellgate.workload.check.MonotonicReadChecker;
import io.cellgate.workload.check.OrderChecker;
import io.cellgate.workload.check.OrderWrite;
import io.cellgate.workload.check.VersionChecker;
import io.cellgate.workload.client.RouterAddress;
import io.cellgate.workload.client.SqlErrors;
import io.cellgate.workload.marketplace.MarketplaceSession;
import io.cellgate.workload.marketplace.Order;
import io.cellgate.workload.marketplace.OrderEvent;
import io.cellgate.workload.marketplace.OrderTable;
import io.cellgate.workload.marketplace.VersionedRow;
import io.cellgate.workload.marketplace.VersionedTable;
import io.cellgate.workload.marketplace.ZipfKeys;
import io.cellgate.workload.report.RequestClass;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** Sends the marketplace's requests on one connection, and has every answer checked. */
final class RequestExecutor {
  private static final double PLACEMENT_SHARE_OF_SINGLE_SHARD_WRITES = 0.1;
  private static final double REFUND_SHARE_OF_CROSS_SHARD_WRITES = 0.1;

  private final MarketplaceSession session;
  private final RouterAddress router;
  private final ZipfKeys keys;
  private final Checker checker;
  private final RecentWrites recentWrites;
  private final MonotonicReadChecker monotonicReadChecker;
  private final RandomGenerator random = new SplittableRandom();

  private RequestExecutor(RunContext context, RouterAddress router, MarketplaceSession session) {
    this.session = session;
    this.router = router;
    this.keys = context.options().dataset().getRowKeys();
    this.checker = context.checker();
    this.recentWrites = context.recentWrites();
    this.monotonicReadChecker = new MonotonicReadChecker(checker.getFindings());
  }

  static RequestExecutor connect(RunContext context, RouterAddress router) throws SQLException {
    BenchmarkOptions options = context.options();
    MarketplaceSession session =
        new MarketplaceSession(
            context.connectionFactory().open(router, options.requestTimeout()), options.dataset());
    try {
      session.setToken(context.initialToken());
    } catch (SQLException e) {
      session.close();
      throw e;
    }
    return new RequestExecutor(context, router, session);
  }

  RouterAddress getRouter() {
    return router;
  }

  MarketplaceSession getSession() {
    return session;
  }

  /** Runs one request, and returns the number of reads in it. */
  int executeRequest(RequestClass requestClass) throws SQLException {
    return switch (requestClass) {
      case POINT_READ -> {
        readRows(drawTable(), keys.drawKey(random));
        yield 1;
      }
      case READ_TRANSACTION -> readInTransaction(Mix.drawTransactionKeyCount(random));
      case TOKEN_READ -> {
        readWithToken();
        yield 1;
      }
      case SINGLE_SHARD_WRITE -> {
        if (random.nextDouble() < PLACEMENT_SHARE_OF_SINGLE_SHARD_WRITES) {
          recentWrites.addAcknowledgedOrder(OrderEvent.PLACEMENT, placeOrder());
        } else {
          updateRow();
        }
        yield 0;
      }
      case CROSS_SHARD_WRITE -> {
        payOrRefund();
        yield 0;
      }
      case FILTERED_READ, WAITING_READ, HOT_ROW_WRITE ->
          throw new IllegalArgumentException(requestClass + " is not a marketplace request class");
    };
  }

  int readFilteredRow(LongPredicate keyFilter) throws SQLException {
    long key = keys.drawKey(random);
    while (!keyFilter.test(key)) {
      key = keys.drawKey(random);
    }
    readRows(drawTable(), key);
    return 1;
  }

  /** Any answer is wrong: it reflects less than {@code token} demands. */
  int readWithUnreachedToken(String token) throws SQLException {
    VersionedTable table = drawTable();
    checker
        .getVersionChecker(table)
        .checkToken(
            session.readRowWithToken(table, keys.drawKey(random), token), Integer.MAX_VALUE);
    return 1;
  }

  int updateHotRow() throws SQLException {
    updateRow(VersionedTable.LISTINGS, keys.getOwnedRange().first());
    return 0;
  }

  /** Makes the writes that the first token reads and read-only transactions refer to. */
  void makeInitialWrites() throws SQLException {
    updateRow();
    payOrRefund();
  }

  private void readRows(VersionedTable table, long... rowKeys) throws SQLException {
    long sendTimeNanos = System.nanoTime();
    checkRead(table, rowKeys, session.readRows(table, rowKeys), sendTimeNanos);
  }

  private void readWithToken() throws SQLException {
    RecentWrites.Update update = recentWrites.getUpdateForReader(router);
    long sendTimeNanos = System.nanoTime();
    List<VersionedRow> rows =
        session.readRowWithToken(update.table(), update.key(), update.token());
    checkRead(update.table(), new long[] {update.key()}, rows, sendTimeNanos);
    checker.getVersionChecker(update.table()).checkToken(rows, update.minVersion());
  }

  private void checkRead(
      VersionedTable table, long[] rowKeys, List<VersionedRow> rows, long sendTimeNanos) {
    checker.getVersionChecker(table).checkRead(rowKeys, rows, sendTimeNanos);
    monotonicReadChecker.checkRead(table, rows);
  }

  /** Reads a recent cross-shard write's rows first and last, which a moving cut would separate. */
  private int readInTransaction(int keyCount) throws SQLException {
    OrderWrite write = recentWrites.drawCrossShardWrite(random);
    List<OrderTable> tables = write.getEvent().getTables();
    int otherKeyCount = keyCount - Mix.MIN_TRANSACTION_KEY_COUNT;
    session.beginReadOnly();
    List<Order> buyerRows = session.readOrderRows(tables.getFirst(), write.getOrder());
    if (otherKeyCount > 0) {
      readRows(VersionedTable.BUYERS, keys.drawKey(random));
    }
    if (otherKeyCount > 1) {
      readRows(VersionedTable.LISTINGS, drawDistinctKeys(otherKeyCount - 1));
    }
    long sendTimeNanos = System.nanoTime();
    List<Order> sellerRows = session.readOrderRows(tables.getLast(), write.getOrder());
    checker.getOrderChecker().checkRead(write, buyerRows, sellerRows, sendTimeNanos);
    session.commit();
    return Mix.getTransactionSelectCount(keyCount);
  }

  private void updateRow() throws SQLException {
    updateRow(drawTable(), keys.drawKey(random));
  }

  private void updateRow(VersionedTable table, long key) throws SQLException {
    VersionChecker versionChecker = checker.getVersionChecker(table);
    int minVersion = versionChecker.recordUpdateStart(key);
    int rowCount;
    try {
      rowCount = session.updateRow(table, key);
    } catch (SQLException e) {
      if (SqlErrors.isRefusal(e)) {
        versionChecker.recordRefusal(key);
      }
      throw e;
    }
    versionChecker.checkUpdateCount(key, rowCount);
    versionChecker.recordAcknowledgement(key, System.nanoTime());
    recentWrites.addUpdate(
        new RecentWrites.Update(router, table, key, minVersion, session.getToken()));
  }

  private Order placeOrder() throws SQLException {
    Order order = checker.getOrderChecker().createOrder();
    writeOrderEvent(OrderEvent.PLACEMENT, order);
    return order;
  }

  private void payOrRefund() throws SQLException {
    Order paidOrder =
        random.nextDouble() < REFUND_SHARE_OF_CROSS_SHARD_WRITES
            ? recentWrites.pollPaidOrder()
            : null;
    if (paidOrder != null) {
      writeOrderEvent(OrderEvent.REFUND, paidOrder);
      return;
    }
    Order unpaidOrder = recentWrites.pollUnpaidOrder();
    Order order = unpaidOrder == null ? placeOrder() : unpaidOrder;
    writeOrderEvent(OrderEvent.PAYMENT, order);
    recentWrites.addAcknowledgedOrder(OrderEvent.PAYMENT, order);
  }

  private void writeOrderEvent(OrderEvent event, Order order) throws SQLException {
    OrderChecker orderChecker = checker.getOrderChecker();
    OrderWrite write = orderChecker.recordStart(event, order);
    if (event != OrderEvent.PLACEMENT) {
      recentWrites.addCrossShardWrite(write);
    }
    try {
      session.writeOrderEvent(event, order);
    } catch (SQLException e) {
      if (SqlErrors.isRefusal(e)) {
        orderChecker.recordRefusal(write);
      }
      throw e;
    }
    orderChecker.recordAcknowledgement(write, System.nanoTime());
  }

  private VersionedTable drawTable() {
    return random.nextBoolean() ? VersionedTable.BUYERS : VersionedTable.LISTINGS;
  }

  private long[] drawDistinctKeys(int keyCount) {
    return LongStream.generate(() -> keys.drawKey(random))
        .distinct()
        .limit(Math.min(keyCount, Math.ceilDiv(keys.getOwnedRange().getSize(), 2)))
        .toArray();
  }
}
