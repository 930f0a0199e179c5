package io.cellgate.replication.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.replication.ReplicationOptions;
import java.util.Arrays;
import java.util.List;

/** Decides when a primary hands its role to a follower, and to which one. */
final class SuccessorPolicy {
  private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
  private static final long REQUEST_TIMEOUT_NANOS = SECONDS.toNanos(5);

  /** A site's only copy wins an election if its log is longest, and leaves that site no replica. */
  private static final long ONLY_COPY_FAILBACK_DELAY_NANOS = SECONDS.toNanos(2);

  private static final long NEVER = Long.MAX_VALUE;

  private final LocalCopy copy;
  private final List<FollowerProgress> followers;
  private final long failbackDelayNanos;

  /** Per copy, when it will have been caught up for the failback delay. */
  private final long[] failbackTimes;

  private long nextCheckTime = Long.MIN_VALUE;

  /** A follower is caught up if it has what was committed one to two checks ago. */
  private long requiredIndex;

  private long nextRequiredIndex;
  private int ineligibleCheckCount;
  private int requestedCopy = -1;
  private long requestDeadline = Long.MIN_VALUE;

  SuccessorPolicy(
      LocalCopy copy,
      List<FollowerProgress> followers,
      ReplicationOptions options,
      boolean transferred) {
    this.copy = copy;
    this.followers = followers;
    // The random part spreads the transfers of many shards after a site returns.
    long delay =
        !transferred && copy.host.isOnlyCopyInSite()
            ? ONLY_COPY_FAILBACK_DELAY_NANOS
            : options.failbackDelayNanos();
    this.failbackDelayNanos = delay + copy.host.getRandom().nextLong(delay / 2 + 1);
    this.failbackTimes = new long[copy.getCopyCount()];
    Arrays.fill(failbackTimes, NEVER);
    this.requiredIndex = copy.log.getLast().index() + 1;
    this.nextRequiredIndex = requiredIndex;
  }

  void requestTransfer(int copyIndex, long now) {
    requestedCopy = copyIndex;
    requestDeadline = now + REQUEST_TIMEOUT_NANOS;
  }

  /**
   * Returns the copy that should take over now, or -1.
   *
   * @param steppingDown whether this copy gives up the role in any case
   */
  int chooseSuccessor(boolean steppingDown, long now) {
    if (now >= nextCheckTime) {
      checkFollowers(now);
    }
    boolean leaving = steppingDown || copy.isDraining() || ineligibleCheckCount > 1;
    boolean requested = now < requestDeadline && !steppingDown;
    for (FollowerProgress follower : followers) {
      if (follower.isCaughtUp(requiredIndex, now)
          && (requested ? follower.index == requestedCopy : follower.isEligible())) {
        boolean failback = follower.index < copy.index && now >= failbackTimes[follower.index];
        return (requested || leaving || failback) && follower.hasSentAllEntries()
            ? follower.index
            : -1;
      }
    }
    return -1;
  }

  private void checkFollowers(long now) {
    nextCheckTime = now + CHECK_INTERVAL_NANOS;
    requiredIndex = nextRequiredIndex;
    nextRequiredIndex = Math.max(requiredIndex, copy.getCommitted().index());
    ineligibleCheckCount = copy.isEligible() ? 0 : ineligibleCheckCount + 1;
    for (FollowerProgress follower : followers) {
      failbackTimes[follower.index] =
          follower.isEligible() && follower.isCaughtUp(requiredIndex, now)
              ? Math.min(failbackTimes[follower.index], now + failbackDelayNanos)
              : NEVER;
    }
  }
}
