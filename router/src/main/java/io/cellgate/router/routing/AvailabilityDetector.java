package io.cellgate.router.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Decides whether a router can serve clients. One lost shard must not close every router, so it is
 * unavailable only if it can read no shard. See journal/client-failover.md.
 */
final class AvailabilityDetector {
  static final String STARTING = "it is starting, and has not reached every shard yet";

  /** Longer than a tracker's reconnection. */
  private static final long LOSS_DELAY_NANOS = MILLISECONDS.toNanos(500);

  /** How long a returning router waits for the last shards, which may be down for every router. */
  private static final long PARTIAL_RETURN_DELAY_NANOS = SECONDS.toNanos(3);

  private volatile String problem = STARTING;
  private boolean hasReadableShard;
  private long changeNanoTime;

  AvailabilityDetector(long nanoTime) {
    this.changeNanoTime = nanoTime;
  }

  /** Returns why the router cannot serve, or an empty string. Any thread may call it. */
  String getProblem() {
    return problem;
  }

  /**
   * @param hasAllReports false after a pause of the router, when missing reports mean nothing
   */
  void update(int readableShardCount, int shardCount, boolean hasAllReports, long now) {
    if (hasReadableShard != (readableShardCount > 0) || !hasAllReports) {
      hasReadableShard = readableShardCount > 0;
      changeNanoTime = now;
    }
    long stableNanos = now - changeNanoTime;
    if (readableShardCount == shardCount
        || (hasReadableShard && stableNanos >= PARTIAL_RETURN_DELAY_NANOS)) {
      problem = "";
    } else if (!hasReadableShard && stableNanos >= LOSS_DELAY_NANOS) {
      problem = "it reaches no readable replica";
    }
  }
}
