package io.cellgate.cli.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.Layouts;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.NodeLayout;
import io.cellgate.workload.client.Statements;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** A replica with a few corrupted bytes gives no wrong answer, and rebuilds from its peers. */
class CorruptedFileIT {
  private static final String ID = "shard-0-c-0";
  private static final int ROW_COUNT = 2000;

  @ParameterizedTest
  @MethodSource(Layouts.SOURCE)
  void corruptedAndUnreadableFilesAreDetectedAndRebuilt(NodeLayout layout) throws Exception {
    try (TestCluster cluster = TestCluster.start(1, layout)) {
      NodeDisks disks = new NodeDisks(cluster.getConfig());
      List<String> rows = insertRows(cluster);
      Waiting.waitUntil("the replica serves the rows", () -> readFromReplica(cluster, rows));
      appendLaterFrame(cluster, rows);

      cluster.kill(ID);
      NodeDisks.corruptFile(disks.listLogSegments(getNode(cluster).id()).getFirst(), 0.3);
      assertRebuilt(cluster, rows);

      Path engine = cluster.getEngineDirectory(ID);
      // Rows reach the engine after the history's 7 s, and a table file at the next flush.
      Waiting.waitUntil(
          "a table file holds rows",
          Duration.ofMinutes(3),
          () -> findLargestTableFile(engine).toFile().length() > 100_000);
      cluster.kill(ID);
      NodeDisks.corruptFile(findLargestTableFile(engine), 0.3);
      assertRebuilt(cluster, rows);

      cluster.kill(ID);
      Path directory = cluster.getProcessDirectory(ID);
      Files.write(directory.resolve("identity.json"), new byte[0]);
      makeUnreadable(cluster.getEngineDirectory(ID).resolve("ACTIVE"));
      assertRebuilt(cluster, rows);
    }
  }

  @Test
  void corruptedEngineIsRebuiltWhileItsNodeKeepsServing() throws Exception {
    try (TestCluster cluster = TestCluster.start(4)) {
      List<String> rows = insertRows(cluster);
      // A site's only replica of a shard gets all of that site's reads.
      List<ClusterStatus.Replica> replicas = cluster.getStatus().getReplicas(1);
      ClusterStatus.Replica victim =
          replicas.stream()
              .filter(replica ->
                  replicas.stream().filter(other -> other.site().equals(replica.site())).count()
                      == 1)
              .findFirst()
              .orElseThrow();
      Path nodeDirectory = new DataDirectory(cluster.getConfig(), victim.node()).getPath();
      Path engine = cluster.getEngineDirectory(victim.id());
      Waiting.waitUntil(
          "a table file holds rows",
          Duration.ofMinutes(3),
          () -> findLargestTableFile(engine).toFile().length() > 50_000);
      Long pid = cluster.getStatus().getNode(victim.node()).pid();

      NodeDisks.corruptFile(findLargestTableFile(engine), 0.3);
      assertOnlyReplicaRebuilt(cluster, victim, rows);
      assertThat(cluster.getStatus().getNode(victim.node()).pid()).isEqualTo(pid);

      cluster.kill(victim.node());
      makeUnreadable(engine.resolve("ACTIVE"));
      cluster.startStopped();
      cluster.waitUntilServing();
      assertOnlyReplicaRebuilt(cluster, victim, rows);
      assertThat(engine.resolveSibling("damaged")).isDirectory();
      assertThat(nodeDirectory.resolve("damaged")).doesNotExist();
    }
  }

  private static void assertOnlyReplicaRebuilt(
      TestCluster cluster, ClusterStatus.Replica victim, List<String> rows) {
    List<List<String>> answers = new ArrayList<>();
    Waiting.waitUntil(
        "the rebuilt replica serves reads",
        () -> {
          answers.add(readRows(cluster, victim.site()));
          ClusterStatus status = cluster.getStatus();
          // A replica that starts again counts its reads from 0.
          return status.getNode(victim.node()).process().counters().get("node_rebuilds_total") == 1
              && status.findProblems().isEmpty()
              && status.getReplica(victim.id()).readsServed() > 0;
        });
    assertThat(answers).allMatch(rows::equals);
  }

