package io.cellgate.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.cli.local.ProcessLauncher;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.admin.ProcessAddress;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.ProcessOwner;
import io.cellgate.server.config.TopologyFile;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands and starts with a topology file that is outdated, or is another cluster's. */
class NodeIdentityIT {
  private static final String REPLICA_ID = "shard-0-c-0";

  private final TestCluster cluster = TestCluster.start(1);
  private final ClusterConfig config = cluster.getConfig();
  private final String nodeId = config.getTopology().getProcessId(REPLICA_ID);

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
    // This node dials all of its peers, so the new machine needs no inbound connection.
    String rebuiltId = config.getTopology().getProcessId("shard-0-a-0");
    List<String> ids = List.of(rebuiltId);
    Path newFile =
        Files.writeString(
            newMachine.resolve("topology.json"),
            Files.readString(config.getFile())
                .replace("\"listen_address\": \"\"", "\"listen_address\": \"127.0.0.9\""));
    Files.createSymbolicLink(newMachine.resolve("secrets"), config.getSecrets().directory());
    ClusterConfig newConfig = TopologyFile.read(newFile);
    ProcessOwner.writeCurrentProcess(newConfig);
    ProcessLauncher newLauncher = new ProcessLauncher(newConfig);
    URL readyUrl =
        URI.create("http://127.0.0.9:" + config.getProcess(rebuiltId).httpPort() + "/ready")
            .toURL();
    cluster.pause(rebuiltId);
    try {
      newLauncher.startProcesses(ids);
      Waiting.waitUntil(
          "the new machine is ready",
          () ->
              ((HttpURLConnection) readyUrl.openConnection(Proxy.NO_PROXY)).getResponseCode()
                  == 200);
      cluster.resume(rebuiltId);
      Waiting.waitUntil(
          "the old machine stops", () -> cluster.getLauncher().findPids(ids).isEmpty());
      assertThat(new DataDirectory(config, rebuiltId).getLogFile())
          .content()
          .contains("on another machine");
      assertThat(newLauncher.findPids(ids)).containsKey(rebuiltId);
    } finally {
      newLauncher.killProcesses(ids);
      newLauncher.releaseResources(ids);
    }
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

  private CommandResult replaceNode(String host) {
    return cluster.runCommand("cluster", "replace-node", "--id", nodeId, "--host", host);
  }
}
