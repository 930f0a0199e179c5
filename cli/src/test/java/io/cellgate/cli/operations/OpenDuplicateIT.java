package io.cellgate.cli.operations;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.executeForCode;
import static io.cellgate.cli.harness.Queries.queryRows;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import java.sql.Connection;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An open transaction has written a duplicate during the build of a unique index. */
class OpenDuplicateIT {
  @ParameterizedTest
  @CsvSource({"ROLLBACK, 0", "COMMIT, 1062"})
  void otherDdlRunsWhileBuildWaitsForTransaction(String ending, int expectedCode) throws Exception {
    try (TestCluster cluster = TestCluster.start(2);
        Connection builder = cluster.connect("a");
        Connection holder = cluster.connect("a");
        Connection writer = cluster.connect("a")) {
      execute(builder, "CREATE TABLE t (owner INT, id INT, code INT, PRIMARY KEY (owner, id))");
      execute(builder, "INSERT INTO t VALUES (1, 1, 1)");
      // This lock keeps the backfill from ending before the duplicate is written.
      execute(holder, "BEGIN");
      execute(holder, "SELECT id FROM t WHERE owner = 1 AND id = 1 FOR UPDATE");
      CompletableFuture<Integer> buildCode =
          CompletableFuture.supplyAsync(
              () -> executeForCode(builder, "CREATE UNIQUE INDEX by_code ON t (owner, code)"),
              Thread.ofPlatform()::start);
      Waiting.waitUntil(
          "the index is write-only",
          () -> queryRows(writer, "SHOW INDEX FROM t").toString().contains("by_code"));
      execute(writer, "BEGIN");
      execute(writer, "INSERT INTO t VALUES (1, 2, 2), (1, 3, 2)");
      execute(holder, "ROLLBACK");

      for (int index = 0; index < 10; index++) {
        execute(holder, "CREATE TABLE other_" + index + " (id INT PRIMARY KEY)");
      }
      assertThat(buildCode).isNotDone();
      execute(writer, ending);
      assertThat(buildCode.get(120, SECONDS)).isEqualTo(expectedCode);
    }
  }
}
