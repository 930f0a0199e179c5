package io.cellgate.cli.operations;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.queryRows;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.core.topology.ReplicaSpec;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Three replicas of a shard run, of which the first {@code faultyCount} reopen after EIO. */
class MediaErrorElectionIT {
  @ParameterizedTest
  @CsvSource({"1, 1", "1, 3", "3, 1", "3, 3"})
  void reopenedReplicaIsPrimaryOnlyIfNoOtherCanBe(
      int shardCount, int faultyCount, @TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(shardCount)) {
      try (Connection connection = cluster.connect("a")) {
        execute(connection, "CREATE TABLE t (id INT PRIMARY KEY)");
        execute(connection, "INSERT INTO t VALUES (7)");
      }
      List<ReplicaSpec> replicas = cluster.getConfig().getReplicas(0);
      Waiting.waitUntil(
          "all replicas are verified",
          () ->
              cluster.getStatus().getReplicas(0).stream()
                  .allMatch(replica -> requireNonNull(replica.state()).replication().verified()));
      cluster.kill(replicas.stream().map(ReplicaSpec::nodeId).toArray(String[]::new));
      List<String> nodeIds = replicas.stream().limit(3).map(ReplicaSpec::nodeId).toList();
      StorageOutageIT.startWithMediaError(
          cluster,
          replicas.subList(0, faultyCount),
          directory,
          () -> cluster.getLauncher().startProcesses(nodeIds));

      String preferredId = replicas.getFirst().id();
      Waiting.waitUntil(
          "the reopened replica is ineligible", () -> isIneligible(cluster, preferredId));
      Waiting.waitUntil(
          "shard 0 has the expected primary",
          () ->
              faultyCount < 3
                  ? !getPrimaryId(cluster).equals(preferredId)
                  : cluster.getStatus().findPrimary(0) != null);

      cluster.startStopped();
      Waiting.waitUntil("it is eligible again", () -> !isIneligible(cluster, preferredId));
      cluster.waitUntilServing();
      try (Connection connection = cluster.connect("a")) {
        assertThat(queryRows(connection, "SELECT id FROM t")).containsExactly("7");
      }
    }
  }

  private static String getPrimaryId(TestCluster cluster) {
    return requireNonNull(cluster.getStatus().findPrimary(0)).id();
  }

  private static boolean isIneligible(TestCluster cluster, String replicaId) {
    return requireNonNull(cluster.getStatus().getReplica(replicaId).state())
        .replication()
        .draining();
  }
}
