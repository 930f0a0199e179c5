package io.cellgate.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.Layouts;
import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.cli.local.PortAllocator;
import io.cellgate.replication.EntryId;
import io.cellgate.server.admin.AdminRequest;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.admin.PlacementView;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.NodeLayout;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The local cluster's commands, run as a user runs them. */
@ParameterizedClass
@MethodSource(Layouts.SOURCE)
class LocalClusterIT extends AbstractCommandsIT {
  @Parameter NodeLayout layout;

  /** Nodes are shared only from two shards on. */
  @BeforeParameterizedClassInvocation
  void startCluster() throws Exception {
    startCluster(hasSharedNodes() ? 2 : 1, layout);
  }

  @AfterParameterizedClassInvocation
  void stopCluster() {
    cluster.close();
  }

  @Test
  void statusDescribesEveryProcess() throws Exception {
    cluster.kill("shard-0-c-0");
    JsonNode status = readStatusJson();
    assertThat(status.at("/routers/0/id").asText()).isEqualTo("router-a-0");
    assertThat(status.at("/routers/1/port").asInt()).isEqualTo(cluster.getPort("a") + 1);
    assertThat(status.at("/routers/0/process/cpu_nanos").asLong()).isPositive();
    JsonNode node = status.at("/nodes/0");
    assertThat(node.get("data_dir").asText())
        .isEqualTo(cluster.getDataDirectory().resolve(getNodeId("shard-0-a-0")).toString());
    assertThat(node.get("reads_served").isNumber()).isTrue();
    assertThat(
            ProcessHandle.of(node.get("pid").asLong())
                .orElseThrow()
                .info()
                .commandLine()
                .orElseThrow())
        .contains(getNodeId("shard-0-a-0"))
        .doesNotContain(cluster.getPassword());
    assertThat(status.at("/nodes/4/role").asText()).isEqualTo("down");
    assertThat(cluster.runCommand("cluster", "status").requireSuccess())
        .contains(hasSharedNodes() ? "1 of 6 nodes are down" : "1 of 5 nodes are down");
    assertThat(cluster.runCommand("cluster", "start", "--site", "c").requireSuccess())
        .contains("started: 1. Already running: " + (hasSharedNodes() ? 2 : 1));
  }

  @Test
  void downAndUpKeepData() throws Exception {
    List<Long> pids =
        List.copyOf(cluster.getLauncher().findPids(cluster.getConfig().getProcessIds()).values());
    cluster.pause("shard-0-b-1");
    assertThat(cluster.runCommand("cluster", "down").requireSuccess())
        .contains("stopped: " + pids.size());
    assertThat(cluster.getLauncher().findPids(cluster.getConfig().getProcessIds())).isEmpty();
    if (Files.isDirectory(Path.of("/dev/shm"))) {
      assertThat(Path.of("/dev/shm"))
          .isDirectoryNotContaining(
              "glob:**" + cluster.getConfig().getSettings().formatClusterId() + "*");
    }
    assertThat(cluster.runCommand("cluster", "up", "--shards", "3").requireFailure())
        .contains("cannot change to 3");
    try (ServerSocket _ =
        new ServerSocket(cluster.getPort("b"), 1, InetAddress.ofLiteral("127.0.0.1"))) {
      assertThat(cluster.runCommand("cluster", "up").requireFailure())
          .contains("port " + cluster.getPort("b") + " is in use");
    }
    assertThat(cluster.runCommand("cluster", "up").requireSuccess())
        .contains("-P " + cluster.getPort("a"));
  }

  @Test
  void dataDirectoryIsLockedAndTiedToItsNode() throws Exception {
    String configFile = cluster.getConfig().getFile().toString();
    assertThat(
            CommandResult.runCellgate(
                    "node", "--config", configFile, "--id", getNodeId("shard-0-a-1"))
                .requireFailure())
        .contains("in use by another process");
    cluster.wipe("shard-0-a-1");
    Path directory = Files.createDirectory(cluster.getProcessDirectory("shard-0-a-1"));
    Files.copy(
        cluster.getProcessDirectory("shard-0-b-1").resolve("identity.json"),
        directory.resolve("identity.json"));
    assertThat(cluster.runCommand("cluster", "start").requireFailure())
        .contains("belongs to another cluster, placement or process");
    cluster.wipe("shard-0-a-1");
    cluster.startStopped();
  }

