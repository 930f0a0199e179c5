package io.cellgate.cli.transactions;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.cli.harness.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;

/** A connection whose statements can be left waiting for a lock. */
record Client(Connection connection) implements AutoCloseable {
  private static final long BLOCKED_MILLIS = 200;

  /**
   * Returns the last statement's rows between commas, its affected row count, or "error" and the
   * code of the first statement that fails.
   */
  String run(String... statements) {
    String result = "";
    try (Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        result =
            statement.execute(sql)
                ? String.join(",", Queries.readRows(statement.getResultSet()))
                : String.valueOf(statement.getUpdateCount());
      }
      return result;
    } catch (SQLException e) {
      return "error " + e.getErrorCode();
    }
  }

  /** Like {@link #run}, for steps that only prepare an assertion. */
  void execute(String... statements) throws SQLException {
    Queries.execute(connection, statements);
  }

  void begin(String level) throws SQLException {
    execute("SET TRANSACTION ISOLATION LEVEL " + level, "BEGIN");
  }

  Future<String> start(String... statements) {
    return CompletableFuture.supplyAsync(() -> run(statements), Thread.ofVirtual()::start);
  }

  /** Starts {@code statements}, and asserts that they do not finish. */
  Future<String> startBlocked(String... statements) {
    Future<String> result = start(statements);
    assertThatThrownBy(() -> result.get(BLOCKED_MILLIS, MILLISECONDS), "%s", List.of(statements))
        .isInstanceOf(TimeoutException.class);
    return result;
  }

  static String await(Future<String> result) throws Exception {
    return result.get(60, SECONDS);
  }

  @Override
  public void close() throws SQLException {
    connection.abort(Runnable::run);
  }
}
