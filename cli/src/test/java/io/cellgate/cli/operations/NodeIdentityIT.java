package io.cellgate.cli.operations;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.cli.export.ClusterExports;
import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.cli.local.ProcessLauncher;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.export.cut.NodeClient;
import io.cellgate.server.admin.AdminRequest;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.admin.ProcessAddress;
import io.cellgate.server.admin.ResizeLock;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.server.config.ProcessOwner;
import io.cellgate.server.config.TopologyFile;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.SnapshotRequest;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands and starts with a topology file that is outdated, or is another cluster's. */
class NodeIdentityIT {
  private static final String REPLICA_ID = "shard-0-c-0";
  private static final String OTHER_HOST = "127.0.0.9";

  private final TestCluster cluster = TestCluster.start(1);
  private ClusterConfig config = cluster.getConfig();
  private final String nodeId = config.getTopology().getProcessId(REPLICA_ID);

  /** This node dials all of its peers, and none of them dials it to replicate. */
  private String dialerId = config.getTopology().getProcessId("shard-0-a-0");

  private List<String> dialerIds = List.of(dialerId);

  /** The node {@link #dialerId} with another data directory. */
  private final class SecondNode implements AutoCloseable {
    final ClusterConfig secondConfig;
    final ProcessLauncher launcher;

    SecondNode(Path directory, String listenAddress) throws IOException {
      Files.createSymbolicLink(directory.resolve("secrets"), config.getSecrets().directory());
      secondConfig = copyTopology(directory.resolve("topology.json"), listenAddress);
      ProcessOwner.writeCurrentProcess(secondConfig);
      launcher = new ProcessLauncher(secondConfig);
    }

    @Override
    public void close() {
      launcher.killProcesses(dialerIds);
      launcher.releaseResources(dialerIds);
    }
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void replacementFromAnOutdatedFileIsRefused() throws Exception {
    Notes.createTable(() -> cluster.connect("a"));
    String outdatedText = Files.readString(config.getFile());
    cluster.wipe(nodeId);
    replaceNode("127.0.0.7").requireSuccess();
    Files.writeString(config.getFile(), outdatedText);
    assertThat(replaceNode("127.0.0.8").requireFailure())
        .contains("lacks an earlier replacement", nodeId + " at 127.0.0.7:");
    assertThat(config.getFile()).hasContent(outdatedText);

    replaceNode("127.0.0.7").requireSuccess();
    replaceNode("127.0.0.8").requireSuccess();
    cluster.startStopped();
    try (ClusterAdmin admin = new ClusterAdmin(TopologyFile.read(config.getFile()))) {
      admin.waitUntilServing(Duration.ofMinutes(2));
      assertThat(admin.getStatus().getReplica(REPLICA_ID).problem()).isEmpty();
    }
  }

  /** An export or a backup keeps its client for hours or months. */
  @Test
  void runningToolReachesAReplacedNode() {
    ReplicaSpec replica = config.findReplica(REPLICA_ID);
    try (NodeClient client = ClusterExports.connectToNodes(config)) {
      cluster.wipe(nodeId);
      replaceNode(OTHER_HOST).requireSuccess();
      cluster.startStopped();

      Waiting.waitUntil(
          "the client reaches " + replica.id(),
          () ->
              client.call(replica, new SnapshotRequest.ListSnapshots()).join()
                  instanceof Reply.SnapshotList);
    }
  }

  /** The test is the first command, which has made its checks when the second one starts. */
  @Test
  void secondOfTwoConcurrentReplacementsChangesNothing() {
    cluster.wipe(nodeId);
    List<String> otherIds =
        config.getProcessIds().stream().filter(id -> !id.equals(nodeId)).toList();
    CompletableFuture<CommandResult> second;
    try (ResizeLock lock = new ResizeLock(cluster.getAdmin())) {
      lock.lockProcesses(otherIds);
      second = CompletableFuture.supplyAsync(() -> replaceNode("127.0.0.8"));
      second.copy().completeOnTimeout(null, 2, TimeUnit.SECONDS).join();
      announceReplacement("127.0.0.7", otherIds.toArray(String[]::new));
    }

    assertThat(second.join().requireFailure()).contains("lacks an earlier replacement");
  }

