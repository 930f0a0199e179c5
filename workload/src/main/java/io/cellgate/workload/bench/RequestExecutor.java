package io.cellgate.workload.bench;

import io.cellgate.workload.check.Checker;
import io.cellgate.workload.check.MonotonicReadChecker;
import io.cellgate.workload.check.OrderChecker;
import io.cellgate.workload.check.OrderWrite;
import io.cellgate.workload.check.VersionChecker;
import io.cellgate.workload.client.RouterAddress;
import io.cellgate.workload.client.SqlErrors;
import io.cellgate.workload.marketplace.KeyDistribution;
import io.cellgate.workload.marketplace.MarketplaceSession;
import io.cellgate.workload.marketplace.Order;
import io.cellgate.workload.marketplace.OrderEvent;
import io.cellgate.workload.marketplace.OrderTable;
import io.cellgate.workload.marketplace.VersionedRow;
import io.cellgate.workload.marketplace.VersionedTable;
import io.cellgate.workload.report.RequestClass;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends the marketplace's requests on one connection, and has every answer checked. The future of a
 * request returns the number of reads in it.
 */
final class RequestExecutor {
  private static final double PLACEMENT_SHARE_OF_SINGLE_SHARD_WRITES = 0.1;
  private static final double REFUND_SHARE_OF_CROSS_SHARD_WRITES = 0.1;
  private static final CompletableFuture<Integer> NO_READ = CompletableFuture.completedFuture(0);

  private final MarketplaceSession session;
  private final RouterAddress router;
  private final KeyDistribution keys;
  private final boolean readsAllKeys;
  private final Checker checker;
  private final RecentWrites recentWrites;
  private final MonotonicReadChecker monotonicReadChecker;
  private final RandomGenerator random = new SplittableRandom();

  RequestExecutor(RunContext context, RouterAddress router, MarketplaceSession session) {
    this.session = session;
    this.router = router;
    this.keys = context.options().dataset().getRowKeys();
    this.readsAllKeys = context.options().traffic().readKeys() == TrafficOptions.ReadKeys.ALL;
    this.checker = context.checker();
    this.recentWrites = context.recentWrites();
    this.monotonicReadChecker = new MonotonicReadChecker(checker.getFindings());
  }

  CompletableFuture<Integer> executeRequest(RequestClass requestClass) {
    return switch (requestClass) {
      case POINT_READ, NEW_CONNECTION_READ -> readRows(drawTable(), drawReadKey());
      case READ_TRANSACTION -> readInTransaction(Mix.drawTransactionKeyCount(random));
      case TOKEN_READ -> readWithToken();
      case STRONG_READ -> readCurrentRow();
      case SINGLE_SHARD_WRITE -> writeOnOneShard();
      case CROSS_SHARD_WRITE -> payOrRefund();
      case READ_AFTER_WRITE, LOGIN, FILTERED_READ, WAITING_READ, HOT_ROW_WRITE ->
          throw new IllegalArgumentException(requestClass + " is not a marketplace request class");
    };
  }

  CompletableFuture<Integer> readFilteredRow(LongPredicate keyFilter) {
    long key = drawReadKey();
    while (!keyFilter.test(key)) {
      key = drawReadKey();
    }
    return readRows(drawTable(), key);
  }

  /** Any answer is wrong: it reflects less than {@code token} demands. */
  CompletableFuture<Integer> readWithUnreachedToken(String token) {
    VersionedTable table = drawTable();
    return session
        .readRowWithToken(table, keys.drawKey(random), token)
        .thenApply(rows -> {
          checker.getVersionChecker(table).checkToken(rows, Integer.MAX_VALUE);
          return 1;
        });
  }

  CompletableFuture<Integer> updateHotRow() {
    return updateRow(VersionedTable.LISTINGS, keys.getOwnedRange().first());
  }

  /** Makes the writes that the first token reads and read-only transactions refer to. */
  CompletableFuture<Integer> makeInitialWrites() {
    return updateRow(drawTable(), keys.drawKey(random)).thenCompose(_ -> payOrRefund());
  }

  private CompletableFuture<Integer> readRows(VersionedTable table, long... rowKeys) {
    long sendTimeNanos = System.nanoTime();
    return session
        .readRows(table, rowKeys)
        .thenApply(rows -> checkRead(table, rowKeys, rows, sendTimeNanos));
  }

  private CompletableFuture<Integer> readWithToken() {
    RecentWrites.Update update = recentWrites.getUpdateForReader(router);
    long sendTimeNanos = System.nanoTime();
    return session
        .readRowWithToken(update.table(), update.key(), update.token())
        .thenApply(rows -> {
          checker.getVersionChecker(update.table()).checkToken(rows, update.minVersion());
          return checkRead(update.table(), new long[] {update.key()}, rows, sendTimeNanos);
        });
  }

  /** The connection is in strong mode. */
  private CompletableFuture<Integer> readCurrentRow() {
    VersionedTable table = drawTable();
    VersionChecker versionChecker = checker.getVersionChecker(table);
    long[] rowKeys = {keys.drawKey(random)};
    int minVersion = versionChecker.getAcknowledgedVersion(rowKeys[0]);
    long sendTimeNanos = System.nanoTime();
    return session
        .readRows(table, rowKeys)
        .thenApply(rows -> {
          versionChecker.checkStrongRead(rows, minVersion);
          return checkRead(table, rowKeys, rows, sendTimeNanos);
        });
  }

