package io.cellgate.cli.operations;

import static io.cellgate.core.KnownBugException.runCheck;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.cli.local.ProcessLauncher;
import io.cellgate.core.KnownBugException;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.admin.PlacementView;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.DurableFiles;
import io.cellgate.server.config.PlacementMap;
import io.cellgate.server.config.ProcessConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Nodes with empty or restored disks start replicas that have left their shard. */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OutdatedPlacementIT {
  @AutoClose private final TestCluster cluster = TestCluster.start(1);
  private final ClusterConfig initialConfig = cluster.getConfig();
  private final List<String> initialNodeIds =
      initialConfig.getNodes().stream().map(ProcessConfig::id).toList();

  @BeforeEach
  void createTable() throws SQLException {
    Notes.createTable(() -> cluster.connect("a"));
  }

  @Test
  void emptyRetiredReplicaDoesNotBlockItsSuccessorAfterARebootOfAllNodes() throws IOException {
    String nodeId = cluster.getStatus().getReplica("shard-0-a-1").node();
    Path retiredEngine = cluster.getEngineDirectory("shard-0-a-1");
    runClusterCommand("add-node", "--site=a");
    replaceReplicas(nodeId);
    cluster.startStopped();
    runClusterCommand("remove-node", "--id=node-a-2");
    assertThat(retiredEngine).doesNotExist();

    killAllProcesses();
    for (ProcessConfig node : cluster.getConfig().getNodes()) {
      new DataDirectory(cluster.getConfig(), node.id()).deleteRollbackRecord();
    }
    cluster.wipe(nodeId);
    startWithoutOtherPlacementFiles(List.of(nodeId));
    assertThat(retiredEngine).exists();
    cluster.startStopped();

    // No replica is verified, so the quorum is all five.
    Notes.assertServing(() -> cluster.connect("a"));
    assertThat(retiredEngine).doesNotExist();
  }

  @Test
  @ExpectedToFail(
      value = "K22: a retired replica with data blocks its successor until there is a primary",
      withExceptions = KnownBugException.class)
  void restoredRetiredReplicaDoesNotBlockItsSuccessorAfterARebootOfAllNodes(
      @TempDir Path backupDirectory) {
    String nodeId = cluster.getStatus().getReplica("shard-0-a-1").node();
    runClusterCommand("add-node", "--site=a");
    replaceReplicas(nodeId);
    copyTree(getDirectory(nodeId), backupDirectory.resolve(nodeId));
    cluster.startStopped();
    runClusterCommand("remove-node", "--id=node-a-2");

    killAllProcesses();
    for (ProcessConfig node : cluster.getConfig().getNodes()) {
      new DataDirectory(cluster.getConfig(), node.id()).deleteRollbackRecord();
    }
    cluster.wipe(nodeId);
    copyTree(backupDirectory.resolve(nodeId), getDirectory(nodeId));
    cluster.startStopped();

    runCheck(
        "shard 0 has no primary",
        () -> cluster.getAdmin().waitUntilServing(Duration.ofSeconds(15)));
  }

  @Test
  void removedNodeCanOnlyReadThePlacement() {
    runClusterCommand("add-node", "--site=a");
    ClusterConfig config = cluster.getConfig();
    runClusterCommand("remove-node", "--id=node-a-2");

    try (ClusterAdmin removed =
        new ClusterAdmin(new PlacementView(config), config.createCredentials("node-a-2"))) {
      Waiting.waitUntil(
          "node-b-0 knows of the removal",
          () -> removed.getProcessStatuses(List.of("node-b-0")).isEmpty());
      removed
          .getView()
          .merge(
              PlacementMap.create(
                  List.of(config.getProcess("node-b-1")), PlacementMap.State.LEAVING));
      removed.getExchange().exchange(List.of("node-b-0"));
      assertThat(removed.getConfig().getState("node-a-2")).isEqualTo(PlacementMap.State.REMOVED);
    }

    try (ClusterAdmin admin = new ClusterAdmin(config)) {
      assertThat(admin.refreshConfig().getState("node-b-1")).isEqualTo(PlacementMap.State.ACTIVE);
    }
  }

  @Test
  @ExpectedToFail(
      value = "K15: a process accepts the changes that any host relays",
      withExceptions = KnownBugException.class)
  void hostCannotStartTheRemovalOfAnother() {
    try (ClusterAdmin host =
            new ClusterAdmin(
                new PlacementView(initialConfig), initialConfig.createCredentials("router-a-0"));
        ClusterAdmin operator = new ClusterAdmin(initialConfig)) {
      host.getView()
          .merge(
              PlacementMap.create(
                  List.of(initialConfig.getProcess("node-c-0")), PlacementMap.State.LEAVING));
      host.getExchange().exchange(initialNodeIds);

      PlacementMap.State state = operator.refreshConfig().getState("node-c-0");
      runCheck(
          "but was: (leaving|removed)",
          () -> assertThat(state).isEqualTo(PlacementMap.State.ACTIVE));
    }
  }

  @Test
  void retiredReplicasElectNoPrimaryWithThreeEmptyDisks() throws IOException, InterruptedException {
    runClusterCommand("add-node", "--site=a,a,b,b,c");
    replaceReplicas("node-a-0", "node-a-1");
    replaceReplicas("node-b-0", "node-b-1");
    replaceReplicas("node-c-0");
    killAllProcesses();
    List.of("node-b-0", "node-b-1", "node-c-0").forEach(cluster::wipe);

    startWithoutOtherPlacementFiles(initialNodeIds);
    // The cluster's own client would send the present placement.
    try (ClusterAdmin admin = new ClusterAdmin(initialConfig)) {
      Waiting.waitUntil(
          "the five initial replicas run",
          () -> admin.getStatus().replicas().stream().allMatch(replica -> replica.state() != null));
      Thread.sleep(Duration.ofSeconds(5));
      ClusterStatus status = admin.getStatus();
      assertThat(status.replicas())
          .extracting(ClusterStatus.Replica::node)
          .containsExactlyInAnyOrderElementsOf(initialNodeIds);
      assertThat(status.findPrimary(0)).isNull();
    }

    cluster.startStopped();
    runClusterCommand("moves");
    Notes.assertServing(() -> cluster.connect("a"));
  }

  /** Follows the steps in docs/site-loss-runbook.md. */
  @Test
  void backupThatPrecedesAMoveServesAfterItsRestore(@TempDir Path backupDirectory)
      throws IOException {
    killAllProcesses();
    String topologyText = Files.readString(initialConfig.getFile());
    initialNodeIds.forEach(id -> copyTree(getDirectory(id), backupDirectory.resolve(id)));
    cluster.startStopped();
    cluster.waitUntilServing();
    runClusterCommand("add-node", "--site=a,b,c");
    runClusterCommand("remove-node", "--id=node-a-0,node-b-0,node-c-0");
    killAllProcesses();

    Files.writeString(initialConfig.getFile(), topologyText);
    cluster
        .getConfig()
        .getNodes()
        .forEach(node -> DurableFiles.deleteTree(getDirectory(node.id())));
    initialNodeIds.forEach(id -> copyTree(backupDirectory.resolve(id), getDirectory(id)));
    for (ProcessConfig router : initialConfig.getRouters()) {
      Files.delete(getDirectory(router.id()).resolve("placement.json"));
    }
    ProcessLauncher launcher = new ProcessLauncher(initialConfig);
    try {
      launcher.startProcesses(initialConfig.getProcessIds());
      Notes.assertServing(() -> cluster.connect("a"));
    } finally {
      launcher.killProcesses(initialConfig.getProcessIds());
      launcher.releaseResources(initialNodeIds);
    }
  }

  /** A starting node reads the files of all processes on its host, which here is all of them. */
  private void startWithoutOtherPlacementFiles(List<String> nodeIds) throws IOException {
    List<Path> directories =
        cluster.getConfig().getProcessIds().stream()
            .filter(id -> !nodeIds.contains(id))
            .map(this::getDirectory)
            .toList();
    for (Path directory : directories) {
      Files.move(directory.resolve("placement.json"), directory.resolve("hidden"));
    }
    cluster.getLauncher().startProcesses(nodeIds);
    for (Path directory : directories) {
      Files.move(directory.resolve("hidden"), directory.resolve("placement.json"));
    }
  }

  private Path getDirectory(String processId) {
    return initialConfig.getDataRoot().resolve(processId);
  }

  private static void copyTree(Path source, Path target) {
    CommandResult.run(new ProcessBuilder("cp", "-a", source.toString(), target.toString()))
        .requireSuccess();
  }

  private void replaceReplicas(String... nodeIds) {
    cluster.kill(nodeIds);
    runClusterCommand("repair");
  }

  private void killAllProcesses() {
    cluster.kill(cluster.getConfig().getProcessIds().toArray(String[]::new));
  }

  private void runClusterCommand(String... arguments) {
    cluster
        .runCommand(
            Stream.concat(Stream.of("cluster"), Stream.of(arguments)).toArray(String[]::new))
        .requireSuccess();
  }
}
