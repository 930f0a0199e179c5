package io.cellgate.cli.schema;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.executeForCode;
import static io.cellgate.cli.harness.Queries.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A change of a column's type on real processes, through a cancellation and a site loss. */
class SchemaJobIT {
  private static final int ROW_COUNT = 8000;
  private static final String ALTER =
      "ALTER TABLE t MODIFY code DECIMAL(9, 2) NOT NULL FIRST, DROP note";
  private static final String RUNNING_JOBS =
      "SELECT job_id FROM information_schema.schema_jobs WHERE state = 'RUNNING'";

  @Test
  void showsProgressIsCancelledAndSurvivesTheLossOfItsSite() throws Exception {
    try (TestCluster cluster = TestCluster.start(3);
        Connection builder = cluster.connect("a", "app");
        Connection observer = cluster.connect("c", "app");
        ExecutorService executor = Executors.newSingleThreadExecutor();
        Connection blocker = cluster.connect("a", "app")) {
      execute(
          builder,
          "CREATE TABLE t (id INT PRIMARY KEY, note TEXT, code VARCHAR(9), KEY by_code (code))",
          IntStream.rangeClosed(1, ROW_COUNT)
              .mapToObj(id -> "(%d, 'n', %d)".formatted(id, id))
              .collect(Collectors.joining(",", "INSERT INTO t VALUES ", "")));

      lockLastRow(blocker);
      Future<Integer> cancelled = executor.submit(() -> executeForCode(builder, ALTER));
      execute(observer, "ALTER TABLE t CANCEL JOB " + waitForProgress(observer));
      execute(blocker, "ROLLBACK");
      assertThat(cancelled.get()).isEqualTo(1317);
      assertThat(queryRows(observer, "SELECT * FROM t WHERE code = '7'")).containsExactly("7 n 7");

      lockLastRow(blocker);
      Future<?> lost =
          executor.submit(() ->
              assertThatThrownBy(() -> execute(builder, ALTER)).isInstanceOf(SQLException.class));
      waitForProgress(observer);
      execute(observer, "UPDATE t SET code = '0.125' WHERE id = 5");
      cluster.killSite("a");
      lost.get();
      Waiting.waitUntil(
          "another router completes the job",
          Duration.ofMinutes(3),
          () -> queryRows(observer, RUNNING_JOBS).isEmpty());

      assertThat(
              queryRows(
                  observer, "SELECT state FROM information_schema.schema_jobs ORDER BY job_id"))
          .containsExactly("FAILED", "COMPLETED");
      String query = "SELECT * FROM t FORCE INDEX (%s) WHERE code >= 0 ORDER BY code";
      assertThat(queryRows(observer, query.formatted("by_code")))
          .hasSize(ROW_COUNT)
          .startsWith("0.13 5", "1.00 1", "2.00 2")
          .isEqualTo(queryRows(observer, query.formatted("PRIMARY")));
    }
  }

  /** The job waits for this lock, after it has stored checkpoints. */
  private static void lockLastRow(Connection connection) throws SQLException {
    execute(connection, "BEGIN", "SELECT * FROM t WHERE id = " + ROW_COUNT + " FOR UPDATE");
  }

  /** Returns the id of the running job. */
  private static String waitForProgress(Connection connection) throws SQLException {
    Waiting.waitUntil(
        "the job shows progress",
        () -> !queryRows(connection, RUNNING_JOBS + " AND rows_done > 0").isEmpty());
    return queryRows(connection, RUNNING_JOBS).getFirst();
  }
}
