package io.cellgate.replication.consensus;

import io.cellgate.replication.EntryId;
import io.cellgate.replication.HistoryConflictException;
import io.cellgate.replication.RecoveryEpoch;
import io.cellgate.replication.log.EntryLog;
import io.cellgate.replication.log.TermStarts;

/**
 * Compares a follower's log with what its primary sends. Each check throws {@link
 * HistoryConflictException} on a difference that only a majority's loss of data can cause.
 */
final class HistoryCheck {
  private final LocalReplica replica;
  private final EntryLog log;

  HistoryCheck(LocalReplica replica) {
    this.replica = replica;
    this.log = replica.log;
  }

  /** {@code missingIndex} is the first index of {@code append} whose entry the log lacks. */
  void checkAppend(RaftMessage.Append append, long missingIndex) {
    // A rejection can start a snapshot, which replaces the log with no further comparison.
    checkTermStarts(append.termStarts());
    for (long index = append.previous().index(); index <= append.getLastIndex(); index++) {
      checkEntry(append.getId(index), index < missingIndex);
    }
  }

  private void checkEntry(EntryId entry, boolean contained) {
    EntryId committed = getProtectedCommit();
    if (entry.index() <= committed.index()
        ? !contained || entry.term() > committed.term()
        : entry.term() < committed.term()) {
      throw createConflict("entry " + entry, committed);
    }
  }

  private void checkTermStarts(TermStarts primaryStarts) {
    EntryId committed = getProtectedCommit();
    if (!isLossAccepted(committed)
        && (primaryStarts.excludesEntry(committed, log.getTermStarts())
            || isContradictedBySamples(primaryStarts))) {
      throw createConflict("list of terms " + primaryStarts.entries(), committed);
    }
  }

  /** Returns whether the samples in {@code primaryStarts} show that its log lacks a commit. */
  boolean isContradictedBySamples(TermStarts primaryStarts) {
    if (primaryStarts.samples().isEmpty()) {
      return false;
    }
    EntryId committed = getProtectedCommit();
    EntryId sample = primaryStarts.findSample(committed.index());
    return primaryStarts.hasSampleContradicting(committed)
        || (sample != null && log.hasForkAt(sample));
  }

  /** After a forced recovery, entries that the state machine lacks are replaced with no rebuild. */
  EntryId getProtectedCommit() {
    EntryId recorded = log.getRecordedCommit();
    return recorded.index() > replica.getCommitted().index() && !isLossAccepted(recorded)
        ? recorded
        : replica.getCommitted();
  }

  private boolean isLossAccepted(EntryId own) {
    return RecoveryEpoch.fromTerm(log.getTerm()) > RecoveryEpoch.fromTerm(own.term());
  }

  private HistoryConflictException createConflict(String primaryEvidence, EntryId own) {
    return new HistoryConflictException(
        "the primary's %s contradicts this replica's %s".formatted(primaryEvidence, own),
        isLossAccepted(own));
  }
}
