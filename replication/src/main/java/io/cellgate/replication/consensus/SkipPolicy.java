package io.cellgate.replication.consensus;

import io.cellgate.replication.EntryId;
import io.cellgate.replication.ShardConfiguration;
import io.cellgate.replication.log.EntryLog;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A primary's rules for voters with a gap in their logs: through which entry one may skip, and when
 * its acknowledgements count. See journal/log-only-voters.md.
 */
final class SkipPolicy {
  private final LocalReplica replica;
  private final EntryLog log;
  private final List<FollowerProgress> followers;

  /** It stays the same while a site is down, and would then cost a disk read for each offer. */
  private EntryId lastChosen = EntryId.NONE;

  SkipPolicy(LocalReplica replica, List<FollowerProgress> followers) {
    this.replica = replica;
    this.log = replica.log;
    this.followers = followers;
  }

  /** Sends each lagging voter or spare an offer, if one is due and possible. */
  void sendOffers(long now) {
    for (FollowerProgress follower : followers) {
      if (follower.takeSkipOfferTurn(now)
          && (replica.getMembership().isVoter(follower.index)
              || replica.getMembership().isSpare(follower.index))) {
        EntryId skipped = findSkippableEntry(follower.index, now);
        if (skipped != null) {
          follower.offerSkip(skipped);
        }
      }
    }
  }

  /**
   * Returns the last committed entry through which a majority without {@code voter} stores the
   * whole history, or null. So that history outlasts any site and any two disks, as a commit does.
   */
  private @Nullable EntryId findSkippableEntry(int voter, long now) {
    Membership membership = replica.getMembership();
    long[] indexes =
        Arrays.stream(membership.halves[0])
            .filter(other -> other != voter && membership.isLastingVoter(other))
            .mapToLong(other -> getCompleteIndex(other, now))
            .sorted()
            .toArray();
    int majority = Quorum.getMajority(ShardConfiguration.VOTER_COUNT);
    long index =
        indexes.length < majority
            ? 0
            : Math.min(indexes[indexes.length - majority], replica.getCommitted().index());
    // The offer's configuration must be the one whose voters were counted.
    if (index <= log.getContiguousBase().index()
        || !Objects.equals(
            log.findConfiguration(index), log.findConfiguration(log.getLast().index()))) {
      return null;
    }
    if (lastChosen.index() != index) {
      lastChosen = log.getId(index);
    }
    return lastChosen;
  }

  private long getCompleteIndex(int voter, long now) {
    if (voter == replica.index) {
      return replica.hasGap() ? 0 : log.getDurable().index();
    }
    return followers.stream()
        .filter(follower -> follower.index == voter)
        .mapToLong(follower -> follower.getCompleteIndex(now))
        .findAny()
        .orElse(0);
  }

  /**
   * Returns whether the entries of {@code follower} would be of use after the loss of this site.
   * That needs a voter elsewhere with the history through its gap, which may be down.
   */
  boolean countsTowardCommit(FollowerProgress follower, long now) {
    long skippedIndex = follower.getSkippedIndex();
    if (skippedIndex == 0) {
      return true;
    }
    String ownSite = replica.peers.getSpec(replica.index).site();

    int possibleHolderCount = 0;
    for (FollowerProgress other : followers) {
      if (replica.getMembership().isVoter(other.index)
          && !replica.peers.getSpec(other.index).site().equals(ownSite)) {
        long completeIndex = other.getCompleteIndex(now);
        if (completeIndex >= skippedIndex) {
          return true;
        }
        possibleHolderCount += completeIndex != 0 && !other.isResponsive(now) ? 1 : 0;
      }
    }
    // The last reports of a lost site can be missing. At most one voter lacked the entries when
    // they were skipped.
    return possibleHolderCount > 1;
  }
}
