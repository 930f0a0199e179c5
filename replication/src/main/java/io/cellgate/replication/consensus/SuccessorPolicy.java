package io.cellgate.replication.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.replication.ReplicationOptions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides when a primary hands its role to a follower, and to which one. */
final class SuccessorPolicy {
  private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
  private static final long REQUEST_TIMEOUT_NANOS = SECONDS.toNanos(5);

  /**
   * A site's only replica wins an election if its log is longest, and leaves that site no replica.
   */
  private static final long ONLY_REPLICA_FAILBACK_DELAY_NANOS = SECONDS.toNanos(2);

  /** After a site loss, a follower can report that site as reachable for this much longer. */
  private static final long CONNECTIVITY_DELAY_NANOS = MILLISECONDS.toNanos(1250);

  /** When a site returns, a follower can reconnect to it this much earlier. */
  private static final long RECONNECTION_DELAY_NANOS = SECONDS.toNanos(4);

  /** How long a slow or partitioned primary waits for its open transactions. */
  private static final long URGENT_TRANSFER_WAIT_NANOS = MILLISECONDS.toNanos(500);

  private static final long NEVER = Long.MAX_VALUE;

  private final LocalReplica replica;
  private final List<FollowerProgress> followers;
  private final long failbackDelayNanos;

  /** Per follower, when it will have been a suitable primary for the failback delay. */
  private final Map<Integer, Long> failbackTimes = new HashMap<>();

  private long nextCheckTime = Long.MIN_VALUE;

  /** A follower is caught up if it has what was committed one to two checks ago. */
  private long requiredIndex;

  private long nextRequiredIndex;
  private int ineligibleCheckCount;
  private int reachedVoterCount;

  /** When this replica will have missed a site that a follower reaches for long enough. */
  private long partitionedTime = NEVER;

