package io.cellgate.cli.promises;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.workload.client.Statements;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A table of counters in groups. A group's rows lie on several shards and are only incremented
 * together, so every reader must find them equal.
 */
record CounterTable(TestCluster cluster, TestCluster.Driver driver, String database) {
  static final int GROUP_COUNT = 9;
  static final int GROUP_SIZE = 12;

  /** Creates the table, and returns once every site reads it. */
  static CounterTable create(TestCluster cluster, TestCluster.Driver driver) throws SQLException {
    cluster.waitUntilServing();
    CounterTable table = new CounterTable(cluster, driver, cluster.createDatabase());
    try (Connection connection = table.connect("a")) {
      Statements.execute(
          connection, "CREATE TABLE counters (id INT PRIMARY KEY, count_value BIGINT NOT NULL)");
      Statements.execute(
          connection,
          IntStream.range(0, GROUP_COUNT * GROUP_SIZE)
              .mapToObj(id -> "(" + id + ", 0)")
              .collect(Collectors.joining(", ", "INSERT INTO counters VALUES ", "")));
    }
    for (String site : cluster.getConfig().getTopology().getSites()) {
      Waiting.waitUntil(
          "site " + site + " reads the table",
          () -> {
            try (Connection connection = table.connect(site)) {
              return readValues(connection, 0).size() == GROUP_SIZE;
            }
          });
    }
    return table;
  }

  Connection connect(String site) throws SQLException {
    return cluster.connect(driver, site, database);
  }

  Connection connectToPrimaries(String site) throws SQLException {
    Connection connection = connect(site);
    Statements.execute(connection, "SET read_mode = 'primary'");
    return connection;
  }

  /** Commits one cross-shard transaction. */
  static void incrementGroup(Connection connection, int group) throws SQLException {
    Statements.execute(
        connection,
        "UPDATE counters SET count_value = count_value + 1 WHERE " + getCondition(group));
  }

  /** Reads a group in one statement, and asserts that its rows are equal. */
  static long readGroup(Connection connection, int group) throws SQLException {
    return getOnlyValue(readValues(connection, group));
  }

  /** Reads a group with one statement per row, and asserts that its rows are equal. */
  static long readGroupInTransaction(Connection connection, int group) throws SQLException {
    Statements.execute(connection, "START TRANSACTION READ ONLY");
    List<Long> values = readRowByRow(connection, group);
    Statements.execute(connection, "COMMIT");
    return getOnlyValue(values);
  }

  static List<Long> readRowByRow(Connection connection, int group) throws SQLException {
    List<Long> values = new ArrayList<>();
    try (PreparedStatement statement =
        connection.prepareStatement("SELECT count_value FROM counters WHERE id = ?")) {
      for (int i = 0; i < GROUP_SIZE; i++) {
        statement.setInt(1, group * GROUP_SIZE + i);
        values.addAll(Statements.mapRows(statement.executeQuery(), row -> row.getLong(1)));
      }
    }
    return values;
  }

  static long getOnlyValue(List<Long> values) {
    assertThat(values)
        .as("the rows of one group")
        .hasSize(GROUP_SIZE)
        .containsOnly(values.getFirst());
    return values.getFirst();
  }

  private static List<Long> readValues(Connection connection, int group) throws SQLException {
    return Statements.queryRows(
        connection,
        "SELECT count_value FROM counters WHERE " + getCondition(group),
        row -> row.getLong(1));
  }

  private static String getCondition(int group) {
    return "id BETWEEN %s AND %s".formatted(group * GROUP_SIZE, (group + 1) * GROUP_SIZE - 1);
  }
}
