package io.cellgate.cli.operations;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.server.config.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file of every replica of a shard returns EIO for a time, as in an outage of shared storage. */
class StorageOutageIT {
  /** With one shard, a node has one replica, which is rebuilt with the node's log. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void shardResumesWithItsRows(int shardCount, @TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(shardCount)) {
      try (Connection connection = cluster.connect("a")) {
        execute(connection, "CREATE TABLE t (id INT PRIMARY KEY)");
        execute(connection, "INSERT INTO t VALUES (7)");
      }
      List<ReplicaSpec> replicas = cluster.getConfig().getReplicas(0);
      cluster.kill(replicas.stream().map(ReplicaSpec::nodeId).toArray(String[]::new));
      startWithMediaError(cluster, replicas, directory, cluster::startStopped);

      for (ReplicaSpec replica : replicas) {
        assertThat(readLog(cluster, replica)).doesNotContain("Rebuilding");
      }
      cluster.waitUntilServing();
      try (Connection connection = cluster.connect("a")) {
        assertThat(queryRows(connection, "SELECT id FROM t")).containsExactly("7");
      }
    }
  }

  /** Runs {@code startNodes} while a file of {@code replicas} returns EIO, until each logs it. */
  static void startWithMediaError(
      TestCluster cluster, List<ReplicaSpec> replicas, Path directory, Runnable startNodes)
      throws IOException {
    // Reading the start of this file fails with EIO, because no process maps address 0.
    Path link = Files.createSymbolicLink(directory.resolve("link"), Path.of("/proc/self/mem"));
    Path intactFile = directory.resolve("ACTIVE");
    for (ReplicaSpec replica : replicas) {
      Path file = cluster.getEngineDirectory(replica.id()).resolve("ACTIVE");
      Files.move(file, intactFile, StandardCopyOption.REPLACE_EXISTING);
      Files.createSymbolicLink(file, link);
    }

    CompletableFuture<Void> start = CompletableFuture.runAsync(startNodes);
    for (ReplicaSpec replica : replicas) {
      Waiting.waitUntil(
          "the I/O error", () -> readLog(cluster, replica).contains("Input/output error"));
    }
    Files.move(intactFile, link, StandardCopyOption.ATOMIC_MOVE);
    start.join();
  }

  private static String readLog(TestCluster cluster, ReplicaSpec replica) throws IOException {
    return Files.readString(new DataDirectory(cluster.getConfig(), replica.nodeId()).getLogFile());
  }
}
