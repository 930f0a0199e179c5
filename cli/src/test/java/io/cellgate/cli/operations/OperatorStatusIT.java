package io.cellgate.cli.operations;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.queryRows;
import static io.cellgate.cli.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.local.ProcessLauncher;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.config.DataDirectory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What an operator can tell from the status and the metrics. */
class OperatorStatusIT {
  private static final Pattern COUNTER_NAME =
      Pattern.compile("\"((?:node|replication|router|sql)_\\w+_total)\"");

  private static TestCluster cluster;
  private static Map<String, Double> initialRouterMetrics;
  private static Map<String, Double> initialNodeMetrics;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(2);
    initialRouterMetrics = readMetrics("router-c-0");
    initialNodeMetrics = readMetrics(cluster.getStatus().getReplicas(0).getLast().node());
  }

  @BeforeEach
  void restoreCluster() {
    cluster.startStopped();
    cluster.waitUntilServing();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void everyCounterExistsBeforeItsFirstEvent() throws IOException {
    List<String> names = new ArrayList<>();
    for (String module : List.of("node", "replication", "router", "server")) {
      try (Stream<Path> files = Files.walk(Path.of("..", module, "src/main/java"))) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          COUNTER_NAME
              .matcher(Files.readString(file))
              .results()
              .forEach(match -> names.add("cellgate_" + match.group(1)));
        }
      }
    }

    assertThat(names)
        .hasSizeGreaterThan(40)
        .filteredOn(name ->
            !initialRouterMetrics.containsKey(name) && !initialNodeMetrics.containsKey(name))
        .as("counters to add to InitialCounters")
        .isEmpty();
    assertThat(initialRouterMetrics)
        .containsEntry("cellgate_sql_errors_total{code=\"9004\"}", 0.0)
        .containsEntry(
            "cellgate_router_read_refusals_total{shard=\"1\",cause=\"overloaded\"}", 0.0);
  }

  /** promtool checks the rules only on series that its own test file defines. */
  @Test
  void everySeriesOfTheAlertRulesIsExported() throws Exception {
    // These exist only with TLS, while a peer lacks log entries, and after reads.
    List<String> conditionalNames =
        List.of(
            "cellgate_certificate_expiry_timestamp_seconds",
            "cellgate_node_peer_remaining_downtime_seconds",
            "cellgate_router_node_read_share");
    List<String> names =
        Pattern.compile("cellgate_\\w+")
            .matcher(Files.readString(Path.of("../prometheus/alerts.yml")))
            .results()
            .map(MatchResult::group)
            .filter(name -> !conditionalNames.contains(name))
            .toList();
    waitUntil(
        "every replica has opened",
        () -> cluster.getStatus().replicas().stream().allMatch(replica -> replica.state() != null));

    List<String> series = new ArrayList<>(readMetrics("router-c-0").keySet());
    series.addAll(readMetrics(cluster.getStatus().getReplicas(0).getLast().node()).keySet());

    assertThat(series).map(name -> name.replaceFirst("\\{.*", "")).containsAll(names);
  }

  @Test
  void laggingShardIsNamedWithItsStalenessAndRefusals() throws Exception {
    try (Connection connection = cluster.connect("a")) {
      execute(connection, "CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1), (2)");
      List<String> replicaIds =
          cluster.getConfig().getReplicas(1).stream().map(ReplicaSpec::id).toList();
      cluster.getAdmin().setLag(replicaIds, Duration.ofSeconds(20));
      waitUntil(
          "the status shows the shard's lag",
          Duration.ofSeconds(15),
          () ->
              cluster.getStatus().getReplicas(1).stream()
                  .allMatch(replica -> replica.lagMillis() > 6000));
      assertThatThrownBy(() -> queryRows(connection, "SELECT * FROM t"))
          .hasMessageContaining("Refused");

      Map<String, Double> metrics = readMetrics("router-a-0");
      assertThat(metrics.get("cellgate_router_shard_staleness_seconds{shard=\"1\"}"))
          .isGreaterThan(5);
      assertThat(metrics.get("cellgate_router_shard_staleness_seconds{shard=\"0\"}")).isLessThan(5);
      assertThat(
              metrics.get("cellgate_router_read_refusals_total{shard=\"1\",cause=\"not_fresh\"}"))
          .isPositive();
      assertThat(metrics.get("cellgate_router_read_staleness_seconds_count")).isPositive();
      assertThat(cluster.getStatus().routers().getFirst().lastRefusal()).startsWith("9001");
      assertThat(new DataDirectory(cluster.getConfig(), "router-a-0").getLogFile())
          .content()
          .containsPattern("Shard 1 is [4-9]\\d{3} ms behind");
    } finally {
      cluster.getAdmin().healFaults();
    }
  }

  @Test
  void dryRunSaysWhetherProcessesCanStopAndChangesNothing() {
    assertThat(cluster.runCommand("cluster", "drain", "--site", "a", "--dry-run").requireSuccess())
        .contains("can be stopped now");
    assertThat(cluster.getStatus().replicas()).noneMatch(ClusterStatus.Replica::draining);
    String routerIds = "router-a-0,router-b-0,router-c-0";
    assertThat(
            cluster.runCommand("cluster", "drain", "--id", routerIds, "--dry-run").requireFailure())
        .contains("no other router takes clients");

    // These nodes host no primary. In an election, further replicas would be out of service.
    cluster.kill("shard-0-a-1", "shard-0-c-0");
    cluster.waitUntilServing();
    assertThat(
            cluster
                .runCommand("cluster", "drain", "--id", "node-b-0", "--dry-run")
                .requireFailure())
        .contains("cannot be stopped now", "shard 0 would be left with 2 replicas in service");
    assertThat(cluster.getStatus().getNode("node-b-0").stopProblem()).contains("a quorum takes 3");
  }

  @Test
  void routerAtItsLimitOfOpenFilesRefusesLoginsAndServesMetrics() throws Exception {
    cluster.kill("router-b-0");
    ProcessBuilder builder =
        ProcessLauncher.createCommand(
            "router", "--config", cluster.getConfig().getFile().toString(), "--id", "router-b-0");
    builder.command().addAll(0, List.of("bash", "-c", "ulimit -n 400 && exec \"$@\"", "bash"));
    builder.redirectErrorStream(true).redirectOutput(ProcessBuilder.Redirect.DISCARD).start();
    waitUntil("the router runs", () -> cluster.getStatus().routers().get(1).process() != null);
    cluster.waitUntilServing();

    List<Connection> connections = new ArrayList<>();
    List<Socket> sockets = new ArrayList<>();
    try {
      // Logins use up the descriptors, since a socket without one is closed at the login timeout.
      assertThatThrownBy(
              () -> {
                while (connections.size() < 400) {
                  connections.add(cluster.connect("b"));
                }
              })
          .hasMessageContaining("Too many connections");
      while (sockets.size() < 500) {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.getPort("b"));
        sockets.add(socket);
        assertThat(socket.getInputStream().read()).isPositive();
      }
      assertThat(readMetrics("router-b-0").get("cellgate_sql_refused_connections_total"))
          .isGreaterThan(100);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
      for (Connection connection : connections) {
        connection.close();
      }
      cluster.kill("router-b-0");
    }
  }

  private static Map<String, Double> readMetrics(String id) throws Exception {
    URI uri =
        URI.create(cluster.getConfig().getHttpUrl(cluster.getConfig().getProcess(id)) + "metrics");
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client
          .send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofLines())
          .body()
          .filter(line -> !line.startsWith("#"))
          .map(line -> line.split(" "))
          .collect(
              Collectors.toMap(
                  fields -> fields[0],
                  fields -> Double.valueOf(fields[1].replace("Inf", "Infinity"))));
    }
  }
}