  /**
   * Each of two commands that could not reach the other's half of the peers has informed its own.
   */
  @Test
  void replacementsThatSplitThePeersStopTheShardUntilTheNodeIsReplacedAgain() throws Exception {
    try (Connection connection = cluster.connect("a")) {
      execute(connection, "CREATE TABLE t (id INT PRIMARY KEY)");
      execute(connection, "INSERT INTO t VALUES (7)");
    }
    cluster.wipe(nodeId);
    announceReplacement("127.0.0.8", getNodeIds("shard-0-b-0", "shard-0-b-1"));
    announceReplacement("127.0.0.7", getNodeIds("shard-0-a-0", "shard-0-a-1"));
    assertThat(replaceNode("127.0.0.7").requireFailure()).contains("lacks an earlier replacement");
    TopologyFile.write(config.withProcesses(List.of(createReplacement("127.0.0.7"))));
    cluster.startStopped();
    try (ClusterAdmin admin = new ClusterAdmin(TopologyFile.read(config.getFile()))) {
      Waiting.waitUntil(
          "the new node counts as empty, and the other half is unreachable",
          () -> {
            ClusterStatus status = admin.getStatus();
            String problem = status.getReplica("shard-0-a-0").problem();
            return status.findPrimary(0) == null
                && problem.contains("b-0 is unreachable")
                && problem.contains("c-0 has an empty disk");
          });
    }

    cluster.wipe(nodeId);
    replaceNode("127.0.0.6").requireSuccess();
    cluster.startStopped();
    try (ClusterAdmin admin = new ClusterAdmin(TopologyFile.read(config.getFile()))) {
      admin.waitUntilServing(Duration.ofMinutes(2));
    }
    try (Connection connection = cluster.connect("a")) {
      assertThat(queryRows(connection, "SELECT id FROM t")).containsExactly("7");
    }
  }

  private ProcessConfig createReplacement(String host) {
    ProcessConfig node = config.getProcess(nodeId);
    return node.createReplacement(host, node.port(), node.httpPort());
  }

  private void announceReplacement(String host, String[] recipientIds) {
    ProcessAddress address = new ProcessAddress(nodeId, host, config.getProcess(nodeId).port(), 1);
    assertThat(
            cluster
                .getAdmin()
                .sendRequest(List.of(recipientIds), new AdminRequest.SetAddress(address, null)))
        .isEmpty();
  }

  @Test
  void replacementThatAProcessCannotStoreFails() throws IOException {
    cluster.wipe(nodeId);
    Path addressFile = cluster.getProcessDirectory("router-a-0").resolve("addresses.json");
    Files.deleteIfExists(addressFile);
    Files.createDirectory(addressFile);
    assertThat(replaceNode("127.0.0.7").requireFailure()).contains("router-a-0: cannot");
    Files.delete(addressFile);
    replaceNode("127.0.0.7").requireSuccess();
    assertThat(addressFile).content().contains("127.0.0.7");
  }

  @Test
  void restartWithAnOutdatedFileKeepsTheReplacement() throws IOException {
    List<String> peerIds = List.of(config.getTopology().getProcessId("shard-0-a-0"));
    String outdatedText = Files.readString(config.getFile());
    cluster.kill(nodeId, peerIds.getFirst());
    replaceNode("127.0.0.7").requireSuccess();
    cluster.getLauncher().startProcesses(peerIds);
    cluster.getLauncher().killProcesses(peerIds);
    Files.writeString(config.getFile(), outdatedText);
    cluster.getLauncher().startProcesses(peerIds);
    assertThat(
            cluster.getAdmin().getProcessStatuses(peerIds).get(peerIds.getFirst()).replacements())
        .containsExactly(
            new ProcessAddress(nodeId, "127.0.0.7", config.getProcess(nodeId).port(), 1));
  }

  @Test
  void oldMachineStopsOnceItsNodeHasStartedOnANewOne(@TempDir Path newMachine) throws Exception {
    assertOldMachineStops(newMachine);
  }

  @Test
  void oldMachineOfAnAddedNodeStopsToo(@TempDir Path newMachine) throws Exception {
    cluster.runCommand("cluster", "add-node", "--site", "a", "--id", "added").requireSuccess();
    cluster.runCommand("cluster", "remove-node", "--id", dialerId).requireSuccess();
    config = cluster.getConfig();
    dialerId = "added";
    dialerIds = List.of(dialerId);

    assertOldMachineStops(newMachine);
  }

  private void assertOldMachineStops(Path newMachine) throws Exception {
    // The old machine gives up the node's address, and stays a member since it dials its peers.
    ProcessLauncher oldLauncher =
        new ProcessLauncher(copyTopology(config.getFile().resolveSibling("old.json"), OTHER_HOST));
    cluster.kill(dialerId);
    oldLauncher.startProcesses(dialerIds);
    waitUntilReady(OTHER_HOST);
    cluster.pause(dialerId);
    try (SecondNode newNode = new SecondNode(newMachine, "")) {
      newNode.launcher.startProcesses(dialerIds);
      waitUntilReady(config.getProcess(dialerId).host());
      cluster.resume(dialerId);
      Waiting.waitUntil("the old machine stops", () -> oldLauncher.findPids(dialerIds).isEmpty());
      assertThat(new DataDirectory(config, dialerId).getLogFile())
          .content()
          .contains("on another machine");

      Map<String, Long> newPids = newNode.launcher.findPids(dialerIds);
      oldLauncher.startProcesses(dialerIds);
      waitUntilUnconfirmed(config, newNode.launcher);
      assertThat(newNode.launcher.findPids(dialerIds)).isNotEmpty().isEqualTo(newPids);
      waitUntilReady(config.getProcess(dialerId).host());
    }
  }

