package io.cellgate.cli.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.EngineFlush;
import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.node.NodeStatus;
import io.cellgate.server.admin.ClusterStatus;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** Statements on rows that are only in table files. Each test has a table that no cache holds. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class ColdDataIT {
  private static final int ROW_COUNT = 6000;
  private static final String SITE_C_REPLICA = "shard-0-c-0";

  private TestCluster cluster;
  private String database;

  @BeforeAll
  void loadTables() throws SQLException {
    cluster = TestCluster.start(1);
    database = cluster.createDatabase();
    try (Connection connection = cluster.connect("a", database)) {
      for (String table : new String[] {"for_reads", "for_writes", "for_stall"}) {
        Queries.execute(
            connection,
            "CREATE TABLE %s (id INT PRIMARY KEY, k INT, pad VARCHAR(200), KEY (k))"
                .formatted(table),
            IntStream.range(0, ROW_COUNT)
                .mapToObj(id -> "(%d, %d, REPEAT('x', 200))".formatted(id, id * 7 % ROW_COUNT))
                .collect(Collectors.joining(",", "INSERT INTO " + table + " VALUES ", "")));
      }
    }
    EngineFlush.flushAllEngines(cluster);
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @Test
  void indexScanLoadsAPageInFewRounds() throws SQLException {
    long readCount = countDiskReads();
    try (Connection connection = cluster.connect("c", database)) {
      assertThat(Queries.queryRows(connection, "SELECT k FROM for_reads WHERE id = 3000"))
          .containsExactly("3000");
      assertThat(
              Queries.queryRows(
                  connection,
                  "SELECT SUM(LENGTH(pad)) FROM for_reads FORCE INDEX (k) WHERE k BETWEEN 1 AND 5000"))
          .containsExactly("1000000");
    }
    assertThat(countDiskReads() - readCount).isBetween(2L, 40L);
  }

  @Test
  void primaryLoadsTheRowsThatItWrites() throws SQLException {
    long readCount = countDiskReads();
    try (Connection connection = cluster.connect("a", database)) {
      Queries.execute(
          connection,
          "UPDATE for_writes SET k = -1 WHERE id = 5000",
          "DELETE FROM for_writes WHERE k BETWEEN 0 AND 99",
          "UPDATE for_writes SET pad = 'y'");
      assertThat(
              Queries.queryRows(
                  connection,
                  "SELECT CONCAT(COUNT(*), ' ', MIN(k), ' ', MAX(pad)) FROM for_writes"))
          .containsExactly("5900 -1 y");
    }
    assertThat(countDiskReads()).isGreaterThan(readCount);
  }

  /**
   * A follower applies nothing in a term that it cannot store. So if an overloaded machine causes
   * an election, the stall is repeated with other rows. Every read must succeed.
   */
  @Test
  void stalledDiskStopsNeitherItsNodeNorItsSitesReads() throws SQLException {
    for (int firstId = 0; !readDuringStallInOneTerm(firstId); firstId += 50) {
      assertThat(firstId).as("the first id after repeated changes of the term").isLessThan(450);
    }
  }

  /** Returns false if the term has changed. */
  private boolean readDuringStallInOneTerm(int firstId) throws SQLException {
    String nodeId = cluster.getConfig().getTopology().getProcessId(SITE_C_REPLICA);
    cluster.waitUntilServing();
    long term = getSiteCReplica().state().replication().term();
    if (!waitForProgressInTerm(term)) {
      return false;
    }
    try (Connection connection = cluster.connect("c", database)) {
      cluster.runCommand("fault", "slow-disk", "--id", nodeId, "--delay", "1h").requireSuccess();
      for (int id = firstId; id < ROW_COUNT; id += 500) {
        assertThat(Queries.queryRows(connection, "SELECT k FROM for_stall WHERE id = " + id))
            .containsExactly(String.valueOf(id * 7 % ROW_COUNT));
      }
      return waitForProgressInTerm(term);
    } finally {
      cluster.getAdmin().healFaults();
    }
  }

  /**
   * Waits until the closed position in site c rises, and returns false if {@code term} ends first.
   */
  private boolean waitForProgressInTerm(long term) {
    long position = getSiteCReplica().state().closedPosition();
    Waiting.waitUntil(
        "the node still follows its primary",
        () -> {
          NodeStatus state = getSiteCReplica().state();
          return state.closedPosition() > position || state.replication().term() != term;
        });
    return getSiteCReplica().state().replication().term() == term;
  }

  private ClusterStatus.Replica getSiteCReplica() {
    return cluster.getStatus().replicas().stream()
        .filter(replica -> replica.id().equals(SITE_C_REPLICA))
        .findFirst()
        .orElseThrow();
  }

  private long countDiskReads() {
    return cluster.getStatus().nodes().stream()
        .mapToLong(node -> node.process().counters().getOrDefault("node_disk_reads_total", 0L))
        .sum();
  }
}