  @ParameterizedTest
  @CsvSource({"engine, MANIFEST.*", "log, .*"})
  void corruptedDataIsSetAsideAndRebuilt(String part, String filePattern) throws Exception {
    cluster.kill("shard-0-b-0");
    Path directory = cluster.getProcessDirectory("shard-0-b-0");
    Path engineDirectory = cluster.getEngineDirectory("shard-0-b-0");
    boolean isEngine = part.equals("engine");
    try (Stream<Path> files =
        Files.walk(isEngine ? engineDirectory : directory.resolve("state/log"))
            .filter(Files::isRegularFile)) {
      for (Path path :
          files.filter(file -> file.getFileName().toString().matches(filePattern)).toList()) {
        byte[] bytes = Files.readAllBytes(path);
        for (int offset = 100; offset < Math.min(bytes.length, 400); offset++) {
          bytes[offset] ^= 1;
        }
        Files.write(path, bytes);
      }
    }
    cluster.startStopped();
    cluster.waitUntilServing();
    // On a shared node, a damaged engine is set aside alone.
    assertThat(
            isEngine && hasSharedNodes()
                ? engineDirectory.resolveSibling("damaged")
                : directory.resolve("damaged").resolve(part))
        .isDirectory();
    assertThat(cluster.getStatus().getNode(getNodeId("shard-0-b-0")).process().counters())
        .containsEntry("node_rebuilds_total", 1L);
  }

  @Test
  void partitionOutlivesRestartAndHeals() throws Exception {
    cluster.runCommand("fault", "partition", "--site", "c").requireSuccess();
    cluster.killSite("c");
    cluster.startStopped();
    Notes.assertServing(() -> cluster.connect("a"));
    assertThat(fetchPage(getNodeId("shard-0-c-0"), "ready").statusCode()).isEqualTo(503);
    assertThat(fetchPage(getNodeId("shard-0-c-0"), "health").statusCode()).isEqualTo(200);
    assertThat(cluster.runCommand("fault", "partition", "--site", "x").requireFailure())
        .contains("the sites are a, b, c");
    cluster.runCommand("fault", "heal").requireSuccess();
  }

  @Test
  void lagAppearsInStatus() {
    cluster.runCommand("fault", "lag", "--id", "shard-0-c-0", "--delay", "20s").requireSuccess();
    Waiting.waitUntil(
        "lag exceeds 1 s", () -> cluster.getStatus().getReplica("shard-0-c-0").lagMillis() > 1000);
    cluster.runCommand("fault", "heal").requireSuccess();
  }

  @Test
  void drainMovesPrimaryAndKeepsQuorum() throws Exception {
    cluster.runCommand("cluster", "drain", "--site", "a").requireSuccess();
    assertThat(cluster.getStatus().replicas())
        .noneMatch(
            replica -> replica.site().equals("a") && replica.role() == ClusterStatus.Role.PRIMARY);
    assertThat(fetchPage("router-a-0", "ready").body()).isEqualTo("drained\n");
    assertThat(cluster.runCommand("cluster", "drain", "--site", "c").requireFailure())
        .contains("with 2 replicas in service");
    assertThat(
            cluster.runCommand("cluster", "move-primary", "--id", "shard-0-a-1").requireFailure())
        .contains("it is drained");
    cluster.runCommand("cluster", "undrain").requireSuccess();
    assertThat(
            cluster.runCommand("cluster", "move-primary", "--id", "shard-0-b-1").requireSuccess())
        .contains("is the primary");
    assertThat(cluster.getStatus().findPrimary(0).id()).isEqualTo("shard-0-b-1");
  }

