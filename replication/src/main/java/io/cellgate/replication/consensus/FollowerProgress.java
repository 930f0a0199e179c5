package io.cellgate.replication.consensus;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.replication.ClosedPosition;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.ReplicationOptions;
import io.cellgate.replication.consensus.BatchSchedule.Timing;
import io.cellgate.replication.consensus.ConsensusHost.SnapshotTransfer;
import io.cellgate.replication.consensus.RaftMessage.Acknowledgement;
import io.cellgate.replication.consensus.RaftMessage.Append;
import io.cellgate.replication.consensus.RaftMessage.Proof;
import io.cellgate.replication.consensus.RaftMessage.Rejection;
import io.cellgate.replication.consensus.RaftMessage.SkipOffer;
import io.cellgate.replication.health.BulkPacer;
import io.cellgate.replication.log.ByteWindow;
import io.cellgate.replication.log.EntryLog;
import io.cellgate.replication.log.EntryReader;
import io.cellgate.replication.log.TermStarts;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The primary's stream of entries to one follower. It sends optimistically, within a window, and
 * rewinds when the follower rejects an append. A lost message shows as a rejected heartbeat.
 */
final class FollowerProgress {
  static final long MAX_IN_FLIGHT_BYTES = 4 << 20;
  private static final long HEARTBEAT_INTERVAL_NANOS = MILLISECONDS.toNanos(125);

  /** Likewise a little longer than the interval of an idle primary's own closed positions. */
  private static final long SHARED_HEARTBEAT_INTERVAL_NANOS =
      Primary.SHARED_TICK_NANOS + MILLISECONDS.toNanos(25);

  /** Waiting longer cannot make the next batch larger. */
  private static final long FULL_BATCH_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

  /** Bounds the copying in one task: about 0.2 ms for each follower. */
  static final long FULL_BATCH_BYTES = 256 << 10;

  private static final long RESPONSE_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

  private static final long BULK_LAG_NANOS = SECONDS.toNanos(1);
  private static final int MAX_UNSENT_PROOFS = 1024;
  private static final long SNAPSHOT_RETRY_DELAY_NANOS = SECONDS.toNanos(1);
  private static final long SKIP_OFFER_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

  final int index;
  private final LocalReplica replica;
  private final EntryLog log;
  private final EntryReader reader;
  private final ByteWindow inFlight = new ByteWindow();
  private final BulkPacer pacer;
  private final int bulkMessageBytes;
  private final long skipDelayNanos;
  private final long batchIntervalNanos;
  private @Nullable Acknowledgement acknowledgement;
  private long responsiveUntil = Long.MIN_VALUE;

  private long nextIndex;

  /** Saves each append a disk read for the position of its previous entry. */
  private EntryId lastSent;

  /** Appends carry the term starts until this entry is acknowledged. A snapshot erases them. */
  private long termStartsIndex;

  private int epoch;
  private long nextHeartbeatTime = Long.MIN_VALUE;
  private Timing timing = Timing.PROMPT;
  private long dueIndex;
  private long notificationIntervalNanos;
  private long lastSendTime = Long.MIN_VALUE;
  private long nextBatchTime = Long.MIN_VALUE;

  /** Whether the last two batches were close, so that another is likely to carry a commit index. */
  private boolean busy;

  private long roundTripNanos;

  /** The bytes of old entries that may be sent unpaced, in place of as many new ones. */
  private long creditBytes;

  private long notifiedCommitIndex;
  private ClosedPosition closed = ClosedPosition.NONE;

  /** The latest stamp, with the index of the first entry after it, which may not exist yet. */
  private @Nullable Proof latestProof;

  /** Each waits for the append that carries its entry, whose checksum thereby names it. */
  private final Deque<Proof> unsentProofs = new ArrayDeque<>();

  private @Nullable SnapshotTransfer snapshot;
  private long nextSnapshotTime = Long.MIN_VALUE;

  /** Since when the follower has been answering and far behind, or the maximum. */
  private long lagStartTime = Long.MAX_VALUE;

  private long nextSkipOfferTime = Long.MIN_VALUE;

  FollowerProgress(LocalReplica replica, int index, ReplicationOptions options) {
    this.replica = replica;
    this.log = replica.log;
    this.reader = log.createReader();
    this.index = index;
    this.nextIndex = log.getLast().index() + 1;
    this.termStartsIndex = nextIndex;
    this.lastSent = log.getLast();
    this.bulkMessageBytes = Math.min(options.messageBytes(), BulkPacer.MAX_MESSAGE_BYTES);
    this.pacer = replica.host.getPacer(index);
    this.batchIntervalNanos = BatchSchedule.getMinIntervalNanos(replica.host.sharesLog());
    this.skipDelayNanos = options.gaps().skipDelayNanos();
  }

