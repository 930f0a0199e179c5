package io.cellgate.simulation.fault;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Locale;

/** What a {@link FaultInjector} can do. Each run enables a random subset. */
public enum FaultKind {
  CRASH,
  POWER_LOSS,
  PAUSE,
  /** A pause in the middle of an event, between a clock read and its use. */
  STALL,
  PARTITION,
  ONE_WAY_PARTITION,
  /** Two sites cannot reach each other, while both reach the third. */
  SITE_LINK_FAILURE,
  /** Nodes lose the other nodes, but routers still reach them. */
  NODE_ONLY_PARTITION,
  /** A position clock leaps ahead of all others, as if it had drifted through a long partition. */
  CLOCK_JUMP,
  DELAY,
  CONNECTION_RESET,
  DUPLICATION,
  SLOW_DISK,
  FULL_DISK,
  ENGINE_STALL,
  APPLY_LAG,
  OLD_DISK,
  EMPTY_DISK,
  CORRUPT_LOG,
  /** Two replicas fall behind, and then share a partition with a third that has lost its disk. */
  DISK_LOSS_IN_QUORUM,
  /** A router hears old reports, so it keeps using a primary that was paused and replaced. */
  DEPOSED_PRIMARY,
  PRIMARY_TRANSFER,
  DRAIN,
  RESOLVE_DELAY,
  /** Acknowledged transactions stay in doubt past the staleness bound, as a participant stops. */
  LONG_IN_DOUBT,
  /** A router or a primary dies, pauses or is cut off just after it sends a commit message. */
  COMMIT_STEP,
  /**
   * A machine stops with its monotonic clock, and its wall clock may be corrected when it resumes.
   */
  SUSPENSION,
  /** The wall clock of some or all machines is set, forward or back. */
  WALL_CLOCK_STEP,
  /**
   * A machine returns to a snapshot, which includes its rollback-detection record and its clock.
   */
  REVERTED_MACHINE,
  /** Syncs of the log fail, and the kernel drops the writes that they covered. */
  SYNC_FAILURE,
  /** An engine reports a bad checksum, and its replica is rebuilt while the node's others serve. */
  CORRUPT_ENGINE,
  /** Replicas move to other nodes, which are sometimes new. The moves outlast the fault. */
  REPLICA_MOVE,
  /** Nodes fall silent, and spares vote in their place until they have caught up again. */
  SPARE_VOTER;

  long getMinDurationNanos() {
    return SECONDS.toNanos(
        switch (this) {
          case REVERTED_MACHINE -> 2;
          case DEPOSED_PRIMARY -> 4;
          case SPARE_VOTER -> 3;
          case LONG_IN_DOUBT -> 6;
          default -> 0;
        });
  }

  public String getCounterName() {
    return "simulation_fault_" + name().toLowerCase(Locale.ROOT);
  }
}