  @Test
  void metricsAreInPrometheusFormat() throws Exception {
    assertThat(fetchPage(getNodeId("shard-0-a-0"), "metrics").body())
        .contains(
            "# TYPE cellgate_node_reads_served_total counter",
            "\ncellgate_node_term" + (hasSharedNodes() ? "{" : " "));
    String metrics = fetchPage("router-a-0", "metrics").body();
    assertThat(metrics)
        .contains(
            "cellgate_info{id=\"router-a-0\",site=\"a\"} 1", "cellgate_router_cut_age_seconds ");
    assertThat(metrics.lines())
        .allMatch(
            line -> line.matches("# TYPE \\w+ (counter|gauge|histogram)|\\w+(\\{.*})? [-+.\\w]+"));
    assertThat(fetchPage("router-a-0", "status.json", "root:" + cluster.getPassword()).body())
        .contains("\"id\":\"shard-0-c-0\"");
    for (String path : List.of("", "status.json")) {
      assertThat(fetchPage("router-a-0", path).statusCode()).isEqualTo(401);
      for (String login : List.of("root:wrong", "root", "nobody:" + cluster.getPassword())) {
        assertThat(fetchPage("router-a-0", path, login).statusCode()).isEqualTo(401);
      }
    }
    assertThat(fetchPage("router-a-0", "secrets/root.password").statusCode()).isEqualTo(404);
  }

  @Test
  void pagesWithoutALoginHoldNoRowsOrSecrets() throws Exception {
    try (Connection connection = cluster.connect("a")) {
      Queries.execute(
          connection,
          "CREATE TABLE cards (number VARCHAR(20) PRIMARY KEY)",
          "INSERT INTO cards VALUES ('card-4242')",
          "SELECT * FROM cards WHERE number = 'card-4242'",
          "DROP TABLE cards");
    }
    String secret =
        Files.readString(cluster.getConfig().getSecrets().directory().resolve("cluster.secret"))
            .strip();
    for (String id : List.of("router-a-0", getNodeId("shard-0-a-0"))) {
      for (String path : List.of("metrics", "health", "ready")) {
        HttpResponse<String> page = fetchPage(id, path);
        assertThat(page.statusCode()).as(path).isNotEqualTo(404);
        assertThat(page.body()).doesNotContain("card-4242", secret, cluster.getPassword());
      }
    }
  }

  @Test
  void clusterProcessCannotSendOperatorRequests() {
    ClusterConfig config = cluster.getConfig();
    try (ClusterAdmin admin =
        new ClusterAdmin(new PlacementView(config), config.createCredentials("router-a-0"))) {
      assertThat(
              admin.sendRequest(
                  List.of(getNodeId("shard-0-a-0")),
                  new AdminRequest.AcceptDataLoss(Map.of(0, EntryId.NONE), 1, Map.of(), null)))
          .containsValue("only the operator may change a process");
    }
  }

  @Test
  void interruptedCreationLeavesNothingBehind(@TempDir Path parent) throws Exception {
    Path directory = parent.resolve("cluster");
    ProcessBuilder builder =
        new ProcessBuilder(
            "bash",
            System.getProperty("cellgate.home") + "/bin/cellgate",
            "cluster",
            "up",
            "--shards",
            "1",
            hasSharedNodes() ? "--nodes-per-site=2" : "--replicas-per-node=1",
            "--port",
            Integer.toString(PortAllocator.reserveBlocks().getMysqlPort(0)),
            "--data-dir",
            directory.toString());
    Process command =
        builder.redirectErrorStream(true).redirectOutput(ProcessBuilder.Redirect.DISCARD).start();
    Waiting.waitUntil(
        "a process has started", () -> Files.exists(directory.resolve("router-a-0/lock")));
    command.destroy();
    command.waitFor();
    assertThat(parent).isEmptyDirectory();
    assertThat(ProcessHandle.allProcesses())
        .noneMatch(
            process -> process.info().commandLine().orElse("").contains(directory.toString()));
  }

  private boolean hasSharedNodes() {
    return !layout.equals(NodeLayout.NODE_PER_REPLICA);
  }

  private String getNodeId(String replicaId) {
    return cluster.getConfig().getTopology().getProcessId(replicaId);
  }
}
