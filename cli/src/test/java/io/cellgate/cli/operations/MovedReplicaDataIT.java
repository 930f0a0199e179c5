package io.cellgate.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.cli.local.LocalCluster;
import io.cellgate.cli.local.ProcessLauncher;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.NodeLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * A node whose replicas can change takes no missing or misplaced file for a reason to delete data.
 */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MovedReplicaDataIT {
  @Test
  void addedNodeDoesNotStartWithoutTheVolumeOfItsEngines() throws IOException {
    try (TestCluster cluster = TestCluster.start(4)) {
      cluster.runCommand("cluster", "add-node", "--site", "a").requireSuccess();
      assertThat(cluster.getStatus().getNode("node-a-2").replicaCount()).isGreaterThan(1);
      cluster.kill("node-a-2");
      Path state = cluster.getProcessDirectory("node-a-2").resolve("state");
      Files.move(state.resolve("replicas"), state.resolve("unmounted"));

      assertThatThrownBy(cluster::startStopped)
          .hasMessageContaining("has a log, but no replica's engine");

      Files.move(state.resolve("unmounted"), state.resolve("replicas"));
      cluster.startStopped();
      assertServesWithoutRebuild(cluster);
    }
  }

  @Test
  void nodeDoesNotStartWithTheEnginesOfAnotherNode() throws IOException {
    try (TestCluster cluster = TestCluster.start(3)) {
      cluster.kill("node-a-0", "node-b-0");
      Path first = cluster.getProcessDirectory("node-a-0").resolve("state/replicas");
      Path second = cluster.getProcessDirectory("node-b-0").resolve("state/replicas");
      swapDirectories(first, second);

      assertThatThrownBy(() -> cluster.getLauncher().startProcesses(List.of("node-a-0")))
          .hasMessageContaining("has a log, but no replica's engine");

      swapDirectories(first, second);
      cluster.startStopped();
      assertServesWithoutRebuild(cluster);
    }
  }

  @Test
  void logOfAnotherShardIsRefusedAndKept() throws IOException {
    try (TestCluster cluster = TestCluster.start(2, NodeLayout.NODE_PER_REPLICA)) {
      cluster.kill("shard-0-c-0", "shard-1-c-0");
      Path first = cluster.getProcessDirectory("shard-0-c-0").resolve("state/log");
      Path second = cluster.getProcessDirectory("shard-1-c-0").resolve("state/log");
      swapDirectories(first, second);

      assertThatThrownBy(() -> cluster.getLauncher().startProcesses(List.of("shard-0-c-0")))
          .hasMessageContaining("the log belongs to a replica of shard 1");

      swapDirectories(first, second);
      cluster.startStopped();
      assertServesWithoutRebuild(cluster);
    }
  }

  @Test
  void restartFinishesADeletionThatACrashInterrupted() throws IOException {
    try (TestCluster cluster = TestCluster.start(1)) {
      Path engineDirectory = cluster.getEngineDirectory("shard-0-a-1");
      cluster.runCommand("cluster", "add-node", "--site", "a").requireSuccess();
      cluster.kill("node-a-1");
      cluster.runCommand("cluster", "repair").requireSuccess();
      Files.createFile(cluster.getProcessDirectory("node-a-1").resolve("state/no-engines"));
      Files.move(engineDirectory, engineDirectory.resolveSibling("discarded"));

      cluster.startStopped();

      assertThat(engineDirectory.getParent()).isEmptyDirectory();
      assertServesWithoutRebuild(cluster);
    }
  }

  @Test
  void removalKeepsAReplicaThatContradictsItsPrimary() throws IOException {
    try (TestCluster cluster = TestCluster.start(1)) {
      String nodeId = cluster.getStatus().getReplica("shard-0-a-1").node();
      Path marker = cluster.getEngineDirectory("shard-0-a-1").resolve("CONFLICT");
      cluster.kill(nodeId);
      Files.createFile(marker);
      cluster.runCommand("cluster", "add-node", "--site", "a", "--no-wait").requireSuccess();
      cluster.startStopped();

      cluster.runCommand("cluster", "remove-node", "--id", nodeId, "--no-wait").requireSuccess();

      Path log = new DataDirectory(cluster.getConfig(), nodeId).getLogFile();
      Waiting.waitUntil(
          "the node refuses the deletion",
          () -> Files.readString(log).contains("Keeping the retired replica"));
      assertThat(marker).exists();
      assertThat(marker.resolveSibling("OWNER")).exists();
      assertThat(cluster.getStatus().getNode(nodeId).leaving()).isTrue();
    }
  }

  @Test
  void nodeThatIsRemovedWhileItIsPausedKeepsItsData() {
    try (TestCluster cluster =
        TestCluster.start(
            LocalCluster.Options.DEFAULT
                .withShardCount(1)
                .withReplaceAfter(Duration.ofSeconds(10)))) {
      List<String> nodeIds = List.of(cluster.getStatus().getReplica("shard-0-a-1").node());
      Path engineDirectory = cluster.getEngineDirectory("shard-0-a-1");
      ProcessLauncher launcher = new ProcessLauncher(cluster.getConfig());
      cluster.runCommand("cluster", "add-node", "--site", "a").requireSuccess();
      try {
        launcher.pauseProcesses(nodeIds);
        cluster
            .runCommand("cluster", "remove-node", "--id", nodeIds.getFirst(), "--no-wait")
            .requireSuccess();
        Waiting.waitUntil(
            "the node is removed",
            () ->
                cluster.getStatus().nodes().stream()
                    .noneMatch(node -> nodeIds.contains(node.id())));

        launcher.resumeProcesses(nodeIds);

        Waiting.waitUntil("the node stops", () -> launcher.findPids(nodeIds).isEmpty());
        assertThat(engineDirectory.resolve("OWNER")).exists();
      } finally {
        launcher.killProcesses(nodeIds);
      }
    }
  }

  @Test
  void emptyNodeStartsItsReplicasAfterTheLossOfTwoSites() {
    try (TestCluster cluster = TestCluster.start(1)) {
      cluster.killSite("b");
      cluster.killSite("c");
      cluster.wipe("node-b-0");

      cluster.getLauncher().startProcesses(List.of("node-b-0"));

      Waiting.waitUntil(
          "three replicas run",
          () ->
              cluster.getStatus().replicas().stream()
                      .filter(replica -> replica.state() != null)
                      .count()
                  == 3);
    }
  }

  private static void swapDirectories(Path first, Path second) throws IOException {
    Path temporary = first.resolveSibling("swapped");
    Files.move(first, temporary);
    Files.move(second, first);
    Files.move(temporary, second);
  }

  private static void assertServesWithoutRebuild(TestCluster cluster) {
    cluster.waitUntilServing();
    assertThat(cluster.getStatus().nodes())
        .allSatisfy(
            node -> assertThat(node.process().counters()).containsEntry("node_rebuilds_total", 0L));
  }
}
