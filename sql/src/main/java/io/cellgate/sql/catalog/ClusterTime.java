package io.cellgate.sql.catalog;

import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Cluster;

/**
 * An instant on a router, for the age of its cached catalog.
 *
 * @param proofTime the monotonic time, including what it missed while the machine was suspended
 * @param cut the cut of a read at that instant, which jumps when a partition heals
 */
public record ClusterTime(long proofTime, long cut) {
  public static ClusterTime getCurrent(Cluster cluster, EventLoop loop) {
    return new ClusterTime(loop.nanoTime() + cluster.getMissedNanos(), cluster.chooseCut(0));
  }

  /** Returns the larger advance of the time and the cut since {@code other}. It can be negative. */
  public long getNanosSince(ClusterTime other) {
    return Math.max(proofTime - other.proofTime, cut - other.cut);
  }
}
