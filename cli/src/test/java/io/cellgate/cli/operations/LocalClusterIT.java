package io.cellgate.cli.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.cli.local.PortAllocator;
import io.cellgate.replication.EntryId;
import io.cellgate.server.admin.AdminRequest;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.NodeLayout;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The local cluster's commands, run as a user runs them. Each test leaves the cluster serving. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LocalClusterIT {
  private TestCluster cluster;

  @BeforeAll
  void startCluster() throws Exception {
    cluster = TestCluster.start(1, NodeLayout.NODE_PER_REPLICA);
    Notes.createTable(() -> cluster.connect("a"));
  }

  @AfterEach
  void checkServing() {
    cluster.waitUntilServing();
    Notes.assertServing(() -> cluster.connect("c"));
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @Test
  void statusDescribesEveryProcess() throws Exception {
    cluster.kill("shard-0-c-0");
    JsonNode status =
        new ObjectMapper()
            .readTree(cluster.runCommand("cluster", "status", "--json").requireSuccess());
    assertThat(status.at("/routers/0/id").asText()).isEqualTo("router-a-0");
    assertThat(status.at("/routers/1/port").asInt()).isEqualTo(cluster.getPort("a") + 1);
    assertThat(status.at("/routers/0/process/cpu_nanos").asLong()).isPositive();
    JsonNode node = status.at("/nodes/0");
    assertThat(node.get("data_dir").asText())
        .isEqualTo(cluster.getDataDirectory().resolve("shard-0-a-0").toString());
    assertThat(node.get("reads_served").isNumber()).isTrue();
    assertThat(
            ProcessHandle.of(node.get("pid").asLong())
                .orElseThrow()
                .info()
                .commandLine()
                .orElseThrow())
        .contains("shard-0-a-0")
        .doesNotContain(cluster.getPassword());
    assertThat(status.at("/nodes/4/role").asText()).isEqualTo("down");
    assertThat(cluster.runCommand("cluster", "status").requireSuccess())
        .contains("1 of 5 nodes are down");
    assertThat(cluster.runCommand("cluster", "start", "--site", "c").requireSuccess())
        .contains("started: 1. Already running: 1");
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
    assertThat(cluster.runCommand("cluster", "up", "--shards", "2").requireFailure())
        .contains("cannot change to 2");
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
            CommandResult.runCellgate("node", "--config", configFile, "--id", "shard-0-a-1")
                .requireFailure())
        .contains("in use by another process");
    cluster.wipe("shard-0-a-1");
    Path directory = Files.createDirectory(cluster.getDataDirectory().resolve("shard-0-a-1"));
    Files.copy(
        cluster.getDataDirectory().resolve("shard-0-b-1/identity.json"),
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
    Path directory = cluster.getDataDirectory().resolve("shard-0-b-0");
    try (Stream<Path> files =
        Files.walk(directory.resolve("state").resolve(part)).filter(Files::isRegularFile)) {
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
    assertThat(directory.resolve("damaged").resolve(part)).isDirectory();
    assertThat(cluster.getStatus().getNode("shard-0-b-0").process().counters())
        .containsEntry("node_rebuilds_total", 1L);
  }

  @Test
  void partitionOutlivesRestartAndHeals() throws Exception {
    cluster.runCommand("fault", "partition", "--site", "c").requireSuccess();
    cluster.killSite("c");
    cluster.startStopped();
    Notes.assertServing(() -> cluster.connect("a"));
    assertThat(fetchPage("shard-0-c-0", "ready").statusCode()).isEqualTo(503);
    assertThat(fetchPage("shard-0-c-0", "health").statusCode()).isEqualTo(200);
    assertThat(cluster.runCommand("fault", "partition", "--site", "x").requireFailure())
        .contains("the sites are a, b, c");
    cluster.runCommand("fault", "heal").requireSuccess();
  }

  @Test
  void lagAppearsInStatus() {
    cluster.runCommand("fault", "lag", "--id", "shard-0-c-0", "--delay", "20s").requireSuccess();
    Waiting.waitUntil(
        "lag exceeds 1 s", () -> cluster.getStatus().getNode("shard-0-c-0").lagMillis() > 1000);
    cluster.runCommand("fault", "heal").requireSuccess();
  }

  @Test
  void drainMovesPrimaryAndKeepsQuorum() throws Exception {
    cluster.runCommand("cluster", "drain", "--site", "a").requireSuccess();
    assertThat(cluster.getStatus().nodes())
        .noneMatch(node -> node.site().equals("a") && node.role() == ClusterStatus.Role.PRIMARY);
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
    assertThat(fetchPage("shard-0-a-0", "metrics").body())
        .contains("# TYPE cellgate_node_reads_served_total counter", "cellgate_node_term ");
    String metrics = fetchPage("router-a-0", "metrics").body();
    assertThat(metrics)
        .contains(
            "cellgate_info{id=\"router-a-0\",site=\"a\"} 1", "cellgate_router_cut_age_seconds ");
    assertThat(metrics.lines())
        .allMatch(line -> line.matches("# TYPE \\w+ (counter|gauge)|\\w+(\\{.*})? [-+.\\w]+"));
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
  void clusterProcessCannotSendOperatorRequests() {
    ClusterConfig config = cluster.getConfig();
    try (ClusterAdmin admin = new ClusterAdmin(config, config.createCredentials("router-a-0"))) {
      assertThat(
              admin.sendRequest(
                  List.of("shard-0-a-0"), new AdminRequest.AcceptDataLoss(Map.of(0, EntryId.NONE))))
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

  private HttpResponse<String> fetchPage(String id, String path) throws Exception {
    return fetchPage(id, path, null);
  }

  /** {@code login} is "user:password", or null for none. */
  private HttpResponse<String> fetchPage(String id, String path, String login) throws Exception {
    URI uri = URI.create(cluster.getConfig().getHttpUrl(cluster.getConfig().getProcess(id)) + path);
    HttpRequest.Builder request = HttpRequest.newBuilder(uri);
    if (login != null) {
      request.header(
          "Authorization", "Basic " + Base64.getEncoder().encodeToString(login.getBytes(UTF_8)));
    }
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
  }
}
