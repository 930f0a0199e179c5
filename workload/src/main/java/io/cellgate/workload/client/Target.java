package io.cellgate.workload.client;

import io.cellgate.workload.protocol.ClientSettings;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongToIntFunction;

/**
 * The cluster under test, as its clients know it.
 *
 * @param shardFunction returns the shard of a BIGINT key. It only groups rows; no check relies on
 *     it
 */
public record Target(
    ConnectionFactory connectionFactory,
    ClientSettings clientSettings,
    List<RouterAddress> routers,
    int shardCount,
    LongToIntFunction shardFunction) {
  private static final int PARALLEL_CONNECTION_COUNT = 12;

  /** Processes one item on a connection that no other thread uses. */
  public interface ItemTask<T> {
    void run(RetryingConnection connection, T item) throws SQLException, InterruptedException;
  }

  public Target withAccount(String user, String password) {
    return new Target(
        connectionFactory.withAccount(user, password),
        new ClientSettings(user, password, clientSettings.authorityFile()),
        routers,
        shardCount,
        shardFunction);
  }

  public RetryingConnection openRetryingConnection() {
    return new RetryingConnection(connectionFactory, routers, 0);
  }

  /** Runs {@code task} for every item, over several connections. Stops at the first error. */
  public <T> void runInParallel(List<T> items, ItemTask<T> task)
      throws SQLException, InterruptedException {
    runInParallel(items, PARALLEL_CONNECTION_COUNT, task);
  }

  public <T> void runInParallel(List<T> items, int connectionCount, ItemTask<T> task)
      throws SQLException, InterruptedException {
    Queue<T> pendingItems = new ConcurrentLinkedQueue<>(items);
    List<Tasks.Task> workers = new ArrayList<>();
    for (int i = 0; i < connectionCount; i++) {
      RetryingConnection connection = new RetryingConnection(connectionFactory, routers, i);
      workers.add(() -> {
        try (connection) {
          for (T item = pendingItems.poll(); item != null; item = pendingItems.poll()) {
            task.run(connection, item);
          }
        }
      });
    }
    Tasks.runAll(workers, List.of());
  }
}