  /** Returns the number of reads, which is 1. */
  private int checkRead(
      VersionedTable table, long[] rowKeys, List<VersionedRow> rows, long sendTimeNanos) {
    checker.getVersionChecker(table).checkRead(rowKeys, rows, sendTimeNanos);
    monotonicReadChecker.checkRead(table, rows);
    return 1;
  }

  /** Reads a recent cross-shard write's rows first and last, which a moving cut would separate. */
  private CompletableFuture<Integer> readInTransaction(int keyCount) {
    OrderWrite write = recentWrites.drawCrossShardWrite(random);
    OrderTable buyerTable = write.getEvent().getTables().getFirst();
    return session
        .beginReadOnly()
        .thenCompose(_ -> session.readOrderRows(buyerTable, write.getOrder()))
        .thenCompose(buyerRows ->
            readOtherRows(keyCount - Mix.MIN_TRANSACTION_KEY_COUNT)
                .thenCompose(_ -> readSellerRows(write, buyerRows)))
        .thenCompose(_ -> session.commit())
        .thenApply(_ -> Mix.getTransactionSelectCount(keyCount));
  }

  private CompletableFuture<Integer> readOtherRows(int keyCount) {
    CompletableFuture<Integer> buyerRead =
        keyCount > 0 ? readRows(VersionedTable.BUYERS, drawReadKey()) : NO_READ;
    return keyCount > 1
        ? buyerRead.thenCompose(
            _ -> readRows(VersionedTable.LISTINGS, drawDistinctKeys(keyCount - 1)))
        : buyerRead;
  }

  private CompletableFuture<Void> readSellerRows(OrderWrite write, List<Order> buyerRows) {
    long sendTimeNanos = System.nanoTime();
    return session
        .readOrderRows(write.getEvent().getTables().getLast(), write.getOrder())
        .thenAccept(sellerRows ->
            checker.getOrderChecker().checkRead(write, buyerRows, sellerRows, sendTimeNanos));
  }

  private CompletableFuture<Integer> writeOnOneShard() {
    return random.nextDouble() < PLACEMENT_SHARE_OF_SINGLE_SHARD_WRITES
        ? writeAndOfferOrder(OrderEvent.PLACEMENT, checker.getOrderChecker().createOrder())
        : updateRow(drawTable(), keys.drawKey(random));
  }

  private CompletableFuture<Integer> updateRow(VersionedTable table, long key) {
    VersionChecker versionChecker = checker.getVersionChecker(table);
    int minVersion = versionChecker.recordUpdateStart(key);
    return session
        .updateRow(table, key)
        .whenComplete((_, failure) -> {
          if (isRefusal(failure)) {
            versionChecker.recordRefusal(key);
          }
        })
        .thenCompose(result -> {
          versionChecker.checkUpdateCount(key, result.affectedRowCount());
          versionChecker.recordAcknowledgement(key, System.nanoTime());
          monotonicReadChecker.recordVersion(table, key, minVersion);
          return session.fetchToken();
        })
        .thenApply(token -> {
          recentWrites.addUpdate(new RecentWrites.Update(router, table, key, minVersion, token));
          return 0;
        });
  }

  private CompletableFuture<Integer> payOrRefund() {
    Order paidOrder =
        random.nextDouble() < REFUND_SHARE_OF_CROSS_SHARD_WRITES
            ? recentWrites.pollPaidOrder()
            : null;
    if (paidOrder != null) {
      return writeOrderEvent(OrderEvent.REFUND, paidOrder);
    }
    Order unpaidOrder = recentWrites.pollUnpaidOrder();
    if (unpaidOrder != null) {
      return writeAndOfferOrder(OrderEvent.PAYMENT, unpaidOrder);
    }
    Order order = checker.getOrderChecker().createOrder();
    return writeOrderEvent(OrderEvent.PLACEMENT, order)
        .thenCompose(_ -> writeAndOfferOrder(OrderEvent.PAYMENT, order));
  }

  private CompletableFuture<Integer> writeAndOfferOrder(OrderEvent event, Order order) {
    return writeOrderEvent(event, order)
        .thenApply(readCount -> {
          recentWrites.addAcknowledgedOrder(event, order);
          return readCount;
        });
  }

  private CompletableFuture<Integer> writeOrderEvent(OrderEvent event, Order order) {
    OrderChecker orderChecker = checker.getOrderChecker();
    OrderWrite write = orderChecker.recordStart(event, order);
    if (event != OrderEvent.PLACEMENT) {
      recentWrites.addCrossShardWrite(write);
    }
    return session
        .writeOrderEvent(event, order)
        .whenComplete((_, failure) -> {
          if (isRefusal(failure)) {
            orderChecker.recordRefusal(write);
          }
        })
        .thenApply(_ -> {
          orderChecker.recordAcknowledgement(write, System.nanoTime());
          return 0;
        });
  }

  private static boolean isRefusal(@Nullable Throwable failure) {
    return failure != null
        && SqlErrors.unwrapFailure(failure) instanceof SQLException error
        && SqlErrors.isRefusal(error);
  }

  private VersionedTable drawTable() {
    return random.nextBoolean() ? VersionedTable.BUYERS : VersionedTable.LISTINGS;
  }

  private long drawReadKey() {
    return readsAllKeys ? keys.drawAnyKey(random) : keys.drawKey(random);
  }

  private long[] drawDistinctKeys(int keyCount) {
    return LongStream.generate(this::drawReadKey)
        .distinct()
        .limit(Math.min(keyCount, Math.ceilDiv(keys.getOwnedRange().getSize(), 2)))
        .toArray();
  }
}