  /** Replaces the last acknowledgement: after a restart on an old disk, progress goes backward. */
  void onAcknowledgement(Acknowledgement received, long now) {
    acknowledgement = received;
    responsiveUntil = now + RESPONSE_TIMEOUT_NANOS;
    long proofTime = replica.toProofTime(now);
    long sampleNanos =
        proofTime - Math.max(received.leaseTime(), proofTime - RESPONSE_TIMEOUT_NANOS);
    roundTripNanos = roundTripNanos == 0 ? sampleNanos : (7 * roundTripNanos + sampleNanos) / 8;
    inFlight.removeThrough(received.matchIndex());
    nextIndex = Math.max(nextIndex, received.matchIndex() + 1);
    promoteProof();
    latestProof = new Proof(received.stamp(), log.getLast().index() + 1);
    lagStartTime = isLagging(received) ? Math.min(lagStartTime, now) : Long.MAX_VALUE;
    if (received.skippedIndex() > 0) {
      // A GapSource continues the copy.
      cancelSnapshot();
      snapshot = null;
    }
  }

  /** The window can hold minutes of entries that a slow follower has not stored. */
  private boolean isLagging(Acknowledgement received) {
    return replica.getCommitted().position() - received.last().position() > BULK_LAG_NANOS;
  }

  /** Returns whether an offer to skip entries is due, and then delays the next one. */
  boolean takeSkipOfferTurn(long now) {
    boolean isDue =
        now >= nextSkipOfferTime
            && isResponsive(now)
            && (getSkippedIndex() > 0
                || needsSnapshot()
                || isSpareLearner()
                || (lagStartTime != Long.MAX_VALUE && now - lagStartTime >= skipDelayNanos));
    if (isDue) {
      nextSkipOfferTime = now + SKIP_OFFER_INTERVAL_NANOS;
    }
    return isDue;
  }

  void offerSkip(EntryId skipped) {
    if (skipped.index() > getSkippedIndex() && replica.host.isWritable(index)) {
      replica.host.send(
          index,
          new SkipOffer(
              log.getTerm(),
              skipped,
              log.findConfiguration(skipped.index()),
              log.getTermStarts(),
              needsSnapshot()));
    }
  }

  /** Returns the end of the gap in the follower's log, or 0. */
  long getSkippedIndex() {
    return acknowledgement == null ? 0 : acknowledgement.skippedIndex();
  }

  /**
   * Returns through which index the follower stores the whole history, or {@link
   * ConsensusHost#NO_REPORT}. It is at most what its node has reported, which is all that the next
   * primary knows if that node fails.
   */
  long getCompleteIndex(long now) {
    long reportedIndex = replica.host.getReportedIndex(index);
    if (acknowledgement == null || !isResponsive(now)) {
      return reportedIndex;
    }
    return getSkippedIndex() > 0 ? 0 : Math.clamp(reportedIndex, 0, acknowledgement.matchIndex());
  }

  boolean isNewIncarnation(Acknowledgement received) {
    return acknowledgement == null
        || acknowledgement.stamp().incarnation() != received.stamp().incarnation();
  }

  private void promoteProof() {
    if (latestProof != null && latestProof.index() <= log.getLast().index()) {
      if (unsentProofs.size() == MAX_UNSENT_PROOFS) {
        unsentProofs.removeLast();
      }
      unsentProofs.addLast(latestProof);
      latestProof = null;
    }
  }

  /** Removes the proofs through {@code entryIndex}, and returns the newest of them, or null. */
  private @Nullable Proof takeProof(long entryIndex) {
    Proof newest = null;
    while (!unsentProofs.isEmpty() && unsentProofs.getFirst().index() <= entryIndex) {
      newest = unsentProofs.removeFirst();
    }
    return newest;
  }

  void onRejection(Rejection rejection, long now) {
    if (rejection.epoch() != epoch) {
      return;
    }
    resetNextIndex(log.findLastRetainedIndex(rejection.hintTerm(), rejection.hintIndex()) + 1);
    if (needsSnapshot()
        && snapshot == null
        && now >= nextSnapshotTime
        && getSkippedIndex() == 0
        && !isSpareLearner()
        && !replica.hasGap()) {
      snapshot = replica.host.sendSnapshot(index, log.getTerm());
    }
  }

