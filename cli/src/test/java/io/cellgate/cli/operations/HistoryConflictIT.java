package io.cellgate.cli.operations;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.EngineFlush;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two intact replicas of shard 0 return with committed entries that their new primary lacks. */
class HistoryConflictIT {
  @Test
  void forcedRecoveryRebuildsOnlyTheReplicasOfItsShard() throws SQLException {
    try (TestCluster cluster = TestCluster.start(2)) {
      List<ReplicaSpec> replicas = cluster.getConfig().getReplicas(0);
      List<ReplicaSpec> intact = replicas.subList(0, 2);
      String[] lostIds = getNodeIds(replicas.subList(2, 5));
      Notes.createTable(() -> cluster.connect("a"));
      // A restarted replica is rebuilt only if its engine has discarded entries.
      EngineFlush.flushAllEngines(cluster);
      cluster.pause(getNodeIds(intact));
      cluster.kill(lostIds);
      Stream.of(lostIds).forEach(cluster::wipe);
      cluster.startStopped();
      cluster
          .runCommand(
              "cluster",
              "force-recovery",
              "--shard",
              "0",
              "--accept-data-loss",
              "--accept-quorum-loss")
          .requireSuccess();
      cluster.kill(getNodeIds(intact));
      cluster.startStopped();

      for (ReplicaSpec replica : intact) {
        Path nodeCopy = cluster.getProcessDirectory(replica.nodeId()).resolve("damaged");
        Path replicaCopy = cluster.getEngineDirectory(replica.id()).resolveSibling("damaged");
        Waiting.waitUntil("the rebuild", () -> Files.exists(nodeCopy) || Files.exists(replicaCopy));
        assertThat(nodeCopy).doesNotExist();
        Waiting.waitUntil(
            "the rebuilt replica is verified",
            () -> {
              var state = cluster.getStatus().getReplica(replica.id()).state();
              return state != null && state.replication().verified();
            });
      }
    }
  }

