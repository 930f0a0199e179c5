package io.cellgate.cli.operations;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.queryRows;
import static io.cellgate.cli.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.TestCluster;
import io.cellgate.core.topology.ReplicaSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Map;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** All nodes are restored from a cold backup while the routers keep running. */
class RestoredCounterIT {
  /** By table, the first write after the restore through the router whose range was lost. */
  private static final Map<String, String> FIRST_WRITES =
      Map.of(
          "generated_id", "INSERT INTO generated_id (buyer) VALUES (3)",
          "inserted_id", "INSERT INTO inserted_id VALUES (3, 130)",
          "replaced_id", "REPLACE INTO replaced_id VALUES (3, 130)",
          "updated_id", "UPDATE updated_id SET id = 130 WHERE buyer = 1");

  @Test
  void rangeThatWasReservedAfterTheBackupIsNotUsed(@TempDir Path backup)
      throws IOException, SQLException {
    try (TestCluster cluster = TestCluster.start(2);
        Connection first = cluster.connect("a");
        Connection second = cluster.connect("b")) {
      String[] nodeIds = listNodeIds(cluster);
      for (String table : FIRST_WRITES.keySet()) {
        execute(
            first,
            "CREATE TABLE "
                + table
                + " (buyer INT PRIMARY KEY, id BIGINT AUTO_INCREMENT, KEY (id))",
            "INSERT INTO " + table + " (buyer) VALUES (1)");
      }
      cluster.kill(nodeIds);
      for (String id : nodeIds) {
        HistoryConflictIT.replaceTree(cluster.getProcessDirectory(id), backup.resolve(id));
      }
      cluster.startStopped();
      cluster.waitUntilServing();
      for (String table : FIRST_WRITES.keySet()) {
        execute(second, "INSERT INTO " + table + " (buyer) VALUES (2)");
        assertThat(queryRows(second, "SELECT LAST_INSERT_ID()")).containsExactly("129");
      }

      cluster.kill(nodeIds);
      for (String id : nodeIds) {
        HistoryConflictIT.replaceTree(backup.resolve(id), cluster.getProcessDirectory(id));
      }
      cluster.startStopped();
      cluster.waitUntilServing();

      SoftAssertions assertions = new SoftAssertions();
      for (Map.Entry<String, String> write : FIRST_WRITES.entrySet()) {
        String table = write.getKey();
        execute(second, "BEGIN", "SELECT * FROM " + table, write.getValue(), "COMMIT");
        execute(first, "INSERT INTO " + table + " VALUES (4, 128)");
        execute(first, "INSERT INTO " + table + " (buyer) VALUES (5), (6), (7)");
        assertions
            .assertThat(queryRows(first, "SELECT id FROM " + table + " FOR SHARE"))
            .as(table)
            .doesNotHaveDuplicates();
      }
      assertions.assertAll();
    }
  }

  /** That node's disk is as it left it, which does not show that the others were not restored. */
  @Test
  void primaryThatWasDownFromTheBackupToTheRestoreRefusesTheLostRange(@TempDir Path backup)
      throws IOException, SQLException {
    try (TestCluster cluster = TestCluster.start(1);
        Connection first = cluster.connect("a");
        Connection second = cluster.connect("b")) {
      String[] nodeIds = listNodeIds(cluster);
      String stoppedId = cluster.getStatus().findPrimary(0).node();
      String insert = "INSERT INTO orders (buyer) VALUES (%d)";
      execute(
          first,
          "CREATE TABLE orders (buyer INT PRIMARY KEY, id BIGINT AUTO_INCREMENT, KEY (id))",
          insert.formatted(1));
      cluster.kill(nodeIds);
      for (String id : nodeIds) {
        HistoryConflictIT.replaceTree(cluster.getProcessDirectory(id), backup.resolve(id));
      }
      cluster
          .getLauncher()
          .startProcesses(Arrays.stream(nodeIds).filter(id -> !id.equals(stoppedId)).toList());
      cluster.waitUntilServing();
      execute(second, insert.formatted(2));
      assertThat(queryRows(second, "SELECT LAST_INSERT_ID()")).containsExactly("129");

      cluster.kill(nodeIds);
      for (String id : nodeIds) {
        HistoryConflictIT.replaceTree(backup.resolve(id), cluster.getProcessDirectory(id));
      }
      cluster.startStopped();
      cluster.waitUntilServing();
      waitUntil(
          stoppedId + " is primary",
          () -> {
            cluster.runCommand("cluster", "move-primary", "--id", stoppedId, "--shard", "0");
            return cluster.getStatus().findPrimary(0).node().equals(stoppedId);
          });

      execute(second, insert.formatted(3));
      execute(
          first,
          "INSERT INTO orders VALUES (4, 128)",
          "INSERT INTO orders (buyer) VALUES (5), (6), (7)");
      assertThat(queryRows(first, "SELECT id FROM orders FOR SHARE"))
          .hasSize(6)
          .doesNotHaveDuplicates();
    }
  }

  private static String[] listNodeIds(TestCluster cluster) {
    return cluster.getConfig().getTopology().getReplicas().stream()
        .map(ReplicaSpec::nodeId)
        .distinct()
        .toArray(String[]::new);
  }
}
