package io.cellgate.replication.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Decides when each replica gets a batch of entries. A batch costs a replica one fsync and several
 * thread wake-ups, whatever its size. A commit waits for the slowest member of the fastest quorum,
 * so only that follower needs every entry promptly. See journal/replication-cpu.md.
 */
final class BatchSchedule {
  static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(4);

  /** Below a node's write cycle, so that a batch does not wait for the cycle after the next. */
  private static final long SHARED_INTERVAL_NANOS = MILLISECONDS.toNanos(3);

  private static final long MAX_DISK_INTERVAL_NANOS = MILLISECONDS.toNanos(32);

  /** A busy node's near quorum takes two rounds of polls on each node, and a sync. */
  private static final long SHARED_QUORUM_TIMEOUT_NANOS = MILLISECONDS.toNanos(14);

  private static final long RANKING_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** When a follower's entries are due. */
  enum Timing {
    /** At once, because commits wait for this follower. */
    PROMPT,
    /** When the primary writes them to its own disk, which is still before a commit needs them. */
    WITH_DISK,
    /** When only this follower's fsync is missing, so that the batch also commits itself there. */
    AFTER_QUORUM
  }

  private final List<FollowerProgress> followers;
  private final boolean sharesLog;
  private long diskIntervalNanos;
  private long nextRankingTime = Long.MIN_VALUE;
  private long releaseTime;
  private long nextReleaseTime = Long.MIN_VALUE;

  /** The primary may write entries through this index. */
  private long releasedIndex;

  /**
   * Entries through this index no longer wait for a quorum; {@code overdueIndex <= releasedIndex}.
   */
  private long overdueIndex;

  /** Becomes {@link #overdueIndex} at {@link #overdueTime}. */
  private long nextOverdueIndex;

  private long overdueTime = Long.MAX_VALUE;

  BatchSchedule(List<FollowerProgress> followers, boolean sharesLog) {
    this.sharesLog = sharesLog;
    this.followers = new ArrayList<>(followers);
  }

  /** Returns the least time between two batches for one follower. */
  static long getMinIntervalNanos(boolean sharesLog) {
    return sharesLog ? SHARED_INTERVAL_NANOS : MIN_INTERVAL_NANOS;
  }

  void update(long lastIndex, long now) {
    if (now >= nextRankingTime) {
      nextRankingTime = now + RANKING_INTERVAL_NANOS;
      rankFollowers(now);
    }
    if (now >= overdueTime) {
      overdueIndex = nextOverdueIndex;
      overdueTime = Long.MAX_VALUE;
    }
    if (isHoldingBatch(lastIndex) && now >= nextReleaseTime) {
      releasedIndex = lastIndex;
      nextReleaseTime = now + diskIntervalNanos;
      releaseTime = now;
    }
    if (overdueTime == Long.MAX_VALUE && overdueIndex < releasedIndex) {
      nextOverdueIndex = releasedIndex;
      overdueTime = releaseTime + (sharesLog ? SHARED_QUORUM_TIMEOUT_NANOS : diskIntervalNanos / 2);
    }
  }

  boolean isHoldingBatch(long lastIndex) {
    return releasedIndex < lastIndex;
  }

  /**
   * Returns the index through which a follower with {@code timing} should have been sent the log.
   */
  long getDueIndex(Timing timing, long conditionalCommitIndex) {
    return switch (timing) {
      case PROMPT -> Long.MAX_VALUE;
      case WITH_DISK -> releasedIndex;
      case AFTER_QUORUM -> Math.max(conditionalCommitIndex, overdueIndex);
    };
  }

  /** Returns when {@link #update} next makes something due. */
  long getDeadline(long lastIndex) {
    long releaseDeadline = isHoldingBatch(lastIndex) ? nextReleaseTime : Long.MAX_VALUE;
    for (FollowerProgress follower : followers) {
      if (overdueTime != Long.MAX_VALUE && !follower.hasSentThrough(releasedIndex)) {
        return Math.min(overdueTime, releaseDeadline);
      }
    }
    return releaseDeadline;
  }

  private void rankFollowers(long now) {
    followers.sort(Comparator.comparingLong(follower -> follower.getRoundTripNanos(now)));
    int quorumFollowerCount = Quorum.getMajority(followers.size() + 1) - 1;
    long commitNanos = followers.get(quorumFollowerCount - 1).getRoundTripNanos(now);
    // The primary's disk has all of the commit time to spare, and a near follower most of it.
    long spareNanos = commitNanos;
    Timing[] timings = new Timing[followers.size()];
    for (int rank = 0; rank < followers.size(); rank++) {
      long roundTripNanos = followers.get(rank).getRoundTripNanos(now);
      if (rank >= quorumFollowerCount) {
        timings[rank] = roundTripNanos == Long.MAX_VALUE ? Timing.WITH_DISK : Timing.AFTER_QUORUM;
      } else if (commitNanos - roundTripNanos > Math.max(commitNanos / 3, MIN_INTERVAL_NANOS)) {
        timings[rank] = Timing.WITH_DISK;
        spareNanos = Math.min(spareNanos, commitNanos - roundTripNanos);
      } else {
        timings[rank] = Timing.PROMPT;
      }
    }
    // A shared log syncs anyway, and reads of a router's own writes wait for what is held back.
    diskIntervalNanos =
        sharesLog
            ? SHARED_INTERVAL_NANOS
            : Math.clamp(spareNanos / 4 * 3, MIN_INTERVAL_NANOS, MAX_DISK_INTERVAL_NANOS);
    for (int rank = 0; rank < followers.size(); rank++) {
      followers.get(rank).setTiming(timings[rank], diskIntervalNanos / 2);
    }
  }
}
