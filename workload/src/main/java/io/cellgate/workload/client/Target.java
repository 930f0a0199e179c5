package io.cellgate.workload.client;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The cluster under test, as its clients know it. */
public record Target(
    ConnectionFactory connectionFactory, List<RouterAddress> routers, int shardCount) {
  private static final int PARALLEL_CONNECTION_COUNT = 12;

  /** Processes one item on a connection that no other thread uses. */
  public interface ItemTask<T> {
    void run(RetryingConnection connection, T item) throws SQLException, InterruptedException;
  }

  public RetryingConnection openRetryingConnection() {
    return new RetryingConnection(connectionFactory, routers, 0);
  }

  /** Runs {@code task} for every item, over several connections. Stops at the first error. */
  public <T> void runInParallel(List<T> items, ItemTask<T> task)
      throws SQLException, InterruptedException {
    Queue<T> pendingItems = new ConcurrentLinkedQueue<>(items);
    List<Tasks.Task> workers = new ArrayList<>();
    for (int i = 0; i < PARALLEL_CONNECTION_COUNT; i++) {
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
