package io.cellgate.cli.operations;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.queryRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.cellgate.cli.harness.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** An operator finds a slow statement in the metrics, the digests and the log of its router. */
class StatementMetricsIT {
  private static final String ROUTER_ID = "router-a-0";
  private static final String DURATION = "cellgate_sql_statement_duration_seconds";

  /** Not the shared one, where other tests could use up the lines of the slow log. */
  @AutoClose private final TestCluster cluster = TestCluster.start(2);

  @Test
  void lockWaitAppearsInHistogramDigestsAndLog() throws Exception {
    String database = cluster.createDatabase();
    long previousCount = readSlowWriteCount();
    try (Connection holder = cluster.connect("b", database);
        Connection waiter = cluster.connect("a", database)) {
      execute(holder, "CREATE TABLE items (id INT PRIMARY KEY)", "INSERT INTO items VALUES (1)");
      execute(holder, "BEGIN", "SELECT id FROM items WHERE id = 1 FOR UPDATE");
      execute(waiter, "SET innodb_lock_wait_timeout = 1, long_query_time = 0.5");
      assertThatExceptionOfType(SQLException.class)
          .isThrownBy(() -> execute(waiter, "DELETE FROM items WHERE id = 1"))
          .matches(error -> error.getErrorCode() == 1205);
      assertThat(
              queryRows(
                  waiter,
                  "SHOW STATEMENT DIGESTS WHERE db = '%s' AND Max_micros > 500000 AND Errors = 1"
                      .formatted(database),
                  "Digest_text"))
          .containsExactly("DELETE FROM items WHERE id = ?");
    }
    assertThat(readSlowWriteCount()).isGreaterThan(previousCount);
    assertThat(Files.readString(cluster.getDataDirectory().resolve("logs/" + ROUTER_ID + ".log")))
        .contains("database " + database + ": DELETE FROM items WHERE id = ?");
  }

  /** Returns the number of statements on primaries that took over 500 ms. */
  private long readSlowWriteCount() throws IOException {
    int port = cluster.getConfig().getProcess(ROUTER_ID).httpPort();
    try (InputStream input =
        URI.create("http://127.0.0.1:" + port + "/metrics").toURL().openStream()) {
      String page = new String(input.readAllBytes(), UTF_8);
      return getSample(page, DURATION + "_count{kind=\"primary\"} ")
          - getSample(page, DURATION + "_bucket{kind=\"primary\",le=\"0.5\"} ");
    }
  }

  private static long getSample(String page, String prefix) {
    String line = page.lines().filter(sample -> sample.startsWith(prefix)).findAny().orElseThrow();
    return Long.parseLong(line.substring(prefix.length()));
  }
}
