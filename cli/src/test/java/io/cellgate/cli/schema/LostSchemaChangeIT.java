package io.cellgate.cli.schema;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.DataLoss;
import io.cellgate.cli.harness.Layouts;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.server.config.NodeLayout;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A forced recovery that loses DDL on one of two shards. */
class LostSchemaChangeIT {
  @ParameterizedTest
  @MethodSource(Layouts.SOURCE)
  void restoresCatalogAndIndexWithoutOperator(NodeLayout layout) throws SQLException {
    try (TestCluster cluster = TestCluster.start(2, layout);
        Connection connection = cluster.connect("a")) {
      execute(
          connection,
          "CREATE TABLE t (id INT PRIMARY KEY, code INT)",
          IntStream.range(0, 20)
              .mapToObj(id -> "(" + id + ", 1)")
              .collect(Collectors.joining(",", "INSERT INTO t VALUES ", "")));
      Waiting.waitUntil(
          "the insert is resolved",
          () -> cluster.runCommand("cluster", "in-doubt").output().contains("No transaction"));
      DataLoss dataLoss = DataLoss.stopSurvivors(cluster, "shard-0-c-0");
      execute(
          connection,
          "ALTER TABLE t ADD extra INT DEFAULT 2, ADD INDEX by_code (code)",
          "CREATE TABLE second (id INT PRIMARY KEY)");
      assertThat(queryRows(connection, "SELECT COUNT(*) FROM second")).containsExactly("0");
      dataLoss.discardLaterWrites();

      for (String site : List.of("a", "b", "c")) {
        try (Connection reader = cluster.connect(site)) {
          Waiting.waitUntil("the index is read through site " + site, () -> readsIndex(reader));
          assertThat(
                  queryRows(
                      reader, "SELECT SUM(extra) FROM t FORCE INDEX (by_code) WHERE code = 1"))
              .containsExactly("40");
          assertThat(queryRows(reader, "SELECT COUNT(*) FROM second")).containsExactly("0");
        }
      }
    }
  }

  /** Before the repair, shard 0 refuses the query; until the rebuild, the index is unknown. */
  private static boolean readsIndex(Connection connection) {
    String query = "SELECT id FROM t FORCE INDEX (by_code) WHERE code = 1";
    try {
      assertThat(queryRows(connection, query)).hasSize(20);
      return queryRows(connection, "EXPLAIN " + query, "index").contains("by_code");
    } catch (SQLException e) {
      assertThat(e.getErrorCode()).as(e.getMessage()).isIn(1176, 1412, 9001, 9003);
      return false;
    }
  }
}
