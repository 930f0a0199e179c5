package io.cellgate.node.service;

import io.cellgate.core.position.PositionClock;
import io.cellgate.core.runtime.Counters;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.NodeLimits;
import io.cellgate.node.state.FreshnessProofs;
import io.cellgate.node.state.ShardState;
import io.cellgate.replication.ReplicatedLog;

/** What the services of one replica share. */
public record NodeContext(
    ReplicaSpec spec,
    ReplicaScope loop,
    PositionClock clock,
    ReplicatedLog log,
    ShardState state,
    MemoryBudget.Account historyMemory,
    LoggedOutcomeMemory loggedOutcomeMemory,
    MemoryBudget.Account probeVisitMemory,
    GrowthLimit transactionGrowth,
    ProgramRunner programs,
    SliceQueue primaryQueue,
    NodeLimits limits,
    Counters counters,
    boolean startedVerified) {
  /** The fractions of its multiples are evenly spread, however many there are. */
  private static final double GOLDEN_RATIO = 1.618033988749895;

  /** Returns a value from 0 to 1 that spreads the periodic work of a node's replicas over time. */
  public double getTimerPhase() {
    return spec.shard() * GOLDEN_RATIO % 1;
  }

  /**
   * Returns the lowest cut that no earlier process can have served from another history. A replica
   * that started unverified may have been restored with its whole shard, and lack writes of that
   * cut.
   */
  public long getStartFloor() {
    return startedVerified ? 0 : clock.getStartPosition();
  }

  /**
   * Returns whether the lease may answer a request that arrived at {@code arrivalNanoTime}. After a
   * jump of this clock, a request may not show a suspension. It then needs the commit of a newer
   * entry, which this requests, or to wait until any valid lease is newer too.
   */
  public boolean confirmLease(long arrivalNanoTime) {
    long now = loop.nanoTime();
    long waitedNanos = now - arrivalNanoTime;
    if (clock.hasRecentJump(arrivalNanoTime) && waitedNanos < ReplicatedLog.LEASE_NANOS) {
      long proofAgeNanos = state.getProofs().getAgeNanos(now);
      if (proofAgeNanos == FreshnessProofs.NO_PROOF || proofAgeNanos >= waitedNanos) {
        log.requestEntry();
        return false;
      }
    }
    return log.hasLease();
  }
}
