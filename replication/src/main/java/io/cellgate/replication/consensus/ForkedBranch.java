package io.cellgate.replication.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.replication.EntryId;
import io.cellgate.replication.HistoryConflictException;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.RecoveryEpoch;
import io.cellgate.replication.consensus.RaftMessage.ForkReport;
import io.cellgate.replication.log.EntryLog;
import io.cellgate.replication.log.TermStarts;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A follower's entries of a term of which its primary has other entries. They may have been
 * acknowledged, so the follower replaces them only if the primary's {@link ForkArbiter} permits it.
 */
final class ForkedBranch {
  private static final Logger LOGGER = LoggerFactory.getLogger(ForkedBranch.class);

  /** Once the primary has purged its own branch, a restarted follower would not find the fork. */
  private static final long DECISION_TIMEOUT_NANOS = SECONDS.toNanos(60);

  private final LocalReplica replica;
  private final long term;
  private final EntryId termStart;
  private final String revertedId;
  private final long deadline;

  /** {@code index} is that of an entry of the branch. */
  ForkedBranch(LocalReplica replica, long index, TermStarts primaryStarts, long now) {
    this.replica = replica;
    this.term = replica.log.getTermAt(index);
    this.termStart = replica.log.getTermStarts().getStartOfTerm(term);
    this.deadline = now + DECISION_TIMEOUT_NANOS;
    boolean hasOneCreator =
        !termStart.equals(EntryId.NONE) && termStart.equals(primaryStarts.getStartOfTerm(term));
    this.revertedId = hasOneCreator ? findCreatorId(replica, index) : "";
    LOGGER.warn(
        "The log of shard {} has forked in term {}, at or before index {}",
        replica.log.getShard(),
        term,
        index);
  }

  /**
   * Returns whether replacing the entry of {@code log} at the index of {@code primaryEntry} would
   * discard a branch whose loss no operator has accepted.
   */
  static boolean isReplacedBy(EntryLog log, EntryId primaryEntry, TermStarts primaryStarts) {
    long ownTerm = log.getTermAt(primaryEntry.index());
    return RecoveryEpoch.fromTerm(ownTerm) == RecoveryEpoch.fromTerm(log.getTerm())
        && (ownTerm == primaryEntry.term()
            || primaryStarts.hasOtherElection(ownTerm, log.getTermStarts()));
  }

  private static String findCreatorId(LocalReplica replica, long index) {
    if (index <= replica.log.getContiguousBase().index()) {
      return "";
    }
    LogEntry entry = replica.log.getEntry(index);
    EntryId previous = replica.log.getId(index - 1);
    return replica.getMembership().getMembers().stream()
        .map(member -> replica.peers.getSpec(member).id())
        .filter(id -> entry.isCreatedBy(id, previous))
        .findFirst()
        .orElse("");
  }

  /** Returns the answer to an append, or throws {@link HistoryConflictException} on a timeout. */
  ForkReport createReport(long now) {
    if (now >= deadline) {
      throw new HistoryConflictException(
          "the primary has other entries of term %d than this replica, whose own may have been committed"
              .formatted(term),
          /* lossAccepted= */ false);
    }
    return new ForkReport(
        replica.log.getTerm(), term, termStart, revertedId, replica.getDiskState());
  }
}
