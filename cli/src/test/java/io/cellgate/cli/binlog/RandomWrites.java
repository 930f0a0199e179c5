package io.cellgate.cli.binlog;

import static io.cellgate.cli.harness.Queries.execute;

import io.cellgate.cli.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Concurrent transactions on tables with foreign keys, unique keys, and no key, until closed. */
final class RandomWrites implements AutoCloseable {
  /** Gives "0 0" at every cut. */
  static final String INVARIANT_QUERY =
      """
      SELECT (SELECT SUM(balance) FROM app.accounts),
        (SELECT COUNT(*) FROM app.items WHERE order_id NOT IN (SELECT id FROM app.orders))
      """;

  private static final int ACCOUNT_COUNT = 40;
  private static final int THREADS_PER_SITE = 2;
  private static final AtomicLong NEXT_SEED = new AtomicLong();

  private final List<Thread> threads = new ArrayList<>();
  private final AtomicLong commitCount = new AtomicLong();
  private volatile boolean isClosed;

  RandomWrites(TestCluster cluster, List<String> sites) {
    for (String site : sites) {
      for (int index = 0; index < THREADS_PER_SITE; index++) {
        Random random = new Random(NEXT_SEED.incrementAndGet());
        threads.add(Thread.ofPlatform().start(() -> writeUntilClosed(cluster, site, random)));
      }
    }
  }

  static void createTables(Connection connection) throws SQLException {
    execute(
        connection,
        "CREATE TABLE accounts (id INT PRIMARY KEY, seat INT, balance BIGINT NOT NULL, UNIQUE (seat))",
        """
        CREATE TABLE orders (id INT PRIMARY KEY, account_id INT NOT NULL,
          FOREIGN KEY (account_id) REFERENCES accounts (id)) PARTITION BY KEY (account_id)
        """,
        """
        CREATE TABLE items (id BIGINT AUTO_INCREMENT PRIMARY KEY, order_id INT NOT NULL,
          FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE ON UPDATE CASCADE)
        """,
        "CREATE TABLE events (number INT, text VARCHAR(30))",
        IntStream.range(0, ACCOUNT_COUNT)
            .mapToObj(id -> "(%d, %d, 0)".formatted(id, id))
            .collect(Collectors.joining(", ", "INSERT INTO accounts VALUES ", "")));
  }

  long getCommitCount() {
    return commitCount.get();
  }

  private void writeUntilClosed(TestCluster cluster, String site, Random random) {
    while (!isClosed) {
      try (Connection connection = cluster.connect(site)) {
        while (!isClosed) {
          commitTransaction(connection, random);
          commitCount.incrementAndGet();
        }
      } catch (SQLException _) {
        // A conflict, a violated constraint or a killed router; closing rolls back.
        LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
      }
    }
  }

  static void commitTransaction(Connection connection, Random random) throws SQLException {
    int first = random.nextInt(ACCOUNT_COUNT - 1);
    int second = random.nextInt(first + 1, ACCOUNT_COUNT);
    int order = random.nextInt(60);
    int number = random.nextInt(8);
    List<String> statements =
        switch (random.nextInt(9)) {
          case 0, 1 ->
              List.of(
                  "UPDATE accounts SET balance = balance - %d WHERE id = %d"
                      .formatted(number, first),
                  "UPDATE accounts SET balance = balance + %d WHERE id = %d"
                      .formatted(number, second));
          // Swaps two unique values.
          case 2 ->
              List.of(
                  "UPDATE accounts SET seat = -1 - seat WHERE seat IN (%d, %d)"
                      .formatted(first, second),
                  "UPDATE accounts SET seat = %d + 1 + seat WHERE seat IN (%d, %d)"
                      .formatted(first + second, -1 - first, -1 - second));
          case 3 ->
              List.of(
                  "REPLACE INTO orders VALUES (%d, %d)".formatted(order, first),
                  "INSERT INTO items (order_id) VALUES (%d), (%d)".formatted(order, order));
          case 4 -> List.of("DELETE FROM orders WHERE id = " + order);
          case 5 ->
              List.of(
                  "UPDATE orders SET account_id = %d, id = id + 60 * %d WHERE id = %d"
                      .formatted(first, random.nextInt(2) * random.nextInt(1 << 20), order));
          case 6 ->
              List.of("INSERT INTO events VALUES (%d, 'a'), (%d, 'a')".formatted(number, number));
          case 7 -> List.of("DELETE FROM events WHERE number = %d LIMIT 1".formatted(number));
          default ->
              List.of(
                  "SAVEPOINT unchanged",
                  "UPDATE accounts SET balance = balance + 5 WHERE id = " + first,
                  "ROLLBACK TO unchanged",
                  "UPDATE accounts SET balance = balance - 1 WHERE id = " + first,
                  "UPDATE accounts SET balance = balance + 1 WHERE id = " + second);
        };
    execute(connection, "BEGIN");
    execute(connection, statements.toArray(String[]::new));
    execute(connection, "COMMIT");
  }

  @Override
  public void close() throws InterruptedException {
    isClosed = true;
    for (Thread thread : threads) {
      thread.join();
    }
  }
}
