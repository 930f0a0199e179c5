package io.cellgate.cli.command;

import io.cellgate.workload.bench.TrafficOptions;
import io.cellgate.workload.marketplace.KeySkew;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The options of {@code bench} that spread its requests over keys, connections and threads. */
final class BenchTrafficOptions {
  @Option(
      names = "--pool",
      paramLabel = "MODE",
      defaultValue = "shared",
      description =
          "shared: all classes of request use one connection pool per router. per-class: each has its own.")
  private TrafficOptions.PoolMode poolMode;

  @Option(
      names = "--pool-wait",
      paramLabel = "DURATION",
      defaultValue = "250ms",
      description =
          "The longest wait for a pooled connection. A request that exceeds it counts as failed.")
  private Duration poolWait;

  @Option(
      names = "--keys",
      paramLabel = "DISTRIBUTION",
      defaultValue = "zipf",
      description = "How requests choose keys: zipf or uniform.")
  private KeySkew keySkew;

  @Option(
      names = "--read-keys",
      paramLabel = "KEYS",
      defaultValue = "all",
      description =
          "With several client machines, whether each reads all keys or only those that it writes: all or owned.")
  private TrafficOptions.ReadKeys readKeys;

  @Option(
      names = "--strong-read-share",
      paramLabel = "X",
      defaultValue = "0",
      description = "The share of point reads, from 0 to 1, with read_mode = 'strong'.")
  private double strongReadShare;

  @Option(
      names = "--reads-per-write",
      paramLabel = "X",
      defaultValue = "16",
      description = "The read rate divided by the write rate.")
  private double readsPerWrite;

  @Option(
      names = "--threads",
      paramLabel = "N",
      defaultValue = "0",
      description = "Client threads per site; 0 means one per 16,000 to 20,000 requests/s.")
  private int threadCount;

  @Option(
      names = "--router-choices",
      paramLabel = "N",
      defaultValue = "1",
      description =
          "Each request goes to the least busy of N random routers, so that a slow router gets fewer.")
  private int routerChoiceCount;

  KeySkew getKeySkew() {
    return keySkew;
  }

  TrafficOptions createOptions() {
    return new TrafficOptions(
        poolMode,
        poolWait,
        readKeys,
        strongReadShare,
        readsPerWrite,
        threadCount,
        routerChoiceCount);
  }
}
