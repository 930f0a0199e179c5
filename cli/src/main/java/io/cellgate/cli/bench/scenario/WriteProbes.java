package io.cellgate.cli.bench.scenario;

import io.cellgate.workload.bench.RunControl;
import io.cellgate.workload.client.RetryingConnection;
import io.cellgate.workload.client.RouterAddress;
import io.cellgate.workload.client.Tasks;
import io.cellgate.workload.report.Verdict;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Measures how long after a fault every shard saves a write again. */
final class WriteProbes {
  private static final double FAILOVER_LIMIT_SECONDS = 3;

  private final ScenarioContext context;
  private final List<RouterAddress> routers;
  private final double limitSeconds;
  private List<String> statements = List.of();
  private double outageSeconds = Double.POSITIVE_INFINITY;

  /** Probes a failover, through one router outside the faulted site. */
  WriteProbes(ScenarioContext context) {
    this(
        context,
        context.target().routers().stream()
            .filter(router -> !router.site().equals(context.options().site()))
            .limit(1)
            .toList(),
        FAILOVER_LIMIT_SECONDS);
  }

  WriteProbes(ScenarioContext context, List<RouterAddress> routers, double limitSeconds) {
    this.context = context;
    this.routers = routers;
    this.limitSeconds = limitSeconds;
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
    List<Tasks.Task> probes = new ArrayList<>();
    for (RouterAddress router : routers) {
      statements.forEach(sql -> probes.add(() -> executeProbe(router, sql)));
    }
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    Tasks.Task probeTask =
        () -> {
          Tasks.runAll(probes, List.of());
          outageSeconds = control.getElapsedSeconds() - startSecond;
          control.recordEvent("every shard has saved a write");
          completion.complete(true);
        };
    // A write that needs the fault to end is a missed criterion, and must not prolong the fault.
    Tasks.runAll(
        List.of(() -> context.waitDuringFault(control, completion::isDone)), List.of(probeTask));
  }

  Verdict computeVerdict() {
    return Verdict.requireAtMost(
        "time until every shard saved a write", outageSeconds, limitSeconds, "s");
  }

  private void executeProbe(RouterAddress router, String sql)
      throws SQLException, InterruptedException {
    try (RetryingConnection connection =
        new RetryingConnection(context.target().connectionFactory(), List.of(router), 0)) {
      connection.execute(sql);
    }
  }
}
