package io.cellgate.cli.isolation;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.queryRows;

import io.cellgate.cli.harness.MySqlServer;
import io.cellgate.cli.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/** A database on cellgate or MySQL, with a connection for each transaction of a schedule. */
final class Database implements AutoCloseable {
  private static final int CONNECTION_COUNT = 4;

  /**
   * cellgate lists no lock waits. A slow statement taken for a blocked one only alters the order.
   */
  private static final Duration ASSUMED_BLOCKED_AFTER = Duration.ofMillis(120);

  final ExecutorService executor = Executors.newCachedThreadPool();
  private final Connection control;
  private final boolean isMySql;
  private final List<Connection> connections = new ArrayList<>();
  private final List<String> connectionIds = new ArrayList<>();
  private boolean isIndexed;

  private Database(Connection control, boolean isMySql) throws SQLException {
    this.control = control;
    this.isMySql = isMySql;
    execute(control, "CREATE TABLE t (id INT PRIMARY KEY, v INT NOT NULL)");
  }

  static Database createOn(TestCluster cluster, String name) throws SQLException {
    Database database = new Database(cluster.connect("a", name), false);
    execute(database.control, "SET read_mode = 'primary'");
    for (int index = 0; index < CONNECTION_COUNT; index++) {
      database.addConnection(cluster.connect(List.of("a", "b", "c").get(index % 3), name));
    }
    return database;
  }

  static Database createOn(MySqlServer server, String name) throws SQLException {
    try (Connection connection = server.connect("")) {
      execute(connection, "CREATE DATABASE " + name);
    }
    Database database = new Database(server.connect(name), true);
    for (int index = 0; index < CONNECTION_COUNT; index++) {
      database.addConnection(server.connect(name));
    }
    return database;
  }

  Connection getConnection(int transaction) {
    return connections.get(transaction);
  }

  /** Loads the table and begins each transaction of {@code schedule}. */
  void prepare(Schedule schedule) throws SQLException {
    if (isIndexed != schedule.isIndexed()) {
      isIndexed = schedule.isIndexed();
      execute(control, isIndexed ? "CREATE INDEX by_value ON t (v)" : "DROP INDEX by_value ON t");
    }
    execute(control, "DELETE FROM t", schedule.setUp());
    for (int transaction = 0; transaction < schedule.programs().size(); transaction++) {
      String level = schedule.programs().get(transaction).level().getSql();
      execute(getConnection(transaction), "SET TRANSACTION ISOLATION LEVEL " + level, "BEGIN");
    }
  }

  List<String> readTable() throws SQLException {
    return queryRows(control, "SELECT id, v FROM t ORDER BY id");
  }

  /**
   * Returns whether all of {@code transactions} wait for locks, {@code idle} after the last event.
   */
  boolean areBlocked(Stream<Integer> transactions, Duration idle) throws SQLException {
    if (!isMySql) {
      return idle.compareTo(ASSUMED_BLOCKED_AFTER) > 0;
    }
    return queryRows(
            control,
            "SELECT processlist_id FROM performance_schema.data_lock_waits JOIN performance_schema.threads ON thread_id = requesting_thread_id")
        .containsAll(transactions.map(connectionIds::get).toList());
  }

  @Override
  public void close() throws SQLException {
    for (Connection connection : connections) {
      connection.abort(Runnable::run);
    }
    control.close();
    executor.close();
  }

  private void addConnection(Connection connection) throws SQLException {
    connections.add(connection);
    connectionIds.add(queryRows(connection, "SELECT CONNECTION_ID()").getFirst());
  }
}