  @Test
  void replicasThatContradictARevertedMajorityKeepItsLostWrite(@TempDir Path backup)
      throws IOException, SQLException {
    try (TestCluster cluster = TestCluster.start(1)) {
      List<ReplicaSpec> replicas = cluster.getConfig().getReplicas(0);
      List<ReplicaSpec> intact = replicas.subList(0, 2);
      Predicate<ReplicaSpec> hasMarker = replica -> Files.exists(getMarker(cluster, replica));
      String stoppedId = revertMajority(cluster, backup, /* restartsOthers= */ false).id();
      cluster.kill(stoppedId);
      cluster.startStopped();
      assertThat(cluster.getStatus().getReplica(stoppedId).state()).isNull();
      Waiting.waitUntil(
          "the status names the conflict",
          () -> cluster.getStatus().getReplica(stoppedId).problem().contains("its primary lacks"));

      // The runbook's steps that continue from the stopped replicas.
      cluster.kill(getNodeIds(replicas));
      replicas.stream().filter(hasMarker.negate()).map(ReplicaSpec::nodeId).forEach(cluster::wipe);
      intact.forEach(replica -> DurableFiles.deleteTree(getMarker(cluster, replica)));
      cluster.startStopped();
      cluster
          .runCommand("cluster", "force-recovery", "--shard", "0", "--accept-data-loss")
          .requireSuccess();
      cluster.waitUntilServing();
      try (Connection connection = cluster.connect("a")) {
        assertThat(queryRows(connection, "SELECT id FROM t")).containsExactly("7");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void stoppedReplicaWhoseEngineIsDeletedFollowsThePrimary(int shardCount, @TempDir Path backup)
      throws IOException, SQLException {
    try (TestCluster cluster = TestCluster.start(shardCount)) {
      ReplicaSpec stopped = revertMajority(cluster, backup, /* restartsOthers= */ true);
      cluster.kill(stopped.nodeId());
      DurableFiles.deleteTree(cluster.getEngineDirectory(stopped.id()));
      cluster.startStopped();
      Waiting.waitUntil(
          "the replica is verified",
          () -> cluster.getStatus().getReplica(stopped.id()).state().replication().verified());
    }
  }

  @Test
  void replacedReplicaWithCommitsThatItsShardLacksIsKept(@TempDir Path backup)
      throws IOException, SQLException {
    try (TestCluster cluster = TestCluster.start(1)) {
      ReplicaSpec intact = replaceOnlyIntactReplica(cluster, backup);
      cluster.startStopped();

      Path marker = getMarker(cluster, intact);
      Waiting.waitUntil(
          "the replica stops or is deleted",
          () -> Files.exists(marker) || Files.notExists(marker.getParent()));
      assertThat(marker).content().contains("retired replica");
    }
  }

  @Test
  void replacedReplicaThatCannotStartIsComparedBeforeItsDeletion(@TempDir Path backup)
      throws Exception {
    try (TestCluster cluster = TestCluster.start(4)) {
      ReplicaSpec intact = replaceOnlyIntactReplica(cluster, backup);
      Path pointer = cluster.getEngineDirectory(intact.id()).resolve("ACTIVE");
      String content = Files.readString(pointer);
      Files.writeString(pointer, content.replace("engine 1", "engine 3"));
      cluster.startStopped();

      // A deletion follows the controller's round by at most 3 s.
      for (int count = 0; count < 2; count++) {
        cluster.runCommand("cluster", "repair").requireSuccess();
        Thread.sleep(3000);
      }
      assertThat(pointer).exists();

      cluster.kill(intact.nodeId());
      Files.writeString(pointer, content);
      cluster.startStopped();
      Waiting.waitUntil("the replica stops", () -> Files.exists(getMarker(cluster, intact)));
    }
  }

  /**
   * Reverts all nodes but one, and returns its replica of shard 0, which is replaced while down.
   */
  private static ReplicaSpec replaceOnlyIntactReplica(TestCluster cluster, Path backup)
      throws IOException, SQLException {
    String site = cluster.getConfig().getReplicas(0).getLast().site();
    cluster.runCommand("cluster", "add-node", "--site", site).requireSuccess();
    cluster.runCommand("cluster", "moves").requireSuccess();
    List<String> nodeIds =
        cluster.getStatus().replicas().stream().map(replica -> replica.node()).toList();
    // A node with one replica would exit if that replica could not start.
    ReplicaSpec intact =
        cluster.getConfig().getReplicas(0).stream()
            .filter(replica -> replica.site().equals(site))
            .max(
                Comparator.comparingInt(
                    replica -> Collections.frequency(nodeIds, replica.nodeId())))
            .orElseThrow();
    String[] revertedIds =
        nodeIds.stream()
            .distinct()
            .filter(id -> !id.equals(intact.nodeId()))
            .toArray(String[]::new);
    List<Path> directories = new ArrayList<>();
    for (String id : revertedIds) {
      DataDirectory directory = new DataDirectory(cluster.getConfig(), id);
      directories.addAll(
          List.of(directory.getPath().resolve("state"), directory.createRollbackRecordDirectory()));
    }
    cluster.kill(revertedIds);
    for (int index = 0; index < directories.size(); index++) {
      replaceTree(directories.get(index), backup.resolve("copy-" + index));
    }
    cluster.startStopped();
    cluster.waitUntilServing();
    Notes.createTable(() -> cluster.connect("a"));
    // The log records a commit index with later entries.
    for (int count = 0; count < 3; count++) {
      waitUntilApplied(cluster, List.of(intact));
    }

    cluster.kill(cluster.getConfig().getProcessIds().toArray(String[]::new));
    for (int index = 0; index < directories.size(); index++) {
      replaceTree(backup.resolve("copy-" + index), directories.get(index));
    }
    cluster
        .getLauncher()
        .startProcesses(
            cluster.getConfig().getProcessIds().stream()
                .filter(id -> !id.equals(intact.nodeId()))
                .toList());
    Waiting.waitUntil("a new primary", () -> cluster.getStatus().findPrimary(0) != null);
    cluster.runCommand("cluster", "repair").requireSuccess();
    // A primary that sends to a removed replica would find the conflict by itself.
    cluster.kill(cluster.getStatus().findPrimary(0).node());
    return intact;
  }

  /**
   * Reverts three replicas of shard 0 to before the row 7. Returns an intact one that has stopped.
   */
  private static ReplicaSpec revertMajority(
      TestCluster cluster, Path backup, boolean restartsOthers) throws IOException, SQLException {
    List<ReplicaSpec> replicas = cluster.getConfig().getReplicas(0);
    List<ReplicaSpec> intact = replicas.subList(0, 2);
    String[] intactIds = getNodeIds(intact);
    String[] revertedIds = getNodeIds(replicas.subList(2, 5));
    List<Path> directories = new ArrayList<>();
    for (String id : revertedIds) {
      DataDirectory directory = new DataDirectory(cluster.getConfig(), id);
      directories.add(directory.getPath().resolve("state"));
      directories.add(directory.createRollbackRecordDirectory());
    }
    long term;
    try (Connection connection = cluster.connect("a")) {
      execute(connection, "CREATE TABLE t (id INT PRIMARY KEY)");
      // After an election, the reverted replicas could use its term again, and hide the conflict.
      do {
        term = getTerm(cluster);
        for (int slot = 0; slot < directories.size(); slot += 2) {
          cluster.pause(revertedIds[slot / 2]);
          replaceTree(directories.get(slot + 1), backup.resolve("copy-" + (slot + 1)));
          replaceTree(directories.get(slot), backup.resolve("copy-" + slot));
          cluster.resume(revertedIds[slot / 2]);
          cluster.waitUntilServing();
        }
        execute(connection, "REPLACE INTO t VALUES (7)");
        waitUntilApplied(cluster, intact);
      } while (getTerm(cluster) != term);
    }

    List<String> otherIds =
        new ArrayList<>(
            cluster.getConfig().getTopology().getReplicas().stream()
                .map(ReplicaSpec::nodeId)
                .distinct()
                .toList());
    otherIds.removeAll(List.of(revertedIds));
    if (restartsOthers) {
      cluster.kill(otherIds.toArray(String[]::new));
    } else {
      cluster.pause(intactIds);
    }
    cluster.kill(revertedIds);
    for (int slot = 0; slot < directories.size(); slot++) {
      replaceTree(backup.resolve("copy-" + slot), directories.get(slot));
    }
    cluster.getLauncher().startProcesses(List.of(revertedIds));
    Waiting.waitUntil("a new primary", () -> cluster.getStatus().findPrimary(0) != null);
    if (restartsOthers) {
      cluster.startStopped();
    } else {
      cluster.resume(intactIds);
    }
    // The primary may learn of its revert and step down before the second replica hears from it.
    Predicate<ReplicaSpec> hasMarker = replica -> Files.exists(getMarker(cluster, replica));
    Waiting.waitUntil("a replica stops", () -> intact.stream().anyMatch(hasMarker));
    if (restartsOthers) {
      // A restarted process has no evidence of the revert, so the primary stays.
      Waiting.waitUntil("both replicas stop", () -> intact.stream().allMatch(hasMarker));
    }
    for (ReplicaSpec replica : intact) {
      var state = cluster.getStatus().getReplica(replica.id()).state();
      if (state != null) {
        assertThat(state.replication().lastTerm())
            .as("the last term of " + replica.id())
            .isEqualTo(term);
      }
    }
    return intact.stream().filter(hasMarker).findFirst().orElseThrow();
  }

  private static Path getMarker(TestCluster cluster, ReplicaSpec replica) {
    return cluster.getEngineDirectory(replica.id()).resolve("CONFLICT");
  }

  private static long getTerm(TestCluster cluster) {
    cluster.waitUntilServing();
    return cluster.getStatus().findPrimary(0).state().replication().term();
  }

  static void waitUntilApplied(TestCluster cluster, List<ReplicaSpec> replicas) {
    long index = cluster.getStatus().findPrimary(0).state().replication().committedIndex();
    for (ReplicaSpec replica : replicas) {
      Waiting.waitUntil(
          "the write is applied",
          () -> cluster.getStatus().getReplica(replica.id()).state().appliedIndex() > index);
    }
  }

  private static String[] getNodeIds(List<ReplicaSpec> replicas) {
    return replicas.stream().map(ReplicaSpec::nodeId).toArray(String[]::new);
  }

  static void replaceTree(Path source, Path target) throws IOException {
    DurableFiles.deleteTree(target);
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(
            path, target.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }
}
