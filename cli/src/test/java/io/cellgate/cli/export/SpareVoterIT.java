package io.cellgate.cli.export;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.DurableFiles;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A site is lost and then a host, beside writes and an export (B2). */
class SpareVoterIT {
  private static final int SHARD_COUNT = 3;

  /** More than a spare can replay before it is offered to skip. */
  private static final int DOCUMENT_COUNT = 600;

  private static final int DOCUMENT_BYTES = 100_000;

  private final AtomicInteger lastId = new AtomicInteger();
  private final Set<Integer> acknowledgedIds = ConcurrentHashMap.newKeySet();
  private volatile boolean isStopped;

  @Test
  void shardsWriteThroughASiteLossAndARebootAndTheSiteReturnsFromTheLog(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = TestCluster.start(SHARD_COUNT);
        ExecutorService writers = Executors.newCachedThreadPool()) {
      try {
        loadDocuments(cluster);
        writers.execute(() -> writeEvents(cluster, "b"));
        writers.execute(() -> writeEvents(cluster, "c"));
        runFaults(cluster, directory.resolve("export"));
      } finally {
        isStopped = true;
      }
      try (Connection connection = cluster.connect("a")) {
        Set<Integer> expectedIds = Set.copyOf(acknowledgedIds);
        Queries.execute(connection, "SET read_mode = 'strong'");
        assertThat(
                Queries.queryRows(connection, "SELECT id FROM events").stream()
                    .map(Integer::valueOf)
                    .collect(Collectors.toSet())
                    .containsAll(expectedIds))
            .as("every acknowledged write is stored")
            .isTrue();
      }
    }
  }

  private void runFaults(TestCluster cluster, Path outputDirectory) throws Exception {
    List<ReplicaSpec> initialReplicas = cluster.getConfig().getTopology().getReplicas();
    try (ExportProcess export =
        new ExportProcess(
            cluster,
            outputDirectory,
            "--database app --tables documents --site c --rate 900kB --file-size 1MB")) {
      export.waitUntilMidway("documents");
      cluster.killSite("a");
      Waiting.waitUntil("two spares vote", () -> listSpares(cluster).size() == 2);
      assertThat(listSpares(cluster)).allMatch(spare -> spare.state().replication().gap() != null);
      assertThat(cluster.runCommand("cluster", "status", "--json").requireSuccess())
          .contains("\"role\" : \"spare\"");
      assertThat(cluster.runCommand("cluster", "status").requireSuccess())
          .contains("2 shards have a spare voter");

      // The other replica in a spare's site is the only one outside a site that has the rows.
      ClusterStatus.Replica spare = listSpares(cluster).getFirst();
      String rebootedId =
          cluster.getStatus().getVoters(spare.shard()).stream()
              .filter(voter -> voter.site().equals(spare.site()) && !voter.id().equals(spare.id()))
              .findFirst()
              .orElseThrow()
              .node();
      assertThat(cluster.getStatus().getNode(rebootedId).stopProblem()).doesNotContain("quorum");
      export.assertUnfinished();
      cluster.kill(rebootedId);
      DataDirectory rebooted = new DataDirectory(cluster.getConfig(), rebootedId);
      rebooted.deleteRollbackRecord();
      DurableFiles.deleteTree(rebooted.getInstanceMarker());
      waitUntilAllShardsWrite(cluster);
      export.waitForExit().requireSuccess();
      cluster.runCommand("cluster", "start", "--id", rebootedId).requireSuccess();
      waitUntilAllShardsWrite(cluster);
    }
    try (ExportFiles files = new ExportFiles(outputDirectory)) {
      assertThat(files.queryNumber("SELECT COUNT(DISTINCT id) FROM documents"))
          .isEqualTo(DOCUMENT_COUNT);
    }

    cluster.startStopped();
    cluster.waitUntilServing();

    ClusterStatus status = cluster.getStatus();
    assertThat(cluster.getConfig().getTopology().getReplicas()).isEqualTo(initialReplicas);
    assertThat(status.nodes())
        .allMatch(
            node -> node.process().counters().get("replication_snapshots_installed_total") == 0);
  }

  private static List<ClusterStatus.Replica> listSpares(TestCluster cluster) {
    return cluster.getStatus().replicas().stream()
        .filter(replica -> replica.role() == ClusterStatus.Role.SPARE)
        .toList();
  }

  private static void loadDocuments(TestCluster cluster) throws SQLException {
    try (Connection connection = cluster.connect("b")) {
      Queries.execute(
          connection,
          "CREATE TABLE events (id INT PRIMARY KEY)",
          "CREATE TABLE documents (id INT PRIMARY KEY, body LONGBLOB)");
      for (int firstId = 0; firstId < DOCUMENT_COUNT; firstId += 30) {
        Queries.execute(
            connection,
            IntStream.range(firstId, firstId + 30)
                .mapToObj(id -> "(%d, REPEAT(%d, %d))".formatted(id, 1000 + id, DOCUMENT_BYTES / 4))
                .collect(Collectors.joining(", ", "INSERT INTO documents VALUES ", "")));
      }
    }
  }

  /** The statement has rows on every shard. */
  private static void waitUntilAllShardsWrite(TestCluster cluster) {
    Waiting.waitUntil(
        "all shards write",
        Duration.ofSeconds(20),
        () -> {
          try (Connection connection = cluster.connect("b")) {
            Queries.execute(
                connection,
                IntStream.rangeClosed(1, 50)
                    .mapToObj(id -> "(" + -id + ")")
                    .collect(Collectors.joining(", ", "REPLACE INTO events VALUES ", "")));
            return true;
          }
        });
  }

  private void writeEvents(TestCluster cluster, String site) {
    while (!isStopped) {
      try (Connection connection = cluster.connect(site)) {
        while (!isStopped) {
          int id = lastId.incrementAndGet();
          Queries.execute(connection, "INSERT INTO events VALUES (" + id + ")");
          acknowledgedIds.add(id);
        }
      } catch (SQLException _) {
        // A failover refuses or interrupts writes, which are then not acknowledged.
        LockSupport.parkNanos(MILLISECONDS.toNanos(100));
      }
    }
  }
}
