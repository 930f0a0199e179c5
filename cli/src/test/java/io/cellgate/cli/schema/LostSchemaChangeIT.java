package io.cellgate.cli.schema;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.server.config.NodeLayout;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A forced recovery that loses DDL on one of two shards, which therefore share no node. */
class LostSchemaChangeIT {
  private static final String SURVIVOR = "shard-0-c-0";
  private static final String[] LOST_REPLICAS = {
    "shard-0-a-0", "shard-0-a-1", "shard-0-b-0", "shard-0-b-1"
  };

  @Test
  void restoresCatalogAndIndexWithoutOperator() throws SQLException {
    try (TestCluster cluster = TestCluster.start(2, NodeLayout.NODE_PER_REPLICA);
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
      long committedIndex =
          cluster.getStatus().findPrimary(0).state().replication().committedIndex();
      Waiting.waitUntil(
          "the survivor has the rows",
          () -> cluster.getStatus().getReplica(SURVIVOR).state().appliedIndex() >= committedIndex);
      cluster.kill(SURVIVOR);
      execute(
          connection,
          "ALTER TABLE t ADD extra INT DEFAULT 2, ADD INDEX by_code (code)",
          "CREATE TABLE second (id INT PRIMARY KEY)");
      assertThat(queryRows(connection, "SELECT COUNT(*) FROM second")).containsExactly("0");
      cluster.kill(LOST_REPLICAS);
      Arrays.stream(LOST_REPLICAS).forEach(cluster::wipe);
      cluster.startStopped();

      cluster
          .runCommand("cluster", "force-recovery", "--shard", "0", "--accept-data-loss")
          .requireSuccess();
      cluster.waitUntilServing();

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
