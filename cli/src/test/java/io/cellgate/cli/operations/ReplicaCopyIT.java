package io.cellgate.cli.operations;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.queryRows;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.EngineFlush;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.copy.CopyStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 8, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReplicaCopyIT {
  private static final String SOURCE_ID = "shard-0-b-0";
  private static final String RECEIVER_ID = "shard-0-b-1";
  private static final Pattern RECEIVED_TABLE_PATTERN =
      Pattern.compile("(?<table>\\d+\\.sst)_(?<size>\\d+)_\\p{XDigit}+(\\.(?<synced>\\d+))?");
  private static final int ROW_BYTES = 1 << 20;

  /** More than the log retains once every replica has it. */
  private static final int ROW_COUNT = 160;

  /** Several of the intervals at which a copy is synced. */
  private static final long INTERRUPTED_BYTES = 24 << 20;

  @Test
  void emptiedReplicaCopiesTheFilesOfItsNeighborAndResumesAfterBothRestart() throws Exception {
    try (TestCluster cluster = TestCluster.start(1)) {
      List<Path> firstSegments = listLogFiles(cluster, ".log");
      insertRows(cluster, 0, ROW_COUNT - 10);
      EngineFlush.flushAllEngines(cluster);
      // Otherwise the logs learn of the flush only a minute later.
      cluster.kill(
          cluster.getConfig().getReplicas(0).stream().map(ReplicaSpec::id).toArray(String[]::new));
      cluster.startStopped();
      cluster.waitUntilServing();
      insertRows(cluster, ROW_COUNT - 10, ROW_COUNT);
      Waiting.waitUntil(
          "the logs are purged",
          () ->
              firstSegments.stream().allMatch(Files::notExists)
                  && listLogFiles(cluster, ".archive").isEmpty());
      setSourceDelay(cluster, "20ms");
      cluster.wipe(RECEIVER_ID);
      cluster.startStopped();
      Waiting.waitUntil(
          "a part is copied", () -> getCopy(cluster).copiedBytes() > INTERRUPTED_BYTES);
      setSourceDelay(cluster, "200ms");
      assertThat(cluster.runCommand("cluster", "status").output())
          .containsPattern("copied \\d+ of \\d+ MB from " + SOURCE_ID + " at .* about \\d+ s left");

      cluster.kill(RECEIVER_ID, SOURCE_ID);
      List<Path> receivedFiles =
          listPaths(cluster.getEngineDirectory(RECEIVER_ID).resolve("received-state"));
      cluster.getLauncher().startProcesses(List.of(getNodeId(cluster, SOURCE_ID)));
      cluster.waitUntilServing();
      setSourceDelay(cluster, "200ms");
      cluster.startStopped();
      Waiting.waitUntil("the copy resumes", () -> getCopy(cluster).totalBytes() > 0);
      CopyStatus resumed = getCopy(cluster);
      assertThat(resumed.sourceId()).isEqualTo(SOURCE_ID);
      long reusableBytes = sumReusableBytes(cluster, receivedFiles);
      insertRows(cluster, ROW_COUNT, ROW_COUNT + 1);
      setSourceDelay(cluster, "0ms");
      cluster.waitUntilServing();

      var receiver = cluster.getStatus().getNode(getNodeId(cluster, RECEIVER_ID));
      assertThat(requireNonNull(receiver.process()).counters())
          .containsEntry("replication_snapshots_installed_total", 1L)
          .containsEntry(
              "replication_snapshot_received_bytes_total", resumed.totalBytes() - reusableBytes);
      cluster.kill(SOURCE_ID);
      assertReceiverServesAllRows(cluster);
    }
  }

  private static List<Path> listLogFiles(TestCluster cluster, String suffix) throws IOException {
    List<Path> paths = new ArrayList<>();
    for (ReplicaSpec replica : cluster.getConfig().getReplicas(0)) {
      paths.addAll(listPaths(cluster.getProcessDirectory(replica.id()).resolve("state/log")));
    }
    return paths.stream().filter(path -> path.toString().endsWith(suffix)).toList();
  }

  /** Counts the synced bytes of the tables that no compaction of the source has replaced. */
  private static long sumReusableBytes(TestCluster cluster, List<Path> receivedFiles)
      throws IOException {
    Path image = listPaths(cluster.getEngineDirectory(SOURCE_ID).resolve("checkpoints")).getFirst();
    long byteCount = 0;
    for (Path file : receivedFiles) {
      Matcher name = RECEIVED_TABLE_PATTERN.matcher(file.getFileName().toString());
      if (name.matches() && Files.exists(image.resolve(name.group("table")))) {
        byteCount += Long.parseLong(requireNonNullElse(name.group("synced"), name.group("size")));
      }
    }
    return byteCount;
  }

  private static List<Path> listPaths(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.sorted().toList();
    }
  }

  private static String getNodeId(TestCluster cluster, String replicaId) {
    return cluster.getConfig().getTopology().getProcessId(replicaId);
  }

  private static void setSourceDelay(TestCluster cluster, String delay) {
    String nodeId = getNodeId(cluster, SOURCE_ID);
    cluster.runCommand("fault", "slow-disk", "--id", nodeId, "--delay", delay).requireSuccess();
  }

  private static CopyStatus getCopy(TestCluster cluster) {
    return requireNonNull(
        requireNonNull(cluster.getStatus().getReplica(RECEIVER_ID).state()).copy());
  }

  private static void insertRows(TestCluster cluster, int firstId, int endId) throws SQLException {
    try (Connection connection = cluster.connect("a")) {
      execute(connection, "CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY, v LONGTEXT)");
      for (int id = firstId; id < endId; id++) {
        execute(connection, "INSERT INTO t VALUES (" + id + ", '" + createValue(id) + "')");
      }
    }
  }

  private static void assertReceiverServesAllRows(TestCluster cluster) throws SQLException {
    try (Connection connection = cluster.connect("b")) {
      for (int id = 0; id <= ROW_COUNT; id++) {
        String value = queryRows(connection, "SELECT v FROM t WHERE id = " + id).getFirst();
        assertThat(value.equals(createValue(id))).as("row %d has its value", id).isTrue();
      }
    }
    assertThat(cluster.getStatus().getReplica(RECEIVER_ID).readsServed()).isPositive();
  }

  private static String createValue(int id) {
    byte[] bytes = new byte[ROW_BYTES / 4 * 3];
    new Random(id).nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }
}