  private long siteLossTime = NEVER;
  private long urgentTransferTime = NEVER;
  private int failbackReplica = -1;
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
        !transferred && replica.isOnlyVoterInSite()
            ? ONLY_REPLICA_FAILBACK_DELAY_NANOS
            : options.failbackDelayNanos();
    this.failbackDelayNanos = delay + replica.host.getRandom().nextLong(delay / 2 + 1);
    this.requiredIndex = replica.log.getLast().index() + 1;
    this.nextRequiredIndex = requiredIndex;
  }

  long getRequiredIndex() {
    return requiredIndex;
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
    FollowerProgress successor;
    if (steppingDown) {
      // There is no time to wait for the next batch of a more preferred follower.
      successor =
          findBestFollower(
              followers.stream().filter(FollowerProgress::hasSentAllEntries).toList(), 0, now);
    } else if (replica.hasGap()) {
      successor = findFollowerWithoutGap(now);
    } else if (now < requestDeadline) {
      successor = findSuitableFollower(requestedReplica, now);
    } else if (replica.isDraining() || ineligibleCheckCount > 1) {
      successor = findBestFollower(followers, isOnlySlow() ? reachedVoterCount : 0, now);
    } else if (now >= partitionedTime) {
      successor = findBestFollower(followers, reachedVoterCount + 1, now);
    } else {
      successor = failbackReplica < 0 ? null : findSuitableFollower(failbackReplica, now);
    }
    return successor != null && successor.hasSentAllEntries() ? successor.index : -1;
  }

  /**
   * A primary with a gap can neither serve nor supply a copy, which the first commit may need. So
   * any voter with its entries and no gap is better, even an unverified one.
   */
  private @Nullable FollowerProgress findFollowerWithoutGap(long now) {
    FollowerProgress best = findBestFollower(followers, 0, now);
    return best != null
        ? best
        : followers.stream()
            .filter(follower ->
                replica.getMembership().isVoter(follower.index)
                    && follower.hasWholeLogThrough(requiredIndex, now))
            .findFirst()
            .orElse(null);
  }

  /** Returns whether a transfer no longer waits for open transactions. */
  boolean isTransferUrgent(long now) {
    return now >= urgentTransferTime;
  }

  /** A slow primary that every site reaches is better than a fast one that some site does not. */
  private boolean isOnlySlow() {
    return replica.host.isSlow()
        && !replica.isDraining()
        && replica.getMembership().isLastingVoter(replica.index);
  }

  private @Nullable FollowerProgress findSuitableFollower(int replicaIndex, long now) {
    return followers.stream()
        .filter(follower -> follower.index == replicaIndex && isSuitable(follower, 0, now))
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns the most preferred of {@code candidates} that reach most voters, at least {@code
   * minCount}.
   */
  private @Nullable FollowerProgress findBestFollower(
      List<FollowerProgress> candidates, int minCount, long now) {
    FollowerProgress best = null;
    for (FollowerProgress follower : candidates) {
      if (isSuitable(follower, best == null ? minCount : best.getReachedVoterCount() + 1, now)) {
        best = follower;
      }
    }
    return best;
  }

  private boolean isSuitable(FollowerProgress follower, int minReachedCount, long now) {
    // A primary that is no voter hands over even if no follower is willing.
    Membership membership = replica.getMembership();
    boolean isSlowButBetterConnected =
        siteLossTime != NEVER
            && follower.getReachedVoterCount() > reachedVoterCount
            && replica.host.isPeerSlow(follower.index);
    return (follower.isEligible() || isSlowButBetterConnected || !membership.isVoter(replica.index))
        && membership.isLastingVoter(follower.index)
        && follower.isCaughtUp(requiredIndex, now)
        && follower.getReachedVoterCount() >= minReachedCount;
  }

  private void checkFollowers(long now) {
    nextCheckTime = now + CHECK_INTERVAL_NANOS;
    requiredIndex = nextRequiredIndex;
    nextRequiredIndex = Math.max(requiredIndex, replica.getCommitted().index());
    ineligibleCheckCount = replica.canLead() ? 0 : ineligibleCheckCount + 1;
    checkConnectivity(now);
    urgentTransferTime =
        now >= partitionedTime || (ineligibleCheckCount > 1 && replica.host.isSlow())
            ? Math.min(urgentTransferTime, now + URGENT_TRANSFER_WAIT_NANOS)
            : NEVER;
    failbackReplica = chooseFailbackReplica(now);
  }

  /** The routers of a site that this replica does not reach probably cannot reach it either. */
  private void checkConnectivity(long now) {
    reachedVoterCount = replica.countReachedVoters();
    siteLossTime = replica.reachesAllSites() ? NEVER : Math.min(siteLossTime, now);
    if (siteLossTime == NEVER || findBestFollower(followers, reachedVoterCount + 1, now) == null) {
      partitionedTime = NEVER;
    } else if (partitionedTime == NEVER) {
      boolean isNewLoss = now - siteLossTime < CONNECTIVITY_DELAY_NANOS;
      partitionedTime = now + (isNewLoss ? CONNECTIVITY_DELAY_NANOS : RECONNECTION_DELAY_NANOS);
    }
  }

  /** A more preferred follower that is not due yet goes first, which saves a transfer. */
  private int chooseFailbackReplica(long now) {
    Membership membership = replica.getMembership();
    int preferred = -1;
    for (FollowerProgress follower : followers) {
      // Failback to a follower that reaches fewer voters would be undone at once.
      if (membership.getRank(follower.index) < membership.getRank(replica.index)
          && isSuitable(follower, reachedVoterCount, now)) {
        failbackTimes.putIfAbsent(follower.index, now + failbackDelayNanos);
        preferred = preferred < 0 ? follower.index : preferred;
      } else {
        failbackTimes.remove(follower.index);
      }
    }
    return now >= failbackTimes.getOrDefault(preferred, NEVER) ? preferred : -1;
  }
}
