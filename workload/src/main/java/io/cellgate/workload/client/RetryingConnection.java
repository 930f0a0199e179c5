package io.cellgate.workload.client;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs idempotent setup and reconciliation work with {@code read_mode = 'primary'}. After a
 * transient error it retries on a new connection to the next router. Not thread-safe.
 */
public final class RetryingConnection implements AutoCloseable {
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(60);

  /** Work that may run more than once. */
  public interface Work<T> {
    T run(Connection connection) throws SQLException;
  }

  private final ConnectionFactory connectionFactory;
  private final List<RouterAddress> routers;
  private int routerIndex;
  private @Nullable Connection connection;

  public RetryingConnection(
      ConnectionFactory connectionFactory, List<RouterAddress> routers, int firstRouterIndex) {
    this.connectionFactory = connectionFactory;
    this.routers = routers;
    this.routerIndex = firstRouterIndex;
  }

  public <T> T run(Work<T> work) throws SQLException, InterruptedException {
    return Retries.runWithRetries(() -> {
      try {
        return work.run(getConnection());
      } catch (SQLException e) {
        close();
        routerIndex++;
        throw e;
      }
    });
  }

  public void execute(String sql) throws SQLException, InterruptedException {
    run(connected -> {
      Statements.execute(connected, sql);
      return true;
    });
  }

  private Connection getConnection() throws SQLException {
    if (connection == null) {
      connection =
          connectionFactory.open(routers.get(routerIndex % routers.size()), SOCKET_TIMEOUT);
      Statements.execute(connection, "SET read_mode = 'primary'");
    }
    return connection;
  }

  @Override
  public void close() {
    ConnectionFactory.closeQuietly(connection);
    connection = null;
  }
}
