package io.cellgate.cli.export;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Payments and refunds from every site, each on a buyer's and a seller's shard. */
final class PaymentTraffic implements AutoCloseable {
  private static final List<String> SITES = List.of("a", "b", "c");
  private static final int CLIENTS_PER_SITE = 2;
  private static final int MIN_NEW_PAYMENT_COUNT = 10;

  private final ExecutorService clients = Executors.newCachedThreadPool();
  private final AtomicLong lastOrderId = new AtomicLong();
  private final AtomicLong paymentCount = new AtomicLong();
  private final TestCluster cluster;
  private final String database;
  private volatile boolean closed;

  PaymentTraffic(TestCluster cluster, String database) {
    this.cluster = cluster;
    this.database = database;
    for (int client = 0; client < CLIENTS_PER_SITE; client++) {
      SITES.forEach(site -> clients.execute(() -> runClient(site)));
    }
  }

  /** Returns the number of acknowledged payments. */
  long getPaymentCount() {
    return paymentCount.get();
  }

  /** Returns a token that covers every acknowledged payment, through site c. */
  String getToken() throws SQLException {
    try (Connection connection = cluster.connect("c", database)) {
      Queries.execute(connection, "SET read_mode = 'primary'", "SELECT COUNT(*) FROM payments");
      return Queries.queryRows(connection, "SELECT @@position_token").getFirst();
    }
  }

  void waitForCommits() {
    long expectedCount = paymentCount.get() + MIN_NEW_PAYMENT_COUNT;
    Waiting.waitUntil("payments commit", () -> paymentCount.get() >= expectedCount);
  }

  @Override
  public void close() {
    closed = true;
    clients.close();
  }

  private void runClient(String site) {
    while (!closed) {
      try (Connection connection = cluster.connect(site, database)) {
        while (!closed) {
          commitOrder(connection, lastOrderId.incrementAndGet());
        }
      } catch (SQLException _) {
        // Faults refuse or interrupt transactions. Each must still be all or nothing.
        LockSupport.parkNanos(MILLISECONDS.toNanos(200));
      }
    }
  }

  private void commitOrder(Connection connection, long orderId) throws SQLException {
    boolean isRefund = orderId % 5 == 0;
    long sellerId = 1 + orderId % 97;
    long cents = 100 + orderId * 37 % 5000;
    String values =
        " VALUES (%s, %s, %s, %s)".formatted(orderId, 1 + orderId % 997, sellerId, cents);
    Queries.execute(
        connection,
        "BEGIN",
        "INSERT INTO " + (isRefund ? "refunds" : "payments") + values,
        "INSERT INTO " + (isRefund ? "seller_debits" : "seller_credits") + values,
        "UPDATE seller_balances SET balance_cents = balance_cents + %s WHERE seller_id = %s AND stripe = 0"
            .formatted(isRefund ? -cents : cents, sellerId),
        "COMMIT");
    if (!isRefund) {
      paymentCount.incrementAndGet();
    }
  }
}
