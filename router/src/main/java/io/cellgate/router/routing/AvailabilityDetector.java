package io.cellgate.router.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Decides whether a router can serve clients. One lost shard must not close every router, so it is
 * unavailable only if it can read no shard. See journal/client-failover.md.
 */
final class AvailabilityDetector {
  static final String STARTING = "it is starting, and has not reached every shard yet";

  /**
   * Replicas also stay readable for 5 s without a primary, so a failover has 10 s. In a site that
   * is cut off, the two periods overlap.
   */
  private static final long LOSS_DELAY_NANOS = SECONDS.toNanos(5);

  /** How long a returning router waits for the last shards, which may be down for every router. */
  private static final long PARTIAL_RETURN_DELAY_NANOS = SECONDS.toNanos(3);

  private volatile String problem = STARTING;
  private volatile boolean isCutOff;
  private boolean hasReadableShard;
  private long changeNanoTime;

  AvailabilityDetector(long nanoTime) {
    this.changeNanoTime = nanoTime;
  }

  /** Returns why the router cannot serve, or an empty string. Any thread may call it. */
  String getProblem() {
    return problem;
  }

  /** Returns whether no shard has been readable for some time. Any thread may call it. */
  boolean isCutOff() {
    return isCutOff;
  }

  /**
   * @param hasAllReports false after a pause of the router, when missing reports mean nothing
   * @param isolationNanos for how long the router's site has had no contact with another
   */
  void update(
      int readableShardCount,
      int shardCount,
      boolean hasAllReports,
      long isolationNanos,
      long now) {
    if (hasReadableShard != (readableShardCount > 0) || !hasAllReports) {
      hasReadableShard = readableShardCount > 0;
      changeNanoTime = now;
    }
    long stableNanos = now - changeNanoTime;
    isCutOff = !hasReadableShard && Math.max(stableNanos, isolationNanos) >= LOSS_DELAY_NANOS;
    if (readableShardCount == shardCount
        || (hasReadableShard && stableNanos >= PARTIAL_RETURN_DELAY_NANOS)) {
      problem = "";
    } else if (isCutOff) {
      problem = "it reaches no readable replica";
    }
  }
}
