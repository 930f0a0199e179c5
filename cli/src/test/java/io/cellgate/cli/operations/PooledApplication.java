package io.cellgate.cli.operations;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Threads that write a row of the table {@code events} and read it back, with no retries. */
final class PooledApplication implements AutoCloseable {
  private static final int THREAD_COUNT = 3;
  private static final AtomicInteger LAST_ROW_ID = new AtomicInteger();

  private final HikariDataSource pool;
  private final Duration thinkTime;
  private final ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT);
  private final List<String> errors = new CopyOnWriteArrayList<>();
  private final AtomicReferenceArray<String> routerByThread =
      new AtomicReferenceArray<>(THREAD_COUNT);
  private volatile boolean isClosed;

  PooledApplication(Properties settings) {
    this(settings, Duration.ofMillis(10));
  }

  PooledApplication(Properties settings, Duration thinkTime) {
    this.thinkTime = thinkTime;
    pool = new HikariDataSource(new HikariConfig(settings));
    IntStream.range(0, THREAD_COUNT).forEach(index -> threads.execute(() -> runThread(index)));
  }

  /** Returns whether the last request of each thread succeeded on one of {@code routerIds}. */
  boolean isServedBy(String... routerIds) {
    return IntStream.range(0, THREAD_COUNT)
        .mapToObj(index -> String.valueOf(routerByThread.get(index)))
        .allMatch(List.of(routerIds)::contains);
  }

  List<String> takeErrors() {
    List<String> taken = List.copyOf(errors);
    errors.clear();
    return taken;
  }

  @Override
  public void close() {
    isClosed = true;
    threads.close();
    pool.close();
  }

  private void runThread(int index) {
    while (!isClosed) {
      try (Connection connection = pool.getConnection()) {
        routerByThread.set(index, runRequest(connection));
      } catch (SQLException e) {
        routerByThread.set(index, null);
        errors.add(e.getErrorCode() + " " + e.getMessage());
      }
      LockSupport.parkNanos(thinkTime.toNanos());
    }
  }

  /** Returns the id of the router that served it. */
  private static String runRequest(Connection connection) throws SQLException {
    int id = LAST_ROW_ID.incrementAndGet();
    try (Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.execute("INSERT INTO events VALUES (" + id + ")");
      connection.setAutoCommit(true);
      try (ResultSet row =
          statement.executeQuery("SELECT @@hostname FROM events WHERE id = " + id)) {
        if (!row.next()) {
          throw new SQLException("The committed row " + id + " is missing");
        }
        return row.getString(1);
      }
    }
  }
}
