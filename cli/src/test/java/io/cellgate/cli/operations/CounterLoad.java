package io.cellgate.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * A client in each of some sites increments its own rows and reads them back. Any error fails it.
 */
final class CounterLoad implements AutoCloseable {
  private static final int ROWS_PER_CLIENT = 16;

  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<Future<Long>> clients = new ArrayList<>();
  private volatile boolean isStopped;

  /** Creates the table {@code counters} if it does not exist, and starts the clients. */
  CounterLoad(TestCluster cluster, String... sites) throws SQLException {
    try (Connection connection = cluster.connect(sites[0])) {
      Queries.execute(
          connection, "CREATE TABLE IF NOT EXISTS counters (id INT PRIMARY KEY, value BIGINT)");
    }
    for (String site : sites) {
      int firstId = site.charAt(0) * ROWS_PER_CLIENT;
      Connection connection = cluster.connect(site);
      clients.add(executor.submit(() -> runClient(connection, firstId)));
    }
  }

  /** Returns the sum of all counters, read from the primaries. */
  static long readSum(TestCluster cluster, String site) throws SQLException {
    try (Connection connection = cluster.connect(site)) {
      Queries.execute(connection, "SET read_mode = 'strong'");
      return Long.parseLong(
          Queries.queryRows(connection, "SELECT SUM(value) FROM counters").getFirst());
    }
  }

  /** Returns the number of acknowledged increments, or throws the first error of a client. */
  long stopClients() throws ExecutionException, InterruptedException {
    isStopped = true;
    long incrementCount = 0;
    for (Future<Long> client : clients) {
      incrementCount += client.get();
    }
    return incrementCount;
  }

  @Override
  public void close() {
    isStopped = true;
    executor.close();
  }

  private long runClient(Connection connection, int firstId) throws SQLException {
    Map<Integer, Long> valuesById = new HashMap<>();
    long incrementCount = 0;
    try (connection) {
      while (!isStopped || incrementCount == 0) {
        int id = firstId + (int) (incrementCount++ % ROWS_PER_CLIENT);
        Queries.execute(
            connection,
            "INSERT INTO counters VALUES ("
                + id
                + ", 1) ON DUPLICATE KEY UPDATE value = value + 1");
        long value =
            Long.parseLong(
                Queries.queryRows(connection, "SELECT value FROM counters WHERE id = " + id)
                    .getFirst());
        Long previous = valuesById.put(id, value);
        if (previous != null) {
          assertThat(value).as("counter %d", id).isEqualTo(previous + 1);
        }
      }
    }
    return incrementCount;
  }
}
