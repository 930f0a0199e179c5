package io.cellgate.cli.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Statements whose pages end among deleted rows. */
class DeletedRowsIT {
  private static final int LAST_ID = 19_999;

  private final TestCluster cluster = TestCluster.getShared();

  @Test
  void scansContinueBeyondLongRunsOfDeletedRows() throws SQLException {
    try (Connection connection = cluster.connect("a", cluster.createDatabase())) {
      Queries.execute(
          connection,
          "CREATE TABLE queues (id INT PRIMARY KEY)",
          "INSERT INTO queues VALUES (1)",
          "CREATE TABLE jobs (queue INT, id INT, v INT, PRIMARY KEY (queue, id), KEY (queue, v))",
          IntStream.rangeClosed(0, LAST_ID)
              .mapToObj(id -> "(1, %d, %d)".formatted(id, id))
              .collect(Collectors.joining(",", "INSERT INTO jobs VALUES ", "")),
          "BEGIN",
          "DELETE FROM jobs WHERE id NOT IN (9999, 10000)");
      assertRemainingRows(connection);
      Queries.execute(connection, "COMMIT");
      assertRemainingRows(connection);

      Queries.execute(
          connection,
          "CREATE INDEX by_value ON jobs (v)",
          "INSERT INTO jobs VALUES (1, 5000, 5000)",
          "DELETE FROM jobs ORDER BY id DESC LIMIT 1");
      assertThat(Queries.queryRows(connection, "SELECT id FROM jobs WHERE v >= 0 ORDER BY v"))
          .containsExactly("5000", "9999");
    }
  }

  private static void assertRemainingRows(Connection connection) throws SQLException {
    for (String column : new String[] {"id", "v"}) {
      String query = "SELECT id FROM jobs WHERE queue = 1 ORDER BY " + column;
      assertThat(Queries.queryRows(connection, query)).containsExactly("9999", "10000");
      assertThat(Queries.queryRows(connection, query + " DESC LIMIT 1")).containsExactly("10000");
    }
    assertThat(
            Queries.queryRows(
                connection,
                "SELECT j.id FROM queues q LEFT JOIN jobs j ON j.queue = q.id AND j.id < 9999"))
        .containsExactly("null");
  }
}
