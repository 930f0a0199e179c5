package io.cellgate.cli.operations;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.queryRows;
import static io.cellgate.cli.operations.HistoryConflictIT.replaceTree;
import static io.cellgate.cli.operations.HistoryConflictIT.waitUntilApplied;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A forced recovery leaves the choice between two histories to the operator. */
class ForcedRecoveryHistoryIT {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logsOfDifferentHistoriesAreRefusedUntilOneIsRemoved(
      boolean keepsRestoredLog, @TempDir Path backup) throws IOException, SQLException {
    try (TestCluster cluster = TestCluster.start(1)) {
      List<ReplicaSpec> replicas = cluster.getConfig().getReplicas(0);
      List<String> ids = replicas.stream().map(ReplicaSpec::nodeId).toList();
      List<String> names =
          replicas.stream().map(spec -> spec.id() + " on " + spec.nodeId()).toList();
      String restoredId = ids.getFirst();
      List<String> otherIds = ids.subList(1, 5);
      executeAndStop(cluster, replicas, "CREATE TABLE t (name VARCHAR(9) PRIMARY KEY)");
      for (String id : ids) {
        replaceTree(cluster.getProcessDirectory(id), backup.resolve(id));
      }
      cluster.getLauncher().startProcesses(ids.subList(0, 3));
      forceRecovery(cluster).requireSuccess();
      cluster.getLauncher().startProcesses(List.of("router-a-0"));
      executeAndStop(cluster, replicas.subList(0, 3), "INSERT INTO t VALUES ('restored')");
      replaceTree(cluster.getProcessDirectory(restoredId), backup.resolve("later"));
      for (String id : ids) {
        replaceTree(backup.resolve(id), cluster.getProcessDirectory(id));
      }
      cluster.startStopped();
      executeAndStop(cluster, replicas, "INSERT INTO t VALUES ('current')");
      replaceTree(backup.resolve("later"), cluster.getProcessDirectory(restoredId));
      cluster.getLauncher().startProcesses(ids);

      assertThat(forceRecovery(cluster).requireFailure())
          .contains(
              "nothing was changed, because the logs belong to different histories",
              "of %s, lacks commits of %s."
                  .formatted(names.getFirst(), String.join(", ", names.subList(1, 5))));
      assertThat(cluster.getStatus().getReplicas(0))
          .noneMatch(replica -> replica.state().replication().emptyDisk())
          .noneMatch(replica -> replica.problem().contains("accepts data loss"));

      (keepsRestoredLog ? otherIds : List.of(restoredId)).forEach(cluster::wipe);
      cluster.startStopped();
      if (keepsRestoredLog) {
        assertThat(forceRecovery(cluster).requireSuccess())
            .contains("the newest running log, that of " + names.getFirst() + ".");
      }
      cluster.waitUntilServing();
      try (Connection connection = cluster.connect("a")) {
        assertThat(queryRows(connection, "SELECT name FROM t"))
            .containsExactly(keepsRestoredLog ? "restored" : "current");
      }
    }
  }

  private static CommandResult forceRecovery(TestCluster cluster) {
    return cluster.runCommand("cluster", "force-recovery", "--shard", "0", "--accept-data-loss");
  }

  /** Commits {@code sql} on {@code replicas}, and stops all processes as a reboot would. */
  private static void executeAndStop(TestCluster cluster, List<ReplicaSpec> replicas, String sql)
      throws IOException, SQLException {
    cluster.waitUntilServing();
    try (Connection connection = cluster.connect("a")) {
      execute(connection, sql);
    }
    // A replica stores its commit index with the batch of a later entry.
    for (int round = 0; round < 3; round++) {
      cluster.waitUntilServing();
      waitUntilApplied(cluster, replicas);
    }
    cluster.kill(cluster.getConfig().getProcessIds().toArray(String[]::new));
    for (ReplicaSpec replica : replicas) {
      DurableFiles.deleteTree(
          new DataDirectory(cluster.getConfig(), replica.nodeId()).createRollbackRecordDirectory());
    }
  }
}
