package io.cellgate.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Several commands share the benchmark's load, and then its restore into another shard count. */
class IngestionIT {
  private static final int TABLE_LOCKED = 1027;
  private static final String DATABASE = "cellgate_bench_20000";
  private static final String QUERY =
      """
      SELECT COUNT(*), SUM(CRC32(CONCAT(buyer_id, loyalty_points, address))) FROM %1$s.buyers
      UNION ALL SELECT COUNT(*), SUM(seller_id * stripe) FROM %1$s.seller_balances
      UNION ALL SELECT COUNT(*), SUM(CRC32(CONCAT(message_id, body))) FROM %1$s.messages_3000
      """
          .formatted(DATABASE);

  @TempDir private Path directory;

  @Test
  void workersLoadAndRestoreTheRowsOfInsert() throws Exception {
    List<String> expectedRows;
    try (TestCluster source = startCluster(3);
        Connection connection = source.connect("a")) {
      Queries.execute(connection, "SET read_mode = 'strong'");
      loadDataset(source, "--load-with-insert");
      expectedRows = Queries.queryRows(connection, QUERY);
      Queries.execute(connection, "DROP DATABASE " + DATABASE);

      assertThat(loadDataset(source, "--worker=2/2")).contains("when the other workers");
      assertThat(Queries.executeForCode(connection, QUERY)).isEqualTo(TABLE_LOCKED);
      loadDataset(source, "--worker=1/2");
      assertThat(Queries.queryRows(connection, QUERY)).isEqualTo(expectedRows);
      source.runCommand("backup", "--output=" + directory.resolve("archive")).requireSuccess();
    }
    try (TestCluster target = startCluster(2)) {
      try (RunningCommand killed = startRestore(target, "1/2")) {
        killed.waitForOutput("Waiting for workers [2] of 2");
        try (RunningCommand misfit = startRestore(target, "2/3")) {
          assertThat(misfit.waitForExit().requireFailure()).contains("the same --backup and count");
        }
      }
      try (RunningCommand second = startRestore(target, "2/2")) {
        second.waitForOutput("Restored");
        try (RunningCommand first = startRestore(target, "1/2")) {
          assertThat(first.waitForExit().requireSuccess()).contains("The restore is complete");
        }
        second.waitForExit().requireSuccess();
      }
      try (Connection connection = target.connect("b")) {
        Queries.execute(connection, "SET read_mode = 'strong'");
        assertThat(Queries.queryRows(connection, QUERY)).isEqualTo(expectedRows);
      }
    }
  }

  private static TestCluster startCluster(int shardCount) {
    return TestCluster.start(
        LocalCluster.Options.DEFAULT
            .withShardCount(shardCount)
            .withLinkRoundTrip(Duration.ofMillis(2)));
  }

  private static String loadDataset(TestCluster cluster, String option) {
    return cluster
        .runCommand("bench", "--load-only", "--buyers=20000", "--messages=3000", option)
        .requireSuccess();
  }

  private RunningCommand startRestore(TestCluster target, String worker) throws IOException {
    return new RunningCommand(
        target,
        directory,
        "restore",
        "--input=" + directory.resolve("archive"),
        "--worker=" + worker);
  }
}
