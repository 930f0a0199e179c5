package io.cellgate.cli.export;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.transport.protocol.SnapshotKind;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Which replicas of one shard, with its primary in site a, hold retained snapshots. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SnapshotHolderIT {
  private TestCluster cluster;
  private String database;
  private Path output;

  @BeforeAll
  void startCluster() throws SQLException {
    cluster = TestCluster.start(1);
    database = cluster.createDatabase();
    try (Connection connection = cluster.connect("a", database)) {
      Queries.execute(
          connection,
          "CREATE TABLE t (id INT PRIMARY KEY, version INT NOT NULL)",
          IntStream.range(0, 2000)
              .mapToObj(id -> "(" + id + ", 0)")
              .collect(Collectors.joining(",", "INSERT INTO t VALUES ", "")));
    }
  }

  @BeforeEach
  void restoreCluster(@TempDir Path directory) {
    output = directory.resolve("export");
    cluster.getAdmin().healFaults();
    cluster.startStopped();
    cluster.runCommand("cluster", "undrain").requireSuccess();
    cluster.waitUntilServing();
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @Test
  void exportNeedsTwoCurrentSitesAndThenUsesAllTheirReplicas() {
    List<String> lagging = List.of("shard-0-b-0", "shard-0-b-1", "shard-0-c-0");
    lagging.forEach(id -> cluster.getAdmin().setLag(id, Duration.ofSeconds(60)));
    Waiting.waitUntil("only site a is current", () -> countReadableReplicas() == 2);

    assertThat(runExport("1s").requireFailure()).contains("current replicas in 2 sites");

    lagging.subList(0, 2).forEach(id -> cluster.getAdmin().setLag(id, Duration.ZERO));
    Waiting.waitUntil("sites a and b are current", () -> countReadableReplicas() == 4);
    assertThat(runExport("1m").requireSuccess()).contains("retained on 4 replicas");
  }

  @Test
  void unreadScansOutlastTheHistoryAndLeaveRoomForAnExport() throws Exception {
    List<Connection> connections = new ArrayList<>();
    try (Connection root = cluster.connect("c", database)) {
      Queries.execute(
          root, "CREATE USER analyst IDENTIFIED BY 'secret'", "GRANT SELECT ON *.* TO analyst");
      String url = cluster.getJdbcUrl(TestCluster.Driver.MYSQL, "c", database);
      for (int count = 0; count < 70; count++) {
        connections.add(DriverManager.getConnection(url, "analyst", "secret"));
      }
      String connectionId =
          Queries.queryRows(connections.getFirst(), "SELECT CONNECTION_ID()").getFirst();
      List<ResultSet> results = new ArrayList<>();
      for (Connection connection : connections) {
        results.add(startScan(connection));
      }
      Waiting.waitUntil("every scan is retained", () -> countScansInSiteC() == 70);
      Queries.execute(root, "UPDATE t SET version = 1");
      assertThat(cluster.runCommand("cuts", "list").requireSuccess())
          .contains("slow scan of user 'analyst', connection " + connectionId + " in site c");
      assertThat(runExport("1m").requireSuccess()).contains("retained on 3 replicas");
      assertThat(countScansInSiteC()).isEqualTo(70);
      Waiting.waitUntil(
          "the update has left the history",
          () ->
              cluster.getStatus().replicas().stream()
                  .allMatch(replica -> replica.state().historyBytes() == 0));

      connections.add(cluster.connect("c", database));
      startScan(connections.getLast());
      Waiting.waitUntil("another account's scan is retained", () -> countScansInSiteC() == 71);

      for (ResultSet result : List.of(results.getFirst(), results.getLast())) {
        int rowCount = 1;
        for (; result.next(); rowCount++) {
          assertThat(result.getInt("version")).isZero();
        }
        assertThat(rowCount).isEqualTo(2000);
      }
    } finally {
      for (Connection connection : connections) {
        connection.abort(Runnable::run);
      }
    }
    Waiting.waitUntil("the scans are released", () -> countScansInSiteC() == 0);
  }

  @Test
  void drainDoesNotClearTheLastHolderOfASnapshotForStopping() throws Exception {
    try (Connection connection = cluster.connect("c", database)) {
      Queries.execute(connection, "START TRANSACTION WITH CONSISTENT SNAPSHOT");
      Waiting.waitUntil("each site holds the snapshot", () -> findHolderIds().size() == 3);
      List<String> holderIds = findHolderIds();
      // Killing two holders would leave no quorum to spare, which drain reports first.
      cluster.wipe(holderIds.get(0));
      cluster.startStopped();
      cluster.waitUntilServing();
      cluster.kill(holderIds.get(1));

      assertThat(
              cluster.runCommand("cluster", "drain", "--id", holderIds.getLast()).requireFailure())
          .contains("must keep running", "SQL snapshot of user 'root'");
      assertThat(Queries.queryRows(connection, "SELECT COUNT(*) FROM t")).containsExactly("2000");

      Queries.execute(connection, "COMMIT");
      assertThat(
              cluster.runCommand("cluster", "drain", "--id", holderIds.getLast()).requireSuccess())
          .contains("can be stopped");
    }
  }

  /** Reads one row of a result that is far larger than the socket buffers. */
  private static ResultSet startScan(Connection connection) throws SQLException {
    Statement statement = connection.createStatement();
    statement.setFetchSize(Integer.MIN_VALUE);
    ResultSet result = statement.executeQuery("SELECT id, version, REPEAT('x', 20000 + id) FROM t");
    assertThat(result.next()).isTrue();
    return result;
  }

  private CommandResult runExport(String timeout) {
    return cluster.runCommand(
        "export",
        "--database",
        database,
        "--tables",
        "t",
        "--output",
        output.toString(),
        "--timeout",
        timeout);
  }

  private long countReadableReplicas() {
    return cluster.getStatus().replicas().stream()
        .filter(replica -> replica.state().readable())
        .count();
  }

  private long countScansInSiteC() {
    return cluster.getStatus().replicas().stream()
        .filter(replica -> replica.id().equals("shard-0-c-0"))
        .mapToLong(replica -> countSnapshots(replica, SnapshotKind.SCAN))
        .sum();
  }

  private List<String> findHolderIds() {
    return cluster.getStatus().replicas().stream()
        .filter(replica -> countSnapshots(replica, SnapshotKind.TRANSACTION) > 0)
        .map(ClusterStatus.Replica::node)
        .toList();
  }

  private static long countSnapshots(ClusterStatus.Replica replica, SnapshotKind kind) {
    return replica.state().retainedSnapshots().stream().filter(cut -> cut.kind() == kind).count();
  }
}
