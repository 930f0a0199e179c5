package io.cellgate.replication.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Decides how often each copy gets a batch of entries. A batch costs a copy one fsync and several
 * thread wake-ups, whatever its size. A commit waits for the slowest member of the fastest quorum,
 * so only that follower needs every entry promptly. See journal/replication-cpu.md.
 */
final class BatchIntervals {
  private static final long PROMPT_INTERVAL_NANOS = MILLISECONDS.toNanos(4);
  private static final long MAX_RELAXED_INTERVAL_NANOS = MILLISECONDS.toNanos(16);
  private static final long UPDATE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  private final List<FollowerProgress> followers;
  private long relaxedIntervalNanos;
  private long nextUpdateTime = Long.MIN_VALUE;

  BatchIntervals(List<FollowerProgress> followers) {
    this.followers = new ArrayList<>(followers);
  }

  /** Returns the interval for a copy that no commit waits for, such as the primary's own disk. */
  long getRelaxedIntervalNanos() {
    return relaxedIntervalNanos;
  }

  void update(long now) {
    if (now < nextUpdateTime) {
      return;
    }
    nextUpdateTime = now + UPDATE_INTERVAL_NANOS;
    followers.sort(Comparator.comparingLong(follower -> follower.getRoundTripNanos(now)));
    int quorumFollowerCount = Quorum.getMajority(followers.size() + 1) - 1;
    long commitNanos = followers.get(quorumFollowerCount - 1).getRoundTripNanos(now);
    // Under half the commit time, so that another site has a write before its client can read
    // there.
    relaxedIntervalNanos =
        Math.clamp(commitNanos / 5 * 2, PROMPT_INTERVAL_NANOS, MAX_RELAXED_INTERVAL_NANOS);
    for (int rank = 0; rank < followers.size(); rank++) {
      FollowerProgress follower = followers.get(rank);
      boolean delaysCommit =
          rank < quorumFollowerCount
              && commitNanos - follower.getRoundTripNanos(now) < relaxedIntervalNanos;
      follower.setBatchInterval(delaysCommit ? PROMPT_INTERVAL_NANOS : relaxedIntervalNanos);
    }
  }
}
