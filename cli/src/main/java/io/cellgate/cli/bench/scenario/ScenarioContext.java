package io.cellgate.cli.bench.scenario;

import io.cellgate.cli.local.ProcessLauncher;
import io.cellgate.server.CommandException;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.workload.bench.BenchmarkOptions;
import io.cellgate.workload.bench.RequestStream;
import io.cellgate.workload.bench.RunControl;
import io.cellgate.workload.bench.StreamFactory;
import io.cellgate.workload.client.RetryingConnection;
import io.cellgate.workload.client.Target;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;

/** A scenario's parameters and its access to a local cluster. */
record ScenarioContext(
    ScenarioOptions options,
    BenchmarkOptions benchmark,
    Target target,
    ClusterConfig config,
    ClusterAdmin admin,
    ProcessLauncher launcher,
    HealthSampler health) {
  /** The shard of the scenarios that hit only one. */
  static final int FAULTED_SHARD = 0;

  private static final Duration SERVING_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final double OTHER_SHARD_READ_RATE = 1500;

  int getShardCount() {
    return config.getTopology().getShardCount();
  }

  /** Returns the shard of a BIGINT shard key. */
  int getShard(long key) {
    return target.shardFunction().applyAsInt(key);
  }

  /** Returns the lowest positive key of {@code shard}. */
  long findKey(int shard) {
    return LongStream.iterate(1, key -> key + 1)
        .filter(key -> getShard(key) == shard)
        .findFirst()
        .orElseThrow();
  }

  /** Creates point reads of every shard but {@code faultedShards}. */
  List<RequestStream> createOtherShardReads(StreamFactory streams, Set<Integer> faultedShards) {
    if (faultedShards.size() == getShardCount()) {
      throw new CommandException(
          "scenario "
              + options.kind()
              + " needs more shards, because its fault affects all "
              + getShardCount());
    }
    return streams.createFilteredReads(
        Math.min(OTHER_SHARD_READ_RATE, benchmark.readRate() / 4),
        key -> !faultedShards.contains(getShard(key)));
  }

  /** Returns the second at which {@code condition} held, or infinity if the fault ended first. */
  double waitDuringFault(RunControl control, BooleanSupplier condition)
      throws InterruptedException {
    while (!condition.getAsBoolean()) {
      if (control.getElapsedSeconds() > options.faultEndSecond()) {
        return Double.POSITIVE_INFINITY;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return control.getElapsedSeconds();
  }

  /**
   * Replaces the table {@code name} of the benchmark's database, and returns its qualified name.
   */
  String recreateTable(String name, String columns) throws SQLException, InterruptedException {
    String table = benchmark.dataset().qualifyTable(name);
    try (RetryingConnection connection = target.openRetryingConnection()) {
      connection.execute("DROP TABLE IF EXISTS " + table);
      connection.execute("CREATE TABLE IF NOT EXISTS %s (%s)".formatted(table, columns));
    }
    return table;
  }

  /** Ends every fault, and waits until all processes serve. */
  void restoreCluster() {
    List<String> ids = config.getProcessIds();
    launcher.resumeProcesses(ids);
    admin.healFaults();
    launcher.startProcesses(ids);
    waitUntilServing();
  }

  void waitUntilServing() {
    admin.waitUntilServing(SERVING_TIMEOUT);
  }
}
