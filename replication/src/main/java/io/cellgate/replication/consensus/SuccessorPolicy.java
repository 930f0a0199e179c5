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

  /**
   * A site's only replica wins an election if its log is longest, and leaves that site no replica.
   */
  private static final long ONLY_REPLICA_FAILBACK_DELAY_NANOS = SECONDS.toNanos(2);

  /**
   * When a site fails or returns, connections close and open at different times, so a follower can
   * appear better connected for about 2 s.
   */
  private static final long CONNECTIVITY_DELAY_NANOS = SECONDS.toNanos(4);

  private static final long NEVER = Long.MAX_VALUE;

  private final LocalReplica replica;
  private final List<FollowerProgress> followers;
  private final long failbackDelayNanos;

  /** Per replica, when it will have been caught up for the failback delay. */
  private final long[] failbackTimes;

  /** Per follower, the number of replicas that it last reported to reach. */
  private final int[] reachedCounts;

  private int ownReachedCount;

  /** When a follower will have reached a site that this replica misses for the delay. */
  private long partitionedTime = NEVER;

  private long nextCheckTime = Long.MIN_VALUE;

  /** A follower is caught up if it has what was committed one to two checks ago. */
  private long requiredIndex;

  private long nextRequiredIndex;
  private int ineligibleCheckCount;
  private int requestedReplica = -1;
  private long requestDeadline = Long.MIN_VALUE;

  SuccessorPolicy(
      LocalReplica replica,
      List<FollowerProgress> followers,
      ReplicationOptions options,
      boolean transferred) {
    this.replica = replica;
    this.followers = followers;
    // The random part spreads the transfers of many shards after a site returns.
    long delay =
        !transferred && replica.host.isOnlyReplicaInSite()
            ? ONLY_REPLICA_FAILBACK_DELAY_NANOS
            : options.failbackDelayNanos();
    this.failbackDelayNanos = delay + replica.host.getRandom().nextLong(delay / 2 + 1);
    this.failbackTimes = new long[replica.getReplicaCount()];
    Arrays.fill(failbackTimes, NEVER);
    this.reachedCounts = new int[replica.getReplicaCount()];
    this.requiredIndex = replica.log.getLast().index() + 1;
    this.nextRequiredIndex = requiredIndex;
  }

  void recordReachedCount(int followerIndex, int reachedCount) {
    reachedCounts[followerIndex] = reachedCount;
  }

  void requestTransfer(int replicaIndex, long now) {
    requestedReplica = replicaIndex;
    requestDeadline = now + REQUEST_TIMEOUT_NANOS;
  }

  /**
   * Returns the replica that should take over now, or -1.
   *
   * @param steppingDown whether this replica gives up the role in any case
   */
  int chooseSuccessor(boolean steppingDown, long now) {
    if (now >= nextCheckTime) {
      checkFollowers(now);
    }
    boolean leaving = steppingDown || replica.isDraining() || ineligibleCheckCount > 1;
    boolean requested = now < requestDeadline && !steppingDown;
    boolean partitioned = now >= partitionedTime;
    // A failback to a follower that reaches fewer replicas would be undone.
    int minReachedCount = requested || leaving ? 0 : ownReachedCount + (partitioned ? 1 : 0);
    for (FollowerProgress follower : followers) {
      if (isSuitable(follower, minReachedCount, now)
          && (!requested || follower.index == requestedReplica)) {
        boolean failback = follower.index < replica.index && now >= failbackTimes[follower.index];
        return (requested || leaving || partitioned || failback) && follower.hasSentAllEntries()
            ? follower.index
            : -1;
      }
    }
    return -1;
  }

  private boolean isSuitable(FollowerProgress follower, int minReachedCount, long now) {
    return follower.isCaughtUp(requiredIndex, now)
        && follower.isEligible()
        && reachedCounts[follower.index] >= minReachedCount;
  }

  /** The routers of a site that this replica does not reach probably cannot reach it either. */
  private void checkConnectivity(long now) {
    ownReachedCount = replica.countReachedReplicas();
    boolean hasBetterFollower =
        followers.stream().anyMatch(follower -> isSuitable(follower, ownReachedCount + 1, now));
    partitionedTime =
        hasBetterFollower && !replica.reachesAllSites()
            ? Math.min(partitionedTime, now + CONNECTIVITY_DELAY_NANOS)
            : NEVER;
  }

  private void checkFollowers(long now) {
    nextCheckTime = now + CHECK_INTERVAL_NANOS;
    requiredIndex = nextRequiredIndex;
    nextRequiredIndex = Math.max(requiredIndex, replica.getCommitted().index());
    ineligibleCheckCount = replica.isEligible() ? 0 : ineligibleCheckCount + 1;
    checkConnectivity(now);
    for (FollowerProgress follower : followers) {
      failbackTimes[follower.index] =
          isSuitable(follower, 0, now)
              ? Math.min(failbackTimes[follower.index], now + failbackDelayNanos)
              : NEVER;
    }
  }
}
