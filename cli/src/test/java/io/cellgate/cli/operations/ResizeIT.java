package io.cellgate.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.export.ClusterExports;
import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.cli.local.LocalCluster;
import io.cellgate.export.cut.DurableCut;
import io.cellgate.export.cut.NodeClient;
import io.cellgate.export.cut.ShardReader;
import io.cellgate.export.cut.SnapshotRetainer;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.config.NodeLayout;
import io.cellgate.transport.protocol.SnapshotKind;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Nodes and routers join and leave a cluster that serves clients. */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ResizeIT {
  private static final LocalCluster.Options OPTIONS =
      LocalCluster.Options.DEFAULT.withLinkRoundTrip(Duration.ofMillis(10));

  @Test
  void growsAndShrinksWithoutAFailedRequest() throws Exception {
    try (TestCluster cluster = TestCluster.start(OPTIONS.withShardCount(3));
        CounterLoad load = new CounterLoad(cluster, "a", "b", "c");
        Connection snapshot = cluster.connect("a")) {
      Path topologyFile = cluster.getConfig().getFile();
      String originalTopology = Files.readString(topologyFile);
      assertThat(cluster.runCommand("cluster", "remove-node", "--id", "node-a-0").requireFailure())
          .contains("add a node first");
      Queries.execute(snapshot, "START TRANSACTION WITH CONSISTENT SNAPSHOT, READ ONLY");
      List<String> rows = Queries.queryRows(snapshot, "SELECT * FROM counters ORDER BY id");
      cluster.runCommand("cuts", "create", "before").requireSuccess();
      long sumAtCut = readSumAtCut(cluster);
      NodeClient exportClient = ClusterExports.connectToNodes(cluster.getConfig());
      DurableCut exportCut =
          new SnapshotRetainer(
                  exportClient, SnapshotKind.EXPORT, "test", Duration.ofHours(1), 1 << 30)
              .retainSnapshot(0, Duration.ofSeconds(30));
      exportClient.renewLease(exportCut.snapshotId(), Duration.ofHours(1));

      cluster
          .runCommand("cluster", "add-node", "--site", "a,b,c", "--count", "2", "--no-wait")
          .requireSuccess();
      Waiting.waitUntil(
          "each node has a voter", () -> countVotersByNode(cluster.getStatus()).size() == 12);
      assertThat(Queries.queryRows(snapshot, "SELECT * FROM counters ORDER BY id")).isEqualTo(rows);
      Queries.execute(snapshot, "COMMIT");
      // All initial nodes leave, so that nothing can depend on the topology file's.
      assertThat(
              cluster
                  .runCommand(
                      "cluster",
                      "remove-node",
                      "--id",
                      "node-a-0,node-a-1,node-b-0,node-b-1,node-c-0,node-c-1")
                  .requireSuccess())
          .contains("are moving", "Done");
      long incrementCount = load.stopClients();

      assertThat(countVotersByNode(cluster.getStatus()))
          .containsOnlyKeys("node-a-2", "node-a-3", "node-b-2", "node-b-3", "node-c-2", "node-c-3");
      assertThat(readSumAtCut(cluster)).isEqualTo(sumAtCut);
      try (exportClient) {
        ShardReader.Policy policy = new ShardReader.Policy(null, false, Duration.ofSeconds(30));
        assertThat(
                new ShardReader(exportClient, exportCut, null, 0, policy)
                    .readCatalog()
                    .getGeneration())
            .isPositive();
      }
      assertThat(cluster.getDataDirectory().resolve("node-a-0")).doesNotExist();
      assertThat(
              cluster
                  .runCommand("cluster", "add-node", "--site", "a", "--id", "node-a-0")
                  .requireFailure())
          .contains("no id is used twice");

      cluster.runCommand("cluster", "down").requireSuccess();
      cluster.wipe("node-b-2");
      Files.writeString(topologyFile, originalTopology);
      cluster.runCommand("cluster", "up").requireSuccess();
      assertThat(CounterLoad.readSum(cluster, "b")).isEqualTo(incrementCount);
      assertThat(cluster.getStatus().replicas())
          .hasSize(15)
          .allMatch(replica -> replica.problem().isEmpty());
    }
  }

  @Test
  void consolidatesSingleReplicaNodesAndReplacesARouter() throws Exception {
    try (TestCluster cluster =
            TestCluster.start(OPTIONS.withShardCount(1).withLayout(NodeLayout.NODE_PER_REPLICA));
        CounterLoad load = new CounterLoad(cluster, "a", "b")) {
      assertThat(
              cluster.runCommand("cluster", "remove-router", "--id", "router-c-0").requireFailure())
          .contains("would have no router");
      cluster.runCommand("cluster", "add-router", "--site", "c").requireSuccess();
      cluster
          .runCommand("cluster", "remove-router", "--id", "router-c-0", "--no-wait")
          .requireSuccess();
      cluster
          .runCommand("cluster", "add-node", "--site", "a,b,c", "--count", "2", "--no-wait")
          .requireSuccess();
      cluster.runCommand("cluster", "remove-node", "--single-replica-nodes").requireSuccess();
      // remove-node waits only for its own processes, and a router must first be down for 8 s.
      Waiting.waitUntil("router-c-0 is removed", () -> cluster.getStatus().routers().size() == 3);
      long incrementCount = load.stopClients();

      ClusterStatus status = cluster.getStatus();
      assertThat(status.routers())
          .extracting(ClusterStatus.Router::id)
          .containsExactly("router-a-0", "router-b-0", "router-c-1");
      assertThat(status.replicas())
          .hasSize(5)
          .allMatch(replica -> replica.node().startsWith("node-"));
      String url = "jdbc:mysql://127.0.0.1:" + status.routers().getLast().port() + "/app";
      try (Connection connection =
          DriverManager.getConnection(url, "root", cluster.getPassword())) {
        Queries.execute(connection, "SET read_mode = 'strong'");
        assertThat(Queries.queryRows(connection, "SELECT SUM(value) FROM counters"))
            .containsExactly(Long.toString(incrementCount));
      }
    }
  }

  @Test
  void repairAfterASiteLossSurvivesAnotherNodeAndIsUndone() throws Exception {
    try (TestCluster cluster =
        TestCluster.start(OPTIONS.withShardCount(3).withReplaceAfter(Duration.ofSeconds(3)))) {
      List<String> initialSites = listVoterSites(cluster.getStatus());
      cluster.killSite("c");
      Waiting.waitUntil(
          "every shard has a primary", () -> cluster.getStatus().findProblems().isEmpty());
      long incrementCount;
      try (CounterLoad load = new CounterLoad(cluster, "a", "b")) {
        Waiting.waitUntil(
            "each shard has one voter in the lost site",
            () -> Collections.frequency(listVoterSites(cluster.getStatus()), "c") == 3);
        incrementCount = load.stopClients();
      }

      cluster.wipe("node-b-0");
      cluster.waitUntilServing();
      try (CounterLoad load = new CounterLoad(cluster, "a", "b")) {
        cluster.startStopped();
        Waiting.waitUntil(
            "each voter is in its initial site",
            () -> listVoterSites(cluster.getStatus()).equals(initialSites));
        incrementCount += load.stopClients();
      }
      cluster.waitUntilServing();
      assertThat(CounterLoad.readSum(cluster, "c")).isEqualTo(incrementCount);
    }
  }

  private static long readSumAtCut(TestCluster cluster) throws SQLException {
    try (Connection connection = cluster.connect("a")) {
      Queries.execute(connection, "SET read_cut = 'before'");
      return Long.parseLong(
          Queries.queryRows(connection, "SELECT SUM(value) FROM counters").getFirst());
    }
  }

  private static Stream<ClusterStatus.Replica> streamVoters(ClusterStatus status) {
    return IntStream.range(0, status.countShards())
        .boxed()
        .flatMap(shard -> status.getVoters(shard).stream());
  }

  private static Map<String, Long> countVotersByNode(ClusterStatus status) {
    return streamVoters(status)
        .collect(Collectors.groupingBy(ClusterStatus.Replica::node, Collectors.counting()));
  }

  private static List<String> listVoterSites(ClusterStatus status) {
    return streamVoters(status).map(ClusterStatus.Replica::site).toList();
  }
}
