package io.cellgate.cli.backup;

import static io.cellgate.cli.backup.DisasterRecoveryIT.readNodeMetrics;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.backup.ContinuousBackup;
import io.cellgate.backup.FullBackup;
import io.cellgate.backup.archive.Archive;
import io.cellgate.backup.archive.ArchiveContents;
import io.cellgate.backup.archive.ChangeSegment;
import io.cellgate.backup.archive.RestorableRange;
import io.cellgate.backup.archive.StreamHead;
import io.cellgate.backup.restore.RestorePoint;
import io.cellgate.backup.store.ObjectStore;
import io.cellgate.cli.export.ClusterExports;
import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.cli.local.LocalCluster;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.export.cut.NodeClient;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.DurableFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Exit status 0 of {@code backup --follow} means that its archive restores every write. */
class BackupFaultIT {
  private static final String LAG_METRIC = "\ncellgate_node_backup_lag_seconds";
  private static final String QUERY = "SELECT id FROM orders ORDER BY id";

  /** The restored cluster's positions stay below those of the stream for this long. */
  private static final Duration IMAGE_AGE = Duration.ofSeconds(20);

  private static final Duration DOWNTIME = Duration.ofSeconds(6);

  @TempDir private Path directory;

  @Test
  void archivesAfterRestoredDisksAndDuringARestore() throws Exception {
    Path archive = directory.resolve("archive");
    Path targetArchive = directory.resolve("target-archive");
    try (TestCluster source = startCluster()) {
      executeStatement(source, "CREATE TABLE orders (id INT PRIMARY KEY)");
      assertLagIsAbsentWithoutABackup(source, archive);
      executeStatement(source, "INSERT INTO orders VALUES (0)");
      Instant insertTime = Instant.now();
      restartWithCopy(source, source.getDataDirectory(), directory.resolve("image"));
      long endNanoTime = System.nanoTime() + IMAGE_AGE.toNanos();
      try (RunningCommand backup = startBackup(source, archive)) {
        backup.waitForOutput("Archived through");
        for (int id = 1000; id < 1100 || System.nanoTime() - endNanoTime < 0; id++) {
          executeStatement(source, "INSERT INTO orders VALUES (" + id + ")");
        }
        assertThat(backup.terminateProcess().requireSuccess()).doesNotContain("Warning");
      }
      assertThat(readFirstChangeTime(archive)).isBefore(insertTime.plus(DOWNTIME.dividedBy(2)));

      restartWithCopy(source, directory.resolve("image"), source.getDataDirectory());
      executeStatement(source, "INSERT INTO orders VALUES (1)");
      archiveAllWrites(source, startBackup(source, archive), archive);
    }
    try (TestCluster target = startCluster()) {
      try (RunningCommand backup = startBackup(target, targetArchive)) {
        backup.waitForOutput("is complete");
        target.runCommand("restore", "--input=" + archive).requireSuccess();
        assertThat(readRows(target)).containsExactly("0", "1");
        executeStatement(target, "INSERT INTO orders VALUES (2)");
        archiveAllWrites(target, backup, targetArchive);
      }
    }
    try (TestCluster last = startCluster()) {
      last.runCommand("restore", "--input=" + targetArchive).requireSuccess();
      assertThat(readRows(last)).containsExactly("0", "1", "2");
    }
  }

  @Test
  void neverReplacesTheLatestStateByAnIncompleteOrEmptyOne() throws Exception {
    Path archive = directory.resolve("archive");
    try (TestCluster cluster = startCluster()) {
      restartWithCopy(cluster, cluster.getDataDirectory(), directory.resolve("empty"));
      try (RunningCommand backup = startBackup(cluster, archive)) {
        backup.waitForOutput("Archived through");
        executeStatement(cluster, "CREATE TABLE orders (id INT PRIMARY KEY)");
        executeStatement(cluster, "INSERT INTO orders VALUES (1)");
        backup.terminateProcess().requireSuccess();
      }

      cluster.kill(cluster.getConfig().getProcessIds().toArray(String[]::new));
      try (RunningCommand backup =
          new RunningCommand(
              cluster, directory, "backup", "--follow", "--timeout=3s", "--output=" + archive)) {
        backup.waitForOutput("Archived through");
        assertThat(backup.terminateProcess().requireFailure()).contains("no reachable primary");
      }

      // The same state as after 'cluster create' with the saved topology file.
      restartWithCopy(cluster, directory.resolve("empty"), cluster.getDataDirectory());
      assertThat(cluster.runCommand("backup", "--output=" + archive).requireFailure())
          .contains("created again");
      try (RunningCommand backup = startBackup(cluster, archive)) {
        backup.waitForOutput("created again");
        cluster.runCommand("restore", "--input=" + archive).requireSuccess();
        assertThat(readRows(cluster)).containsExactly("1");
        backup.waitForOutput("is complete");

        // A second command that had found no stream starts its own.
        Archive files = new Archive(ObjectStore.open(archive.toString(), Map.of()));
        StreamHead head = requireNonNull(files.findNewestStream());
        files.createStream(head.clusterId(), head.cursor(), head.time(), 1);
        assertThat(backup.waitForExit().requireFailure()).contains("has taken over");
      }
    }
  }

