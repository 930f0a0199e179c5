package io.cellgate.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.cli.local.LocalCluster;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.config.DurableFiles;
import io.cellgate.transport.protocol.RetainedSnapshotStatus;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Named cuts outlast the removal of all nodes that hold them. */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CutsDuringMovesIT {
  private static final Duration MOVE_TIMEOUT = Duration.ofMinutes(4);

  @AutoClose
  private final TestCluster cluster =
      TestCluster.start(
          LocalCluster.Options.DEFAULT.withShardCount(1).withLinkRoundTrip(Duration.ofMillis(2)));

  private List<String> cutNames = List.of();

  @BeforeEach
  void createRows() throws SQLException {
    try (Connection connection = cluster.connect("a")) {
      Queries.execute(
          connection,
          "CREATE TABLE orders (id INT PRIMARY KEY)",
          "INSERT INTO orders VALUES (1), (2), (3)");
    }
    cluster.runCommand("cluster", "add-node", "--site", "a,b,c").requireSuccess();
  }

  @Test
  void thirtyCutsAreReadableThroughoutTheRemovalOfTheirHolders() throws SQLException {
    List<String> holderIds = createCuts(30);

    startRemoval(holderIds);
    Waiting.waitUntil(
        "the holders are removed",
        MOVE_TIMEOUT,
        () -> {
          assertCutsAreReadable();
          return Collections.disjoint(listNodeIds(), holderIds);
        });

    assertCutsAreReadable();
    assertThat(listHolderIds()).hasSize(3).doesNotContainAnyElementsOf(holderIds);
  }

  /** A primary sends entries to a removed replica for 10 s, so only an early restart catches up. */
  @ParameterizedTest
  @ValueSource(ints = {0, 12})
  void lastHolderThatIsReplacedWhileItIsDownHandsOverItsCutsAfterARestart(int downtimeSeconds)
      throws Exception {
    List<String> holderIds = createCuts(3);
    String lastHolderId = holderIds.getFirst();
    cluster.kill(holderIds.toArray(String[]::new));
    holderIds.subList(1, 3).forEach(this::deleteCheckpoints);
    cluster.getLauncher().startProcesses(holderIds.subList(1, 3));
    cluster.waitUntilServing();
    assertThat(listHolderIds()).isEmpty();

    // The other removals leave the last holder's log with a majority of outdated voters.
    startRemoval(holderIds);
    Waiting.waitUntil(
        "the running nodes are removed",
        MOVE_TIMEOUT,
        () -> Collections.disjoint(listNodeIds(), holderIds.subList(1, 3)));
    Waiting.waitUntil(
        "the last holder is replaced",
        () ->
            cluster.getStatus().replicas().stream()
                .noneMatch(replica -> replica.node().equals(lastHolderId)));
    assertThat(cluster.runCommand("cluster", "moves", "--no-wait").requireSuccess())
        .contains(lastHolderId + " is down and may hold cuts");
    Thread.sleep(Duration.ofSeconds(downtimeSeconds));
    cluster.getLauncher().startProcesses(List.of(lastHolderId));
    cluster.runCommand("cluster", "moves").requireSuccess();

    assertThat(listNodeIds()).doesNotContainAnyElementsOf(holderIds);
    assertCutsAreReadable();
  }

  @Test
  void repairDoesNotEndTheRemovalOfTheOnlyNodeWithAnyPartOfACut() throws Exception {
    List<String> holderIds = createCuts(1);
    String lastHolderId = holderIds.getFirst();
    Waiting.waitUntil(
        "the primary has recorded the holders",
        () ->
            cluster.getAdmin().getExchange().exchange(listNodeIds()).reports().values().stream()
                .flatMap(report -> report.listRecordedCuts().stream())
                .anyMatch(cut -> cut.holderNodeIds().containsAll(holderIds)));
    cluster.kill(holderIds.toArray(String[]::new));
    holderIds.subList(1, 3).forEach(this::deleteCheckpoints);
    cluster.getLauncher().startProcesses(holderIds.subList(1, 3));
    cluster.waitUntilServing();
    startRemoval(List.of(lastHolderId));

    Waiting.waitUntil(
        "the last holder is replaced",
        MOVE_TIMEOUT,
        () -> {
          cluster.runCommand("cluster", "repair");
          return cluster.getStatus().replicas().stream()
              .noneMatch(replica -> replica.node().equals(lastHolderId));
        });
    cluster.runCommand("cluster", "repair");

    assertThat(listNodeIds()).contains(lastHolderId);
    assertThat(cluster.runCommand("cluster", "moves", "--no-wait").requireSuccess())
        .contains("no running node has all of cut");
    cluster.getLauncher().startProcesses(List.of(lastHolderId));
    cluster.runCommand("cluster", "moves").requireSuccess();
    assertCutsAreReadable();
  }

  @Test
  void replacedHoldersOfALongSnapshotServeItAfterARestart() throws Exception {
    try (Connection reader = cluster.connect("a")) {
      Queries.execute(reader, "START TRANSACTION WITH CONSISTENT SNAPSHOT", "SELECT * FROM orders");
      cutNames = List.of("the long snapshot");
      Waiting.waitUntil("three nodes have stored the snapshot", () -> listHolderIds().size() == 3);
      List<String> holderIds = listHolderIds();
      startRemoval(holderIds);
      Waiting.waitUntil(
          "the holders are replaced",
          MOVE_TIMEOUT,
          () ->
              cluster.getStatus().replicas().stream()
                  .noneMatch(replica -> holderIds.contains(replica.node())));
      // A primary sends entries to a removed replica for 10 s.
      Thread.sleep(Duration.ofSeconds(11));
      cluster.kill(holderIds.toArray(String[]::new));
      cluster.getLauncher().startProcesses(holderIds);

      Waiting.waitUntil(
          "the snapshot is readable",
          () -> Queries.queryRows(reader, "SELECT COUNT(*) FROM orders").equals(List.of("3")));
    }
  }

  /** Returns the nodes that hold the cuts. */
  private List<String> createCuts(int cutCount) throws SQLException {
    cutNames = IntStream.range(0, cutCount).mapToObj(index -> "cut" + index).toList();
    cutNames.forEach(name -> cluster.runCommand("cuts", "create", name).requireSuccess());
    try (Connection connection = cluster.connect("a")) {
      Queries.execute(connection, "INSERT INTO orders VALUES (4)");
    }
    Waiting.waitUntil("three nodes hold all cuts", () -> listHolderIds().size() == 3);
    return listHolderIds();
  }

  private void startRemoval(List<String> nodeIds) {
    cluster
        .runCommand("cluster", "remove-node", "--id", String.join(",", nodeIds), "--no-wait")
        .requireSuccess();
  }

  private void deleteCheckpoints(String nodeId) {
    String replicaId = cluster.getConfig().getTopology().getHostedReplicas(nodeId).getFirst().id();
    Path directory = cluster.getEngineDirectory(replicaId).resolve("checkpoints");
    assertThat(directory).isNotEmptyDirectory();
    DurableFiles.deleteTree(directory);
  }

  private List<String> listNodeIds() {
    return cluster.getStatus().nodes().stream().map(ClusterStatus.Node::id).toList();
  }

  private List<String> listHolderIds() {
    return cluster.getStatus().replicas().stream()
        .filter(replica ->
            replica.state() != null
                && replica.state().retainedSnapshots().stream()
                        .filter(RetainedSnapshotStatus::durable)
                        .count()
                    == cutNames.size())
        .map(ClusterStatus.Replica::node)
        .toList();
  }

  private void assertCutsAreReadable() {
    try (Connection connection = cluster.connect("a")) {
      for (String name : cutNames) {
        Queries.execute(connection, "SET read_cut = '" + name + "'");
        assertThat(Queries.queryRows(connection, "SELECT COUNT(*) FROM orders"))
            .containsExactly("3");
      }
    } catch (SQLException e) {
      throw new AssertionError("a cut is unreadable", e);
    }
  }
}
