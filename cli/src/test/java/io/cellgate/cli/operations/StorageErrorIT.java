package io.cellgate.cli.operations;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.cli.local.ProcessLauncher;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.transport.protocol.RetainedSnapshotStatus;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** System calls below all nodes' {@code state} fail with EIO, through storage_outage.c. */
class StorageErrorIT {
  private static final String ALL_CALLS = "open stat space directory list sync read write";

  /** A node stops after 5 s of errors of its log, and then has time for several retries. */
  private static final Duration OUTAGE_DURATION = Duration.ofSeconds(12);

  @TempDir static Path libraryDirectory;
  @TempDir Path directory;
  @AutoClose TestCluster cluster;
  private final List<Process> nodes = new ArrayList<>();

  @BeforeAll
  static void compileLibrary() {
    assumeTrue(
        System.getenv("CI") != null || Files.isExecutable(Path.of("/usr/bin/gcc")),
        "gcc is not installed; run .ci/install");
    String source = "src/test/resources/storage_outage.c";
    CommandResult.run(new ProcessBuilder("gcc", "-shared", "-fPIC", "-o", getLibrary(), source))
        .requireSuccess();
  }

  @ParameterizedTest
  @CsvSource({
    "1, */state/* " + ALL_CALLS,
    "3, */state/* " + ALL_CALLS,
    "1, */state* sync write",
    "3, *-c-0/state* sync write",
    "3, *-c-0/state* " + ALL_CALLS
  })
  void nodesServeAgainAfterAnOutage(int shardCount, String outage) throws Exception {
    createStoppedCluster(shardCount);
    startNodes();
    waitUntilAllReplicasAreReadable();

    startOutage(outage);
    endOutageAfter(OUTAGE_DURATION);

    assertRecovered();
  }

  @ParameterizedTest
  @CsvSource({
    "3, */state/replicas/shard-0-* " + ALL_CALLS,
    "3, *-c-0/state/replicas/shard-0-*/generation-* sync",
    "3, *-c-0/state/replicas/shard-0-* sync",
    "3, */state/replicas list",
    "1, *-c-0/state/engine/generation-* sync"
  })
  void nodesThatStartInAnOutageServeAfterIt(int shardCount, String outage) throws Exception {
    createStoppedCluster(shardCount);
    startOutage(outage);
    startNodes();
    endOutageAfter(OUTAGE_DURATION);

    assertRecovered();
  }

  @Test
  void drainOutlivesAFailedStatOfItsMarker() throws Exception {
    createStoppedCluster(1);
    String nodeId = listNodeIds().getLast();
    Files.createFile(new DataDirectory(cluster.getConfig(), nodeId).getPath().resolve("draining"));
    startOutage("*/draining stat");
    startNodes();
    endOutageAfter(OUTAGE_DURATION);

    assertRecovered();
    assertThat(cluster.getStatus().replicas())
        .filteredOn(ClusterStatus.Replica::draining)
        .extracting(ClusterStatus.Replica::node)
        .containsExactly(nodeId);
  }

  @Test
  void snapshotOutlivesAnErrorOfStatvfsAndNodesOutliveOneOfItsDeletion() throws Exception {
    createStoppedCluster(1);
    startNodes();
    waitUntilAllReplicasAreReadable();
    try (Connection connection = cluster.connect("c")) {
      execute(connection, "START TRANSACTION WITH CONSISTENT SNAPSHOT");
      Waiting.waitUntil(
          "the snapshot has a checkpoint",
          () ->
              cluster.getStatus().replicas().stream()
                  .flatMap(replica -> replica.state().retainedSnapshots().stream())
                  .anyMatch(RetainedSnapshotStatus::durable));
      startOutage("*/state/* space directory");
      Thread.sleep(Duration.ofSeconds(3));
      assertThat(queryRows(connection, "SELECT SUM(id) FROM t")).containsExactly("45");
      execute(connection, "COMMIT");
      endOutageAfter(Duration.ofSeconds(2));
    }

    assertRecovered();
  }

  private static String getLibrary() {
    return libraryDirectory.resolve("storage_outage.so").toString();
  }

  private void createStoppedCluster(int shardCount) throws SQLException {
    cluster = TestCluster.start(shardCount);
    try (Connection connection = cluster.connect("a")) {
      execute(
          connection,
          "CREATE TABLE t (id INT PRIMARY KEY)",
          "INSERT INTO t VALUES (1), (2), (3), (4), (5), (6), (7), (8), (9)");
    }
    cluster.kill(listNodeIds().toArray(String[]::new));
  }

  private List<String> listNodeIds() {
    return cluster.getConfig().getNodes().stream().map(ProcessConfig::id).toList();
  }

  private void startNodes() throws IOException {
    for (String id : listNodeIds()) {
      String config = cluster.getConfig().getFile().toString();
      Path logFile = new DataDirectory(cluster.getConfig(), id).getLogFile();
      ProcessBuilder builder =
          ProcessLauncher.createCommand("node", "--config", config, "--id", id)
              .redirectErrorStream(true)
              .redirectOutput(Redirect.appendTo(logFile.toFile()));
      builder.environment().put("LD_PRELOAD", getLibrary());
      builder.environment().put("OUTAGE_FILE", getOutageFile().toString());
      nodes.add(builder.start());
    }
  }

  private Path getOutageFile() {
    return directory.resolve("outage");
  }

  private void startOutage(String patternAndCalls) throws IOException {
    Files.writeString(getOutageFile(), patternAndCalls);
  }

  private void endOutageAfter(Duration duration) throws IOException, InterruptedException {
    Thread.sleep(duration);
    Files.delete(getOutageFile());
  }

  private void waitUntilAllReplicasAreReadable() {
    Waiting.waitUntil(
        "all replicas are readable",
        () ->
            cluster.getStatus().replicas().stream()
                .allMatch(replica -> replica.state().readable()));
    cluster.waitUntilServing();
  }

  private void assertRecovered() throws SQLException {
    assertThat(nodes).allMatch(Process::isAlive);
    waitUntilAllReplicasAreReadable();
    try (Connection connection = cluster.connect("a")) {
      execute(connection, "SET read_mode = 'strong'");
      assertThat(queryRows(connection, "SELECT SUM(id) FROM t")).containsExactly("45");
    }
  }
}
