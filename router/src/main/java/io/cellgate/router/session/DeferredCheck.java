package io.cellgate.router.session;

import io.cellgate.core.shard.Cluster;

/**
 * What a read assumed when it started on this host's clock alone. See journal/second-host.md.
 *
 * @param missedNanos {@link Cluster#getMissedNanos} at the start
 * @param remainingNanos for how long its account and named locks were then still valid
 * @param restart runs the statement again, with all its checks
 */
record DeferredCheck(long missedNanos, long remainingNanos, Runnable restart) {
  /**
   * Returns whether the replies since the start show that the validity may have ended before it.
   */
  boolean hasFailed(Cluster cluster) {
    return cluster.getMissedNanos() - missedNanos > remainingNanos;
  }
}
