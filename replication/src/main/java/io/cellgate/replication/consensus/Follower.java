package io.cellgate.replication.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.replication.ClosedPosition;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.HistoryConflictException;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.consensus.RaftMessage.Acknowledgement;
import io.cellgate.replication.consensus.RaftMessage.Append;
import io.cellgate.replication.consensus.RaftMessage.ProgressRequest;
import io.cellgate.replication.consensus.RaftMessage.Proof;
import io.cellgate.replication.consensus.RaftMessage.Rejection;
import io.cellgate.replication.consensus.RaftMessage.Stamp;
import io.cellgate.replication.log.EntryLog;

/** This replica's role while it follows the primary of one term. */
final class Follower {
  /** Appends are answered this often even while an fsync is slow, which keeps the lease alive. */
  private static final long ACKNOWLEDGEMENT_INTERVAL_NANOS = MILLISECONDS.toNanos(75);

  /**
   * While batches of closed positions are this frequent, the next is sooner than a request's
   * answer.
   */
  private static final long MAX_BATCH_AGE_NANOS = MILLISECONDS.toNanos(15);

  private static final long MAX_UNSYNCED_BYTES = 2 * FollowerProgress.MAX_IN_FLIGHT_BYTES;

  final int primaryIndex;
  private final LocalReplica replica;
  private final EntryLog log;
  private final HistoryCheck historyCheck;

  /** The log equals the primary's through this index, in memory. */
  private long matchIndex;

  private long commitIndex;
  private long conditionalCommitIndex;
  private long leaseTime = Long.MIN_VALUE;
  private long acknowledgedIndex;
  private long nextAcknowledgementTime = Long.MIN_VALUE;
  private boolean acknowledgementDue;
  private long requestedPosition;
  private long forwardedPosition;
  private long nextRequestTime = Long.MIN_VALUE;
  private boolean entryRequested;
  private ClosedPosition closed = ClosedPosition.NONE;

  Follower(LocalReplica replica, int primaryIndex) {
    this.replica = replica;
    this.log = replica.log;
    this.historyCheck = new HistoryCheck(replica);
    this.primaryIndex = primaryIndex;
  }

  void onAppend(Append append, long now) {
    leaseTime = Math.max(leaseTime, append.sendTime());
    acknowledgementDue |= now >= nextAcknowledgementTime;
    commitIndex = Math.max(commitIndex, append.commitIndex());
    conditionalCommitIndex = Math.max(conditionalCommitIndex, append.conditionalCommitIndex());
    recordClosedPosition(append.closed());
    Proof proof = append.proof();
    if (proof != null && proof.stamp().incarnation() == replica.incarnation) {
      replica.addProof(proof.stamp().time(), proof.index());
    }
    if (log.getUnsyncedBytes() > MAX_UNSYNCED_BYTES || log.isNodeBacklogFull()) {
      return;
    }
    EntryId previous = append.previous();
    // A rejection can start a snapshot, which replaces the log with no further comparison.
    historyCheck.checkTermStarts(append.termStarts());
    long lastIndex = previous.index() + append.entries().size();
    if (!hasEntry(previous, lastIndex)) {
      long hintIndex = log.findLastIndex(previous.term(), previous.index());
      replica.host.send(
          primaryIndex,
          new Rejection(log.getTerm(), append.epoch(), log.getTermAt(hintIndex), hintIndex));
      return;
    }
    if (previous.index() == log.getLast().index()) {
      log.adoptTermStarts(append.termStarts());
    }
    for (LogEntry entry : append.entries()) {
      if (!hasEntry(entry.getId(), lastIndex)) {
        if (entry.index() <= log.getLast().index()) {
          log.truncateAbove(entry.index() - 1);
        }
        log.append(entry);
      }
    }
    matchIndex = Math.max(matchIndex, lastIndex);
  }

  /**
   * Returns whether the log has {@code entry} of an append that ends at {@code lastIndex}.
   *
   * @throws HistoryConflictException if the primary lacks a committed entry, as after accepted loss
   */
  private boolean hasEntry(EntryId entry, long lastIndex) {
    boolean contained = log.contains(entry.term(), entry.index());
    historyCheck.checkEntry(entry, contained);
    // A reverted primary can replace entries that have matched. Each check can read the disk, so of
    // those only the append's last is compared: its position differs if an earlier one does.
    if (contained && entry.index() >= Math.min(matchIndex, lastIndex)) {
      historyCheck.checkPosition(entry);
    }
    return contained;
  }

  void onClosedPosition(ClosedPosition received) {
    if (received.position() > closed.position()) {
      nextRequestTime = replica.host.nanoTime() + MAX_BATCH_AGE_NANOS;
    }
    recordClosedPosition(received);
    if (log.isTermDurable()) {
      replica.offerClosedPosition(closed);
    }
  }

  private void recordClosedPosition(ClosedPosition received) {
    if (received.position() > closed.position()) {
      closed = received;
    }
  }

  void requestProgress(long position, boolean needsEntry) {
    // A proof is as old as the stamp that it answers, so a new stamp goes first.
    acknowledgementDue |= needsEntry;
    entryRequested |= needsEntry;
    requestedPosition = Math.max(requestedPosition, Primary.limitRequest(position, replica.clock));
  }

  void poll(long now) {
    long syncedIndex = Math.min(matchIndex, log.getDurable().index());
    RecoveryState recoveryState = replica.getRecoveryState();
    // With an older term on disk, a restart could follow a primary that lacks what was applied.
    if (log.isTermDurable()) {
      replica.commitThrough(Math.max(Math.min(commitIndex, matchIndex), inferCommit(syncedIndex)));
      replica.offerClosedPosition(closed);
      replica.closeBelowNextEntry(matchIndex);
    }
    if (acknowledgementDue
        || syncedIndex > acknowledgedIndex
        || recoveryState != replica.getRecoveryState()) {
      sendAcknowledgement(syncedIndex, now);
    }
    if (entryRequested
        || (now >= nextRequestTime
            && requestedPosition > Math.max(forwardedPosition, getPromisedPosition()))) {
      forwardedPosition = requestedPosition;
      replica.host.send(
          primaryIndex, new ProgressRequest(log.getTerm(), requestedPosition, entryRequested));
      entryRequested = false;
    }
  }

  private long getPromisedPosition() {
    return Math.max(closed.position(), log.getLast().position());
  }

  /**
   * Returns the index that this replica's own fsync commits, a round trip before the primary says
   * so.
   */
  private long inferCommit(long syncedIndex) {
    long index = Math.min(conditionalCommitIndex, syncedIndex);
    boolean committed =
        replica.isVerified()
            && index > replica.getCommitted().index()
            && log.getTermAt(index) == log.getTerm();
    return committed ? index : 0;
  }

  private void sendAcknowledgement(long syncedIndex, long now) {
    acknowledgementDue = false;
    acknowledgedIndex = syncedIndex;
    nextAcknowledgementTime = now + ACKNOWLEDGEMENT_INTERVAL_NANOS;
    replica.host.send(
        primaryIndex,
        new Acknowledgement(
            log.getTerm(),
            syncedIndex,
            leaseTime,
            new Stamp(replica.incarnation, replica.toProofTime(now)),
            replica.getRecoveryState(),
            replica.isEligible(),
            replica.countReachedVoters()));
  }
}