  /** A spare that votes gets snapshots: a quorum of all five can need it when it cannot skip. */
  private boolean isSpareLearner() {
    Membership membership = replica.getMembership();
    return membership.isSpare(index) && !membership.isVoter(index);
  }

  private void resetNextIndex(long newNextIndex) {
    epoch++;
    nextIndex = newNextIndex;
    termStartsIndex = Math.max(termStartsIndex, nextIndex);
    inFlight.removeAbove(0);
  }

  private boolean needsSnapshot() {
    return nextIndex <= log.getContiguousBase().index() && nextIndex <= log.getContiguousIndex();
  }

  /**
   * Makes the next {@link #sendDue} send {@code newClosedPosition}, unless the link is congested.
   */
  void announceClosedPosition(ClosedPosition newClosedPosition, long now) {
    closed = newClosedPosition;
    if (replica.host.isWritable(index)) {
      nextHeartbeatTime = now;
    }
  }

  /** Exempts new entries from the catch-up rate, so that catch-up ends at any write rate. */
  void creditNewEntry(LogEntry entry, long now) {
    if (now < responsiveUntil && !needsSnapshot() && isFarBehind()) {
      creditBytes = Math.min(creditBytes, MAX_IN_FLIGHT_BYTES) + entry.getMemoryBytes();
      nextBatchTime = Math.min(nextBatchTime, now + FULL_BATCH_INTERVAL_NANOS);
    }
  }

  /**
   * Sends the entries, commit index and heartbeat that are due.
   *
   * @param throttled whether a snapshot and old entries yield to other traffic
   */
  void sendDue(long conditionalCommitIndex, boolean throttled, long now) {
    if (snapshot != null && snapshot.isFinished()) {
      EntryId image = snapshot.findImageEntry();
      if (image != null) {
        // If the follower has not installed it, the next append is rejected.
        resetNextIndex(image.index() + 1);
      }
      snapshot = null;
      nextSnapshotTime = now + SNAPSHOT_RETRY_DELAY_NANOS;
    }
    boolean batchDue = now >= nextBatchTime;
    long sentBytes = 0;
    while (batchDue && sentBytes < FULL_BATCH_BYTES && nextIndex <= dueIndex && canSendEntries()) {
      boolean paced = throttled && isFarBehind();
      boolean credited = paced && creditBytes > 0;
      if (paced && !credited && waitForPacer(now)) {
        break;
      }
      if (!reader.hasEntry(nextIndex)) {
        reader.startRead(nextIndex);
        break;
      }
      lastSent = requireNonNullElse(reader.findPreviousId(nextIndex), lastSent);
      int pacedBytes = credited ? (int) Math.min(creditBytes, bulkMessageBytes) : bulkMessageBytes;
      List<LogEntry> entries =
          reader.takeEntries(nextIndex, paced ? pacedBytes : log.getMessageBytes());
      long bytes = LogEntry.sumMemoryBytes(entries);
      if (credited) {
        creditBytes -= bytes;
      } else if (paced) {
        pacer.recordEntries(entries.size(), bytes, now);
      } else {
        creditBytes = 0;
      }
      sentBytes += bytes;
      inFlight.add(entries.getLast().index(), bytes);
      sendAppend(entries, conditionalCommitIndex, now);
    }
    if (getCommitToNotify(conditionalCommitIndex) > notifiedCommitIndex
        && replica.host.isWritable(index)) {
      nextHeartbeatTime = Math.min(nextHeartbeatTime, Math.max(now, getEarliestNotificationTime()));
    }
    if (now >= nextHeartbeatTime) {
      sendAppend(List.of(), conditionalCommitIndex, now);
    }
  }

  /** Returns whether the next entry is old, so that it is bulk data even if it is in memory. */
  private boolean isFarBehind() {
    EntryId committed = replica.getCommitted();
    return nextIndex <= committed.index()
        && (!log.isInMemory(nextIndex)
            || committed.position() - log.getEntry(nextIndex).position() > BULK_LAG_NANOS);
  }

  /** Returns whether the next batch must wait for the link, and then schedules it. */
  private boolean waitForPacer(long now) {
    long waitNanos = pacer.getEntryWaitNanos(now);
    if (waitNanos > 0) {
      nextBatchTime = now + waitNanos;
    }
    return waitNanos > 0;
  }

  /** A commit index waits briefly for a batch to carry it, since alone it costs a wake-up. */
  private long getEarliestNotificationTime() {
    if (timing != Timing.PROMPT) {
      return lastSendTime + notificationIntervalNanos;
    }
    return busy ? nextBatchTime : Long.MIN_VALUE;
  }

