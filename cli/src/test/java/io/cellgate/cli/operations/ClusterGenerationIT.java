package io.cellgate.cli.operations;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.queryRows;
import static io.cellgate.cli.operations.HistoryConflictIT.replaceTree;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.DataLoss;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.NodeStatus;
import io.cellgate.replication.RecoveryEpoch;
import io.cellgate.replication.ReplicationStatus;
import io.cellgate.server.config.DataDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A forced recovery fences every process that does not take part in it. */
class ClusterGenerationIT {
  private static final String CREATE_TABLE = "CREATE TABLE t (id INT PRIMARY KEY)";

  @Test
  void oldMachineOfARebuiltNodeCompletesNoSecondQuorum(@TempDir Path backup)
      throws IOException, SQLException {
    try (TestCluster cluster = TestCluster.start(1)) {
      List<ReplicaSpec> replicas = cluster.getConfig().getReplicas(0);
      List<String> ids = replicas.stream().map(ReplicaSpec::nodeId).toList();
      executeAndReplicate(cluster, CREATE_TABLE);
      cluster.kill(ids.get(2), ids.get(3), ids.get(4));
      DataDirectory rebuilt = new DataDirectory(cluster.getConfig(), ids.get(2));
      List<Path> oldMachine =
          List.of(
              rebuilt.getPath(),
              rebuilt.getInstanceMarker(),
              rebuilt.createRollbackRecordDirectory());
      for (Path path : oldMachine) {
        replaceTree(path, backup.resolve(path.getFileName()));
      }
      cluster.wipe(ids.get(2));
      cluster.getLauncher().startProcesses(ids.subList(2, 3));
      assertThat(recoverAllShards(cluster)).contains("These processes did not answer");
      executeAndReplicate(cluster, "INSERT INTO t VALUES (1)");

      cluster.kill(ids.get(0), ids.get(1), ids.get(2));
      for (Path path : oldMachine) {
        replaceTree(backup.resolve(path.getFileName()), path);
      }
      cluster.getLauncher().startProcesses(ids.subList(2, 5));
      assertThat(replicas.subList(2, 5))
          .noneMatch(replica -> getLogStatus(cluster, replica).verified());

      cluster.startStopped();
      Waiting.waitUntil(
          "the shard has a primary", () -> cluster.getStatus().findPrimary(0) != null);
      assertThat(readIds(cluster)).containsExactly("1");
    }
  }

  @Test
  void hungProcessesAreRefusedUntilTheyRestart() throws SQLException {
    try (TestCluster cluster = TestCluster.start(1)) {
      List<ReplicaSpec> replicas = cluster.getConfig().getReplicas(0);
      String[] hungIds = {replicas.get(3).nodeId(), replicas.get(4).nodeId(), "router-b-0"};
      executeAndReplicate(cluster, CREATE_TABLE);
      cluster.pause(hungIds);
      cluster.wipe(replicas.get(2).nodeId());
      cluster.getLauncher().startProcesses(List.of(replicas.get(2).nodeId()));
      recoverAllShards(cluster);
      Waiting.waitUntil(
          "router c serves",
          () ->
              cluster.getStatus().routers().stream()
                  .anyMatch(router -> router.site().equals("c") && router.problem().isEmpty()));
      try (Connection connection = cluster.connect("c")) {
        execute(connection, "INSERT INTO t VALUES (1)");
      }

      cluster.resume(hungIds);
      assertThatThrownBy(
              () -> {
                try (Connection connection = cluster.connect("b")) {
                  execute(connection, "INSERT INTO t VALUES (2)");
                }
              })
          .isInstanceOf(SQLException.class);
      assertThat(replicas.subList(3, 5))
          .allMatch(replica -> RecoveryEpoch.fromTerm(getLogStatus(cluster, replica).term()) == 0);
      assertThat(cluster.getStatus().getNode(hungIds[0]).problem())
          .contains("missed a forced recovery");
      assertThat(forceRecovery(cluster).requireFailure())
          .contains("missed an earlier forced recovery");

      cluster.kill(hungIds);
      cluster.startStopped();
      assertThat(readIds(cluster)).containsExactly("1");
    }
  }

  @Test
  void oneSiteIsRecoveredInPlaceWithEmptyNodesInASecond() throws SQLException {
    try (TestCluster cluster = TestCluster.start(2)) {
      executeAndReplicate(cluster, CREATE_TABLE, "INSERT INTO t VALUES (1), (2), (3), (4)");
      cluster.killSite("a");
      cluster.killSite("b");
      List<String> rebuiltIds = cluster.getConfig().getProcessIds("b");
      rebuiltIds.forEach(cluster::wipe);
      cluster.getLauncher().startProcesses(rebuiltIds);

      recoverAllShards(cluster);

      executeAndReplicate(cluster, "INSERT INTO t VALUES (5)");
      assertThat(readIds(cluster)).containsExactly("1", "2", "3", "4", "5");
    }
  }

  @Test
  void laterRecoveryHasAHigherEpochAlthoughAllDisksAndClocksWereRestored(@TempDir Path backup)
      throws IOException {
    try (TestCluster cluster = TestCluster.start(1)) {
      List<ReplicaSpec> replicas = cluster.getConfig().getReplicas(0).subList(0, 3);
      List<String> ids = replicas.stream().map(ReplicaSpec::nodeId).toList();
      cluster.kill(cluster.getConfig().getProcessIds().toArray(String[]::new));
      for (String id : ids) {
        replaceTree(cluster.getProcessDirectory(id), backup.resolve(id));
      }
      long previousEpoch = 0;
      for (int round = 0; round < 2; round++) {
        for (String id : ids) {
          cluster.kill(id);
          replaceTree(backup.resolve(id), cluster.getProcessDirectory(id));
          new DataDirectory(cluster.getConfig(), id).deleteRollbackRecord();
        }
        cluster.getLauncher().startProcesses(ids);
        recoverAllShards(cluster);
        long epoch = RecoveryEpoch.fromTerm(getLogStatus(cluster, replicas.getFirst()).term());
        // A clock would need 400 s for this difference.
        assertThat(epoch).isGreaterThan(previousEpoch + 4000);
        previousEpoch = epoch;
      }
    }
  }

  private static ReplicationStatus getLogStatus(TestCluster cluster, ReplicaSpec replica) {
    AtomicReference<NodeStatus> state = new AtomicReference<>();
    Waiting.waitUntil(
        replica.id() + " is running",
        () -> {
          state.set(cluster.getStatus().getReplica(replica.id()).state());
          return state.get() != null;
        });
    return state.get().replication();
  }

  /** A primary that has lost its quorum takes a moment to step down. */
  private static String recoverAllShards(TestCluster cluster) {
    for (int shard = 0; shard < cluster.getStatus().countShards(); shard++) {
      DataLoss.waitUntilNoPrimary(cluster, shard);
    }
    return forceRecovery(cluster).requireSuccess();
  }

  private static CommandResult forceRecovery(TestCluster cluster) {
    return cluster.runCommand("cluster", "force-recovery", "--all-shards", "--accept-data-loss");
  }

  private static void executeAndReplicate(TestCluster cluster, String... statements)
      throws SQLException {
    cluster.waitUntilServing();
    try (Connection connection = cluster.connect("c")) {
      execute(connection, statements);
    }
    DataLoss.waitUntilReplicated(cluster);
  }

  private static List<String> readIds(TestCluster cluster) throws SQLException {
    cluster.waitUntilServing();
    try (Connection connection = cluster.connect("b")) {
      return queryRows(connection, "SELECT id FROM t ORDER BY id FOR SHARE");
    }
  }
}
