package io.cellgate.cli.bench.scenario;

import io.cellgate.workload.bench.RunControl;
import io.cellgate.workload.client.RetryingConnection;
import io.cellgate.workload.client.Tasks;
import io.cellgate.workload.report.Verdict;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;

/** Measures how long after a fault every shard saves a write again. */
final class WriteProbes {
  private static final double OUTAGE_LIMIT_SECONDS = 3;

  private final ScenarioContext context;
  private List<String> statements = List.of();
  private double outageSeconds;

  WriteProbes(ScenarioContext context) {
    this.context = context;
  }

  void createTable() throws SQLException, InterruptedException {
    String table = context.recreateTable("write_probes", "id BIGINT PRIMARY KEY, write_count INT");
    // Each execution changes the row, so that it must commit a log entry.
    statements =
        IntStream.range(0, context.getShardCount())
            .mapToObj(shard ->
                "INSERT INTO %s VALUES (%s, 1) ON DUPLICATE KEY UPDATE write_count = write_count + 1"
                    .formatted(table, context.findKey(shard)))
            .toList();
  }

  /** Writes to every shard, after a fault that began at {@code startSecond}. */
  void measureOutage(RunControl control, double startSecond)
      throws SQLException, InterruptedException {
    Tasks.runAll(
        statements.stream().<Tasks.Task>map(sql -> () -> executeProbe(sql)).toList(), List.of());
    outageSeconds = control.getElapsedSeconds() - startSecond;
    control.recordEvent("every shard has saved a write");
  }

  double getOutageSeconds() {
    return outageSeconds;
  }

  Verdict computeVerdict() {
    return Verdict.requireAtMost(
        "time until every shard saved a write", outageSeconds, OUTAGE_LIMIT_SECONDS, "s");
  }

  private void executeProbe(String sql) throws SQLException, InterruptedException {
    try (RetryingConnection connection = context.connectOutsideSite()) {
      connection.execute(sql);
    }
  }
}