  @Test
  void refusesARecreatedClusterThatHasATable() throws Exception {
    Path archive = directory.resolve("archive");
    try (TestCluster cluster = startCluster()) {
      restartWithCopy(cluster, cluster.getDataDirectory(), directory.resolve("empty"));
      executeStatement(cluster, "CREATE TABLE orders (id INT PRIMARY KEY)");
      cluster.runCommand("backup", "--output=" + archive).requireSuccess();

      restartWithCopy(cluster, directory.resolve("empty"), cluster.getDataDirectory());
      executeStatement(cluster, "CREATE TABLE orders (id INT PRIMARY KEY)");

      CommandResult result = cluster.runCommand("backup", "--output=" + archive);
      assertThat(result.exitCode()).isNotZero();
      assertThat(result.requireFailure()).contains("created again");
    }
  }

  @Test
  void refusesATimeBetweenTwoRestartsThatNoStreamObserved() throws Exception {
    Path location = directory.resolve("archive");
    try (TestCluster cluster = startCluster()) {
      executeStatement(cluster, "CREATE TABLE orders (id INT PRIMARY KEY)");
      archiveAllWrites(cluster, startBackup(cluster, location), location);
      Archive archive = new Archive(ObjectStore.open(location.toString(), Map.of()));
      Instant headTime = archive.readContents().getLatestRange().getEndTime();
      Instant earlierTime = Instant.now();
      executeStatement(cluster, "INSERT INTO orders VALUES (0)");
      rebootCluster(cluster);
      executeStatement(cluster, "INSERT INTO orders VALUES (1)");
      Instant middleTime = Instant.now();
      rebootCluster(cluster);
      archiveAllWrites(cluster, startBackup(cluster, location), location);

      ArchiveContents contents = archive.readContents();
      assertThatThrownBy(() -> new RestorePoint.AtTime(middleTime).chooseRange(contents))
          .hasMessageContaining("restart");
      RestorableRange range = contents.getLatestRange();
      for (Instant time : List.of(headTime, earlierTime, range.getEndTime())) {
        assertThat(new RestorePoint.AtTime(time).chooseRange(contents)).isEqualTo(range);
      }
    }
  }

  /** Returns the time from which {@code restore --to-time} includes the stream's first change. */
  private static Instant readFirstChangeTime(Path location) {
    Archive archive = new Archive(ObjectStore.open(location.toString(), Map.of()));
    ChangeSegment segment =
        archive.readNextSegment(requireNonNull(archive.findNewestStream()), 0, Long.MAX_VALUE);
    return segment.time().minusNanos(segment.position() - segment.changes().getFirst().position());
  }

  /** Stops {@code backup}. If the new stream has no backup yet, that fails, and it runs again. */
  private void archiveAllWrites(TestCluster cluster, RunningCommand backup, Path archive)
      throws Exception {
    try (backup) {
      backup.waitForOutput("Archived through");
      CommandResult result = backup.terminateProcess();
      if (result.exitCode() == 0) {
        return;
      }
      assertThat(result.requireFailure()).contains("Starting a new stream");
    }
    try (RunningCommand restarted = startBackup(cluster, archive)) {
      restarted.waitForOutput("Archived through");
      restarted.terminateProcess().requireSuccess();
    }
  }

