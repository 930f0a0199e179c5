package io.cellgate.cli.operations;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.TestCluster;
import io.cellgate.core.topology.ReplicaSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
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
      String[] nodeIds =
          cluster.getConfig().getTopology().getReplicas().stream()
              .map(ReplicaSpec::nodeId)
              .distinct()
              .toArray(String[]::new);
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
}