  @Test
  void secondStartsLeaveTheRunningNodeServing(@TempDir Path sameHost, @TempDir Path otherHost)
      throws Exception {
    Map<String, Long> pids = cluster.getLauncher().findPids(dialerIds);
    try (SecondNode duplicate = new SecondNode(sameHost, "");
        SecondNode remote = new SecondNode(otherHost, OTHER_HOST)) {
      assertThatThrownBy(() -> duplicate.launcher.startProcesses(dialerIds))
          .hasMessageContaining("cannot listen");
      remote.launcher.startProcesses(dialerIds);
      waitUntilUnconfirmed(remote.secondConfig, cluster.getLauncher());
      assertThat(cluster.getLauncher().findPids(dialerIds)).isEqualTo(pids);
      waitUntilReady(config.getProcess(dialerId).host());
    }
  }

  @Test
  void nodeRejoinsAfterAStartInTheWrongDirectory(@TempDir Path wrongDirectory) throws Exception {
    String host = config.getProcess(dialerId).host();
    cluster.kill(dialerId);
    try (SecondNode mistaken = new SecondNode(wrongDirectory, "")) {
      mistaken.launcher.startProcesses(dialerIds);
      waitUntilReady(host);
    }
    cluster.startStopped();
    waitUntilReady(host);
    assertThat(new DataDirectory(config, dialerId).getLogFile())
        .content()
        .contains("Restarting as a new instance")
        .doesNotContain("Rebuilding");
  }

  @Test
  void nodeThatRanOnAnotherMachineDoesNotVoteWithItsOldDisk(@TempDir Path secondMachine)
      throws Exception {
    String[] laggingIds = getNodeIds("shard-0-a-1", "shard-0-c-0");
    String[] holderIds = getNodeIds("shard-0-b-0", "shard-0-b-1");
    cluster.kill(dialerId);
    try (SecondNode moved = new SecondNode(secondMachine, "");
        Connection connection = cluster.connect("b")) {
      moved.launcher.startProcesses(dialerIds);
      waitUntilReady(config.getProcess(dialerId).host());
      cluster.waitUntilServing();
      execute(connection, "CREATE TABLE t (id INT PRIMARY KEY)");
      cluster.kill(laggingIds);
      Waiting.waitUntil(
          "the write",
          () -> {
            execute(connection, "REPLACE INTO t VALUES (7)");
            return true;
          });
      cluster.kill(holderIds);
    }

    cluster.getLauncher().startProcesses(List.of(laggingIds[0], laggingIds[1], dialerId));
    Waiting.waitUntil(
        "a primary, or a lagging replica knows that the old disk is unverified",
        () -> {
          ClusterStatus status = cluster.getStatus();
          return status.findPrimary(0) != null
              || status
                  .getReplica(REPLICA_ID)
                  .problem()
                  .contains("a-0 has restarted and is unverified");
        });
    assertThat(cluster.getStatus().findPrimary(0)).isNull();
    cluster.startStopped();
    cluster.waitUntilServing();
    try (Connection connection = cluster.connect("b")) {
      assertThat(queryRows(connection, "SELECT id FROM t FOR UPDATE")).containsExactly("7");
    }
  }

  private String[] getNodeIds(String... replicaIds) {
    return Stream.of(replicaIds).map(config.getTopology()::getProcessId).toArray(String[]::new);
  }

  @Test
  void fileOfAnotherClusterNeitherStopsNorCountsTheseProcesses() throws IOException {
    Path otherFile = config.getFile().resolveSibling("other.json");
    Files.writeString(
        otherFile,
        Files.readString(config.getFile())
            .replace(config.getSettings().formatClusterId(), "0123456789abcdef"));
    for (String command : List.of("down", "start")) {
      assertThat(
              CommandResult.runCellgate("cluster", command, "--config", otherFile.toString())
                  .requireFailure())
          .contains("belongs to cluster " + config.getSettings().formatClusterId());
    }
    assertThat(cluster.getLauncher().findPids(config.getProcessIds()))
        .containsOnlyKeys(config.getProcessIds());
  }

  private ClusterConfig copyTopology(Path file, String listenAddress) throws IOException {
    Files.writeString(
        file,
        Files.readString(config.getFile())
            .replace("\"listen_address\": \"\"", "\"listen_address\": \"" + listenAddress + "\""));
    return TopologyFile.read(file);
  }

  private void waitUntilReady(String host) throws IOException {
    URL url =
        URI.create("http://" + host + ":" + config.getProcess(dialerId).httpPort() + "/ready")
            .toURL();
    Waiting.waitUntil(
        url + " answers 200",
        () -> ((HttpURLConnection) url.openConnection(Proxy.NO_PROXY)).getResponseCode() == 200);
  }

  /** Also returns if the node of {@code memberLauncher} exits, for the caller to report. */
  private void waitUntilUnconfirmed(ClusterConfig nodeConfig, ProcessLauncher memberLauncher) {
    Path logFile = new DataDirectory(nodeConfig, dialerId).getLogFile();
    Waiting.waitUntil(
        logFile + " reports that no peer has connected",
        () ->
            Files.readString(logFile).contains("No peer has connected")
                || memberLauncher.findPids(dialerIds).isEmpty());
  }

  private CommandResult replaceNode(String host) {
    return cluster.runCommand("cluster", "replace-node", "--id", nodeId, "--host", host);
  }
}
