package io.cellgate.replication.consensus;

import io.cellgate.replication.EntryId;
import io.cellgate.replication.consensus.RaftMessage.Acknowledgement;
import io.cellgate.replication.consensus.RaftMessage.ForkReport;
import io.cellgate.replication.log.EntryLog;
import java.util.BitSet;
import java.util.function.IntPredicate;

/**
 * A primary's decisions about forks: two branches of the log with different entries of one term,
 * which only a reverted machine or a restore causes. See journal/chained-checksums.md.
 */
final class ForkArbiter {
  /** What the primary does about a follower's message. */
  enum Verdict {
    CONTINUE,
    /** The follower's branch of an earlier term was never committed. */
    DISCARD_BRANCH,
    /** The follower has entries from another election of this term. */
    END_TERM,
    /** The follower has entries that this primary has created and forgotten. */
    PRIMARY_WAS_REVERTED,
    /** Enough replicas hold another branch that it may have been committed. */
    STOP_SHARD
  }

  private final LocalReplica replica;
  private final EntryLog log;
  private final EntryId termStart;

  /** The replicas that have synced {@code termStart}, and so hold no other branch. */
  private final BitSet matchedReplicas = new BitSet();

  /** The verified replicas that hold another branch. */
  private final BitSet forkedReplicas = new BitSet();

  ForkArbiter(LocalReplica replica, EntryId termStart) {
    this.replica = replica;
    this.log = replica.log;
    this.termStart = termStart;
    matchedReplicas.set(replica.index);
  }

  /**
   * Returns {@link Verdict#CONTINUE} if {@code acknowledgement} may count for commits and leases.
   */
  Verdict checkAcknowledgement(int sender, Acknowledgement acknowledgement) {
    boolean hasTermStart = acknowledgement.matchIndex() >= termStart.index();
    if (lacksEntryOfThisTerm(acknowledgement.last())) {
      return judgeForkOfThisTerm(hasTermStart, acknowledgement.recoveryState());
    }
    if (hasTermStart) {
      matchedReplicas.set(sender);
      forkedReplicas.clear(sender);
    }
    return Verdict.CONTINUE;
  }

  private boolean lacksEntryOfThisTerm(EntryId entry) {
    // Such an entry commits nothing, and the follower compares it with the next append.
    boolean isCommittedOnDisk =
        entry.index() <= replica.getCommitted().index() && !log.isInMemory(entry.index());
    return entry.term() == termStart.term() && !isCommittedOnDisk && !log.mayContain(entry);
  }

  Verdict checkReport(int sender, ForkReport report) {
    if (report.forkedTerm() == termStart.term()) {
      return judgeForkOfThisTerm(report.termStart().equals(termStart), report.recoveryState());
    }
    matchedReplicas.clear(sender);
    // An unverified replica may have been restored from an abandoned history.
    forkedReplicas.set(sender, report.recoveryState() == RecoveryState.VERIFIED);
    if (mayHaveCommitted(forkedReplicas::get, report.revertedId())) {
      return Verdict.STOP_SHARD;
    }
    return mayHaveCommitted(voter -> !matchedReplicas.get(voter), report.revertedId())
        ? Verdict.CONTINUE
        : Verdict.DISCARD_BRANCH;
  }

  private static Verdict judgeForkOfThisTerm(boolean hasTermStart, RecoveryState followerState) {
    return hasTermStart && followerState == RecoveryState.VERIFIED
        ? Verdict.PRIMARY_WAS_REVERTED
        : Verdict.END_TERM;
  }

  /**
   * Returns whether {@code holders} are a quorum together with the replica {@code revertedId}, or
   * with any one replica if that is empty.
   */
  private boolean mayHaveCommitted(IntPredicate holders, String revertedId) {
    Membership membership = replica.getMembership();
    IntPredicate isReverted = voter -> replica.peers.getSpec(voter).id().equals(revertedId);
    return membership.isMajorityOfAnyHalf(holders.and(isReverted.negate()), /* extraCount= */ 1);
  }
}
