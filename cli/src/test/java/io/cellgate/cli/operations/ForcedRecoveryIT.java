package io.cellgate.cli.operations;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.cli.harness.DataLoss;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.core.topology.ReplicaSpec;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Routers that outlive a forced recovery forget the rows, tables and ids that it discarded. */
class ForcedRecoveryIT {
  private static final String POINT_READ = "SELECT balance FROM accounts WHERE id = 1";

  @Test
  void routersForgetWhatWasDiscarded() throws SQLException {
    try (TestCluster cluster = TestCluster.start(1);
        Connection first = cluster.connect("a");
        Connection second = cluster.connect("b")) {
      execute(
          first,
          "CREATE TABLE accounts (id INT PRIMARY KEY, balance INT)",
          "CREATE TABLE orders (id INT AUTO_INCREMENT PRIMARY KEY, note INT)",
          "INSERT INTO accounts VALUES (1, 100)");
      DataLoss dataLoss = DataLoss.stopSurvivors(cluster, "shard-0-b-1", "shard-0-c-0");
      execute(
          first,
          "UPDATE accounts SET balance = 200 WHERE id = 1",
          "INSERT INTO orders (note) VALUES (0)",
          "CREATE TABLE discarded (id INT PRIMARY KEY)",
          "INSERT INTO discarded VALUES (7)");
      Waiting.waitUntil(
          "the router caches the new balance",
          () -> {
            for (int count = 0; count < 500; count++) {
              assertThat(queryRows(first, POINT_READ)).containsExactly("200");
            }
            return countCacheHits(cluster) > 0;
          });

      dataLoss.discardLaterWrites();

      for (int count = 0; count < 2000; count++) {
        assertThat(queryRows(first, POINT_READ)).containsExactly("100");
      }
      assertThatThrownBy(() -> queryRows(first, "SELECT * FROM discarded"))
          .hasMessageContaining("doesn't exist");
      execute(second, "CREATE TABLE created (name VARCHAR(9) PRIMARY KEY)");
      execute(first, "INSERT INTO created VALUES ('new')");
      assertThat(queryRows(first, "SELECT name FROM created")).containsExactly("new");
      for (Connection connection : List.of(second, first, second, first)) {
        execute(connection, "INSERT INTO orders (note) VALUES (1), (2)");
      }
      assertThat(queryRows(first, "SELECT COUNT(DISTINCT id) FROM orders")).containsExactly("8");
    }
  }

  @Test
  void replicasMoveAfterAForcedRecoveryAndTheClusterRestarts() throws SQLException {
    try (TestCluster cluster = TestCluster.start(1)) {
      Notes.createTable(() -> cluster.connect("a"));
      List<ReplicaSpec> replicas = cluster.getConfig().getReplicas(0);
      DataLoss.stopSurvivors(cluster, replicas.get(3).id(), replicas.get(4).id())
          .discardLaterWrites();

      ReplicaSpec outgoing = replicas.getFirst();
      cluster
          .runCommand("cluster", "add-node", "--site", outgoing.site(), "--no-wait")
          .requireSuccess();
      cluster
          .runCommand("cluster", "remove-node", "--id", outgoing.nodeId(), "--no-wait")
          .requireSuccess();
      Waiting.waitUntil(
          "the replica has moved",
          () ->
              cluster.getStatus().replicas().stream()
                  .noneMatch(replica -> replica.id().equals(outgoing.id())));
      assertThat(cluster.getConfig().getReplicas(0))
          .anyMatch(replica -> replica.getSerialNumber() > Integer.MAX_VALUE);
      cluster.runCommand("cluster", "moves").requireSuccess();

      cluster.kill(cluster.getConfig().getProcessIds().toArray(String[]::new));
      cluster.startStopped();
      cluster.waitUntilServing();
      Notes.assertServing(() -> cluster.connect("c"));
    }
  }

  /** The slow disks keep the emptied replicas unverified for a while after the election. */
  @Test
  void recoveryOutlastsARestartJustAfterTheCommand() throws SQLException {
    try (TestCluster cluster = TestCluster.start(1)) {
      Notes.createTable(() -> cluster.connect("a"));
      DataLoss.waitUntilReplicated(cluster);
      List<String> lostIds =
          cluster.getConfig().getReplicas(0).stream().skip(2).map(ReplicaSpec::nodeId).toList();
      cluster.kill(lostIds.toArray(String[]::new));
      lostIds.forEach(cluster::wipe);
      cluster.startStopped();
      DataLoss.waitUntilNoPrimary(cluster, 0);
      lostIds.forEach(id -> cluster.getAdmin().setDiskDelay(id, Duration.ofMillis(300)));

      cluster
          .runCommand("cluster", "force-recovery", "--shard", "0", "--accept-data-loss")
          .requireSuccess();
      cluster.kill(cluster.getConfig().getProcessIds().toArray(String[]::new));

      cluster.getAdmin().healFaults();
      cluster.startStopped();
      cluster.waitUntilServing();
      Notes.assertServing(() -> cluster.connect("c"));
    }
  }

  private static long countCacheHits(TestCluster cluster) {
    return cluster.getStatus().routers().stream()
        .mapToLong(
            router -> router.process().counters().getOrDefault("router_reads_cached_total", 0L))
        .sum();
  }
}