  private static void assertLagIsAbsentWithoutABackup(TestCluster cluster, Path archive)
      throws Exception {
    BlockingStore store = new BlockingStore(ObjectStore.open(archive.toString(), Map.of()));
    CountDownLatch stopRequest = new CountDownLatch(1);
    try (NodeClient client = ClusterExports.connectToNodes(cluster.getConfig());
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      ContinuousBackup backup =
          new ContinuousBackup(
              client,
              new Archive(store),
              new FullBackup.Options(null, 1L << 30, Duration.ofMinutes(1)),
              new PrintWriter(Writer.nullWriter()),
              stopRequest);
      Future<Boolean> result =
          executor.submit(() -> {
            backup.archiveUntilStopped();
            return true;
          });
      try {
        Waiting.waitUntil("the stream advances", () -> store.headWrites.getCount() == 0);
        assertThat(readNodeMetrics(cluster)).doesNotContain(LAG_METRIC);
        store.dataPermit.complete(true);
        Waiting.waitUntil(
            "a node reports the lag", () -> readNodeMetrics(cluster).contains(LAG_METRIC));
      } finally {
        store.dataPermit.complete(true);
        stopRequest.countDown();
      }
      result.get();
    }
  }

  /**
   * Stops all processes, and replaces each one's directory in {@code to} by that in {@code from}.
   */
  private static void restartWithCopy(TestCluster cluster, Path from, Path to) throws Exception {
    List<String> ids = cluster.getConfig().getProcessIds();
    cluster.kill(ids.toArray(String[]::new));
    for (String id : ids) {
      Path name = cluster.getDataDirectory().relativize(cluster.getProcessDirectory(id));
      DurableFiles.deleteTree(to.resolve(name));
      Files.createDirectories(to);
      try (Stream<Path> paths = Files.walk(from.resolve(name))) {
        for (Path path : paths.toList()) {
          Files.copy(path, to.resolve(from.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
        }
      }
    }
    Thread.sleep(DOWNTIME);
    cluster.startStopped();
    cluster.waitUntilServing();
  }

  /** Without their rollback records, the nodes' clocks stand still while they are down. */
  private static void rebootCluster(TestCluster cluster) throws Exception {
    cluster.kill(cluster.getConfig().getProcessIds().toArray(String[]::new));
    for (ReplicaSpec replica : cluster.getConfig().getTopology().getReplicas()) {
      DurableFiles.deleteTree(
          new DataDirectory(cluster.getConfig(), replica.nodeId()).createRollbackRecordDirectory());
    }
    Thread.sleep(DOWNTIME);
    cluster.startStopped();
    cluster.waitUntilServing();
  }

  private static TestCluster startCluster() {
    return TestCluster.start(
        LocalCluster.Options.DEFAULT.withShardCount(1).withLinkRoundTrip(Duration.ofMillis(2)));
  }

  private RunningCommand startBackup(TestCluster cluster, Path archive) throws IOException {
    return new RunningCommand(cluster, directory, "backup", "--follow", "--output=" + archive);
  }

  private static void executeStatement(TestCluster cluster, String sql) throws SQLException {
    try (Connection connection = cluster.connect("a")) {
      Queries.execute(connection, sql);
    }
  }

  private static List<String> readRows(TestCluster cluster) throws SQLException {
    try (Connection connection = cluster.connect("a")) {
      Queries.execute(connection, "SET read_mode = 'strong'");
      return Queries.queryRows(connection, QUERY);
    }
  }

  /** Holds the data files of a full backup back, and counts the stream's batches. */
  private static final class BlockingStore implements ObjectStore {
    private final ObjectStore store;
    private final CompletableFuture<Boolean> dataPermit = new CompletableFuture<>();
    private final CountDownLatch headWrites = new CountDownLatch(4);

    BlockingStore(ObjectStore store) {
      this.store = store;
    }

    @Override
    public void writeFile(String name, byte[] content) {
      if (name.endsWith(".data")) {
        dataPermit.join();
      } else if (name.endsWith("/head")) {
        headWrites.countDown();
      }
      store.writeFile(name, content);
    }

    @Override
    public byte @Nullable [] readFile(String name) {
      return store.readFile(name);
    }

    @Override
    public List<String> listNames(String directory) {
      return store.listNames(directory);
    }

    @Override
    public void deleteFile(String name) {
      store.deleteFile(name);
    }

    @Override
    public String getLocation(String name) {
      return store.getLocation(name);
    }
  }
}