  private boolean canSendEntries() {
    return !hasSentAllEntries()
        && !needsSnapshot()
        && inFlight.getBytes() < MAX_IN_FLIGHT_BYTES
        && replica.host.isWritable(index);
  }

  private long getCommitToNotify(long conditionalCommitIndex) {
    return Math.min(
        nextIndex - 1, Math.max(replica.getCommitted().index(), conditionalCommitIndex));
  }

  private void sendAppend(List<LogEntry> entries, long conditionalCommitIndex, long now) {
    promoteProof();
    // Until an archived block is read, a heartbeat names the base, and is rejected with no effect.
    EntryId previous =
        lastSent.index() == nextIndex - 1 && !needsSnapshot()
            ? lastSent
            : log.getId(Math.max(nextIndex - 1, log.getContiguousBase().index()));
    lastSent = entries.isEmpty() ? previous : entries.getLast().getId();
    boolean hasTermStarts =
        acknowledgement != null && acknowledgement.matchIndex() >= termStartsIndex;
    replica.host.send(
        index,
        new Append(
            log.getTerm(),
            epoch,
            replica.toProofTime(now),
            previous,
            hasTermStarts ? TermStarts.NONE : log.getTermStarts(),
            replica.getCommitted().index(),
            conditionalCommitIndex,
            closed,
            takeProof(lastSent.index()),
            entries));
    nextIndex += entries.size();
    notifiedCommitIndex = getCommitToNotify(conditionalCommitIndex);
    if (!entries.isEmpty()) {
      busy = now - batchIntervalNanos < nextBatchTime;
      nextBatchTime = now + (hasSentAllEntries() ? batchIntervalNanos : FULL_BATCH_INTERVAL_NANOS);
    }
    lastSendTime = now;
    nextHeartbeatTime =
        now
            + (replica.host.closesIdleShards()
                ? SHARED_HEARTBEAT_INTERVAL_NANOS
                : HEARTBEAT_INTERVAL_NANOS);
  }

  boolean hasSentAllEntries() {
    return hasSentThrough(log.getLast().index());
  }

  boolean hasSentThrough(long entryIndex) {
    return nextIndex > entryIndex;
  }

  long getNextSendTime(long now) {
    return now < nextBatchTime && !hasSentThrough(Math.min(dueIndex, log.getLast().index()))
        ? Math.min(nextHeartbeatTime, nextBatchTime)
        : nextHeartbeatTime;
  }

  /**
   * Returns the smoothed time from an append to its acknowledgement, or the maximum if none comes.
   */
  long getRoundTripNanos(long now) {
    return now < responsiveUntil ? roundTripNanos : Long.MAX_VALUE;
  }

  Timing getTiming() {
    return timing;
  }

  void setTiming(Timing newTiming, long newNotificationIntervalNanos) {
    timing = newTiming;
    notificationIntervalNanos = newNotificationIntervalNanos;
  }

  /** Makes a batch due while an entry through {@code entryIndex} is unsent. */
  void setDueIndex(long entryIndex) {
    dueIndex = entryIndex;
  }

  /**
   * Returns whether the follower is verified, responsive and has synced through {@code minIndex}
   * with no gap.
   */
  boolean isCaughtUp(long minIndex, long now) {
    return isVerified() && hasWholeLogThrough(minIndex, now);
  }

  boolean isVerified() {
    return acknowledgement != null && acknowledgement.recoveryState() == RecoveryState.VERIFIED;
  }

  /** Is {@link #isCaughtUp} for a follower that need not be verified. */
  boolean hasWholeLogThrough(long minIndex, long now) {
    return getSkippedIndex() == 0 && hasSyncedThrough(minIndex, now);
  }

  /** Is {@link #hasWholeLogThrough} for a follower that may have a gap. */
  boolean hasSyncedThrough(long minIndex, long now) {
    return acknowledgement != null
        && acknowledgement.matchIndex() >= minIndex
        && now < responsiveUntil
        && replica.host.isConnected(index);
  }

  boolean isResponsive(long now) {
    return now < responsiveUntil;
  }

  int getReachedVoterCount() {
    return acknowledgement == null ? 0 : acknowledgement.reachedVoterCount();
  }

  boolean isEligible() {
    return acknowledgement != null && acknowledgement.eligible();
  }

  /** Returns the index through which the follower needs no cached entry. */
  long getReadIndex(long now) {
    return now < responsiveUntil && log.isInMemory(nextIndex) ? nextIndex - 1 : Long.MAX_VALUE;
  }

  void cancelSnapshot() {
    if (snapshot != null) {
      snapshot.cancel();
    }
  }
}