  /** Reading the start of this file fails with EIO, because no process maps address 0. */
  private static void makeUnreadable(Path file) throws IOException {
    Files.delete(file);
    Files.createSymbolicLink(file, Path.of("/proc/self/mem"));
  }

  private static List<String> insertRows(TestCluster cluster) throws SQLException {
    List<String> rows = new ArrayList<>();
    RandomGenerator random = new SplittableRandom(1);
    byte[] body = new byte[200];
    for (int id = 0; id < ROW_COUNT; id++) {
      random.nextBytes(body);
      rows.add(formatRow(id, HexFormat.of().formatHex(body)));
    }
    try (Connection connection = cluster.connect("a")) {
      Statements.execute(connection, "CREATE TABLE documents (id INT PRIMARY KEY, body TEXT)");
      Statements.execute(connection, "INSERT INTO documents VALUES " + String.join(",", rows));
    }
    return rows;
  }

  /**
   * Writes until a durable frame follows the one with {@code rows}, which the replica already
   * serves. A corrupted last frame would be dropped as a torn write, without a rebuild.
   */
  private static void appendLaterFrame(TestCluster cluster, List<String> rows) throws SQLException {
    // A replica serves entries before it syncs them, so the rows may be in the frame after the one
    // that is being written. The third frame from now is later than both.
    long minSyncCount = getSyncCount(cluster) + 3;
    try (Connection connection = cluster.connect("a")) {
      Waiting.waitUntil(
          "the replica syncs a frame after the rows",
          () -> {
            Statements.execute(connection, "REPLACE INTO documents VALUES " + rows.getFirst());
            return getSyncCount(cluster) >= minSyncCount;
          });
    }
  }

  private static long getSyncCount(TestCluster cluster) {
    return getNode(cluster).process().counters().get("replication_log_syncs_total");
  }

  private static void assertRebuilt(TestCluster cluster, List<String> rows) throws SQLException {
    cluster.startStopped();
    cluster.waitUntilServing();
    try (Connection connection = cluster.connect("c")) {
      // A long snapshot holds the corrupted engine open.
      Statements.execute(connection, "START TRANSACTION WITH CONSISTENT SNAPSHOT");
      assertCorruptionFound(cluster, rows);
    }
    Waiting.waitUntil("the rebuilt replica serves the rows", () -> readFromReplica(cluster, rows));
  }

  private static void assertCorruptionFound(TestCluster cluster, List<String> rows) {
    List<List<String>> answers = new ArrayList<>();
    Waiting.waitUntil(
        "the replica finds the corruption",
        () -> {
          answers.add(readRows(cluster, "c"));
          return getNode(cluster).process().counters().get("node_rebuilds_total") == 1;
        });
    assertThat(answers).allMatch(rows::equals);
  }

  /** Site c has no other replica, so its router prefers this one. */
  private static boolean readFromReplica(TestCluster cluster, List<String> rows)
      throws SQLException {
    long readCount = getReplica(cluster).readsServed();
    return readRows(cluster, "c").equals(rows) && getReplica(cluster).readsServed() > readCount + 1;
  }

  private static List<String> readRows(TestCluster cluster, String site) throws SQLException {
    try (Connection connection = cluster.connect(site)) {
      return Statements.queryRows(
          connection,
          "SELECT id, body FROM documents ORDER BY id",
          row -> formatRow(row.getInt(1), row.getString(2)));
    }
  }

  private static String formatRow(int id, String body) {
    return "(" + id + ",'" + body + "')";
  }

  /** Asks the manifest, because a restart discards a file whose flush was interrupted. */
  private static Path findLargestTableFile(Path engine) throws IOException, RocksDBException {
    Path directory = engine.resolve(Files.readAllLines(engine.resolve("ACTIVE")).getLast());
    try (RocksDB database = RocksDB.openReadOnly(directory.toString())) {
      LiveFileMetaData file =
          Collections.max(
              database.getLiveFilesMetaData(), Comparator.comparingLong(LiveFileMetaData::size));
      return Path.of(file.path(), file.fileName());
    }
  }

  private static ClusterStatus.Replica getReplica(TestCluster cluster) {
    return cluster.getStatus().getReplica(ID);
  }

  private static ClusterStatus.Node getNode(TestCluster cluster) {
    return cluster.getStatus().getNode(cluster.getConfig().getTopology().getProcessId(ID));
  }
}
