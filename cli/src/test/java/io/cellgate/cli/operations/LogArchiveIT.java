package io.cellgate.cli.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.admin.ProcessStatus;
import io.cellgate.server.config.NodeLayout;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A node misses more log than the segments retain with default settings, which is 128 MiB. */
class LogArchiveIT {
  private static final int ROW_BYTES = 1_000_000;
  private static final int ROWS_PER_INSERT = 5;

  @Test
  void nodeCatchesUpFromTheArchiveOfRestartedPeers() throws Exception {
    try (TestCluster cluster = TestCluster.start(1, NodeLayout.NODE_PER_REPLICA)) {
      removeDiskReserve(cluster);
      try (Connection connection = cluster.connect("a")) {
        Queries.execute(connection, "CREATE TABLE documents (id INT PRIMARY KEY, body LONGBLOB)");
      }
      String downId = "shard-0-c-0";
      cluster.kill(downId);
      insertRows(cluster, 0, 180);
      Waiting.waitUntil(
          "the engines have the rows",
          () ->
              cluster.getStatus().replicas().stream()
                  .allMatch(
                      replica -> replica.state() == null || replica.state().historyBytes() == 0));
      // An engine is flushed after 256 MiB.
      insertRows(cluster, 180, 280);
      Waiting.waitUntil(
          "all four peers archive entries",
          () -> listArchiveBytes(cluster).filter(bytes -> bytes > 20_000_000).count() == 4);
      assertRemainingDowntimeIsShown(cluster, downId);

      cluster.killSite("a");
      cluster.killSite("b");
      cluster.startStopped();
      cluster.waitUntilServing();

      assertThat(sumCounter(cluster, "replication_snapshots_installed_total")).isZero();
      assertThat(sumCounter(cluster, "replication_archive_read_entries_total")).isPositive();
      long readCount = cluster.getStatus().getNode(downId).readsServed();
      Waiting.waitUntil(
          downId + " returns every row",
          () -> {
            try (Connection connection = cluster.connect("c")) {
              assertThat(
                      Queries.queryRows(
                          connection,
                          "SELECT COUNT(*) FROM documents WHERE body = " + formatBody("id")))
                  .containsExactly("280");
            }
            return cluster.getStatus().getNode(downId).readsServed() > readCount;
          });
      Waiting.waitUntil("the archives are deleted", () -> listArchiveBytes(cluster).sum() == 0);
    }
  }

  /** With the default reserve, a host whose disk is 95% full would archive nothing. */
  private static void removeDiskReserve(TestCluster cluster) throws IOException {
    Path file = cluster.getConfig().getFile();
    String topology = Files.readString(file);
    String newTopology = topology.replaceFirst("(\"log_reserve_percent\" *:) *5", "$1 0");
    assertThat(newTopology).isNotEqualTo(topology);
    List.of("a", "b", "c").forEach(cluster::killSite);
    Files.writeString(file, newTopology);
    cluster.startStopped();
    cluster.waitUntilServing();
  }

  private static String formatBody(Object id) {
    return "REPEAT(1000 + %s, %d)".formatted(id, ROW_BYTES / 4);
  }

  private static void insertRows(TestCluster cluster, int firstId, int endId) {
    for (int id = firstId; id < endId; id += ROWS_PER_INSERT) {
      List<String> rows =
          LongStream.range(id, id + ROWS_PER_INSERT)
              .mapToObj(rowId -> "(%d, %s)".formatted(rowId, formatBody(rowId)))
              .toList();
      Waiting.waitUntil(
          "row " + id + " is written",
          () -> {
            try (Connection connection = cluster.connect("a")) {
              Queries.execute(
                  connection, "REPLACE INTO documents VALUES " + String.join(", ", rows));
              return true;
            }
          });
    }
  }

  private static void assertRemainingDowntimeIsShown(TestCluster cluster, String downId)
      throws IOException {
    ClusterStatus status = cluster.getStatus();
    assertThat(status.getNode(downId).remainingDowntimeSeconds()).isPositive();
    assertThat(cluster.runCommand("cluster", "status").output())
        .contains(downId + " can stay down for another");
    URI uri =
        URI.create("http://127.0.0.1:" + status.getNode("shard-0-b-0").httpPort() + "/metrics");
    try (InputStream input = uri.toURL().openStream()) {
      assertThat(new String(input.readAllBytes(), UTF_8))
          .containsPattern(
              "cellgate_node_peer_remaining_downtime_seconds\\{node=\"" + downId + "\"} [1-9]");
    }
  }

  private static Stream<ProcessStatus> listRunningNodes(TestCluster cluster) {
    return cluster.getStatus().nodes().stream().flatMap(node -> Stream.ofNullable(node.process()));
  }

  private static LongStream listArchiveBytes(TestCluster cluster) {
    return listRunningNodes(cluster).mapToLong(node -> node.server().logRetention().archiveBytes());
  }

  private static long sumCounter(TestCluster cluster, String name) {
    return listRunningNodes(cluster).mapToLong(node -> node.counters().get(name)).sum();
  }
}
