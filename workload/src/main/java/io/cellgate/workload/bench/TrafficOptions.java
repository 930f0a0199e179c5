package io.cellgate.workload.bench;

import java.time.Duration;

/**
 * How the clients spread their requests.
 *
 * @param poolWait a request that has waited this long for a connection fails
 * @param strongReadShare the share of point reads that use {@code read_mode = 'strong'}
 * @param readsPerWrite SELECT statements for each write
 * @param threadCount the event loops of each client site, or 0 to derive them from the rate
 * @param routerChoiceCount a request goes to the least busy of this many random routers
 */
public record TrafficOptions(
    PoolMode poolMode,
    Duration poolWait,
    ReadKeys readKeys,
    double strongReadShare,
    double readsPerWrite,
    int threadCount,
    int routerChoiceCount) {
  private static final int MAX_THREAD_COUNT = 256;
  private static final int MAX_ROUTER_CHOICE_COUNT = 16;

  /** Whether the classes of the mix share their connections to a router. */
  public enum PoolMode {
    SHARED,
    PER_CLASS;

    @Override
    public String toString() {
      return this == SHARED ? "shared" : "per-class";
    }
  }

  /** Whether a client machine also reads the keys that other machines write. */
  public enum ReadKeys {
    ALL,
    OWNED
  }

  public TrafficOptions {
    BenchmarkOptions.requireArgument(
        poolWait.toMillis() > 0, "the pool wait must be at least 1 ms", poolWait);
    BenchmarkOptions.requireArgument(
        readsPerWrite > 0, "the reads per write must be positive", readsPerWrite);
    BenchmarkOptions.requireArgument(
        strongReadShare >= 0 && strongReadShare <= 1,
        "the strong read share must be from 0 to 1",
        strongReadShare);
    BenchmarkOptions.requireArgument(
        threadCount >= 0 && threadCount <= MAX_THREAD_COUNT,
        "the thread count must be from 0 to " + MAX_THREAD_COUNT,
        threadCount);
    BenchmarkOptions.requireArgument(
        routerChoiceCount >= 1 && routerChoiceCount <= MAX_ROUTER_CHOICE_COUNT,
        "the router choice count must be from 1 to " + MAX_ROUTER_CHOICE_COUNT,
        routerChoiceCount);
  }

  static TrafficOptions createDefault(Duration poolWait) {
    return new TrafficOptions(PoolMode.SHARED, poolWait, ReadKeys.ALL, 0, 16, 0, 1);
  }
}
