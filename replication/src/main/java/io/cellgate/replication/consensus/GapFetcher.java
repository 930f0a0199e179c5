package io.cellgate.replication.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.Counters;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.GapOptions;
import io.cellgate.replication.HistoryConflictException;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.RecoveryEpoch;
import io.cellgate.replication.consensus.RaftMessage.GapRequest;
import io.cellgate.replication.consensus.RaftMessage.GapResponse;
import io.cellgate.replication.log.EntryLog;
import io.cellgate.replication.log.LogGap;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * Fills the gap of this replica's log from a {@link GapSource}: the primary, or while there is
 * none, a candidate. The entries are committed, so nothing here concerns a quorum.
 */
final class GapFetcher {
  private static final long RETRY_DELAY_NANOS = SECONDS.toNanos(2);

  private final LocalReplica replica;
  private final EntryLog log;
  private final LongAdder entryCount;
  private final SpareCopyPolicy sparePolicy;
  private int source = -1;
  private long sourceTerm;
  private long retryTime = Long.MIN_VALUE;

  /** The gap that the last request named, as its first and last index. */
  private long requestedFirstIndex;

  private long requestedLastIndex;

  GapFetcher(LocalReplica replica, GapOptions options, Counters counters) {
    this.sparePolicy = new SpareCopyPolicy(replica, options.spareCopyDelayNanos());
    this.entryCount = counters.getCounter("replication_log_gap_entries_total");
    this.replica = replica;
    this.log = replica.log;
  }

  /** {@code primary} is of the same history as this log. */
  void onPrimaryMessage(int primary, long now) {
    if (primary != source || sourceTerm != log.getTerm() || now >= retryTime) {
      startRequests(primary, now);
    }
  }

  /** After an acceptance of data loss, the log must stay what the operator has seen. */
  void onPreVote(int candidate, EntryId candidateLast, long now) {
    if (now >= retryTime
        && EntryId.LOG_ORDER.compare(candidateLast, log.getContiguousBase()) >= 0
        && replica.getPreVoteState() != RecoveryState.LOSS_ACCEPTED) {
      startRequests(candidate, now);
    }
  }

  private void startRequests(int newSource, long now) {
    LogGap gap = log.findGap();
    if (gap != null && log.findFilledEntry() != null && !sparePolicy.isCopyDeferred(now)) {
      source = newSource;
      sourceTerm = log.getTerm();
      // The jitter keeps a retry from always following the pre-vote of the same candidate.
      retryTime =
          now + RETRY_DELAY_NANOS - replica.host.getRandom().nextLong(RETRY_DELAY_NANOS / 4);
      sendRequest(gap, /* rewinds= */ true);
    }
  }

  /** Tells the source of each change of the gap, which opens its window. */
  void poll() {
    LogGap gap = log.findGap();
    if (gap == null) {
      source = -1;
    } else if (source >= 0
        && sourceTerm == log.getTerm()
        && log.findFilledEntry() != null
        && (gap.previous().index() + 1 != requestedFirstIndex
            || gap.last().index() != requestedLastIndex)) {
      sendRequest(gap, /* rewinds= */ false);
    }
  }

  private void sendRequest(LogGap gap, boolean rewinds) {
    requestedFirstIndex = gap.previous().index() + 1;
    requestedLastIndex = gap.last().index();
    replica.host.send(source, new GapRequest(log.getTerm(), gap.previous(), gap.last(), rewinds));
  }

  /** Throws {@link HistoryConflictException} if the entries do not connect the ends of the gap. */
  void onResponse(int sender, GapResponse response, long now) {
    LogGap gap = log.findGap();
    EntryId filled = log.findFilledEntry();
    if (gap == null
        || filled == null
        || sender != source
        || response.term() != log.getTerm()
        || log.isNodeBacklogFull()) {
      return;
    }
    long previousIndex = response.previous().index();
    long firstOffset = filled.index() - previousIndex;
    long endOffset = Math.min(response.entries().size(), gap.last().index() - previousIndex);
    if (firstOffset < 0 || firstOffset >= endOffset) {
      return;
    }
    requireSameEntry(
        filled,
        firstOffset == 0
            ? response.previous()
            : response.entries().get((int) firstOffset - 1).getId());
    List<LogEntry> entries = response.entries().subList((int) firstOffset, (int) endOffset);
    if (entries.getLast().index() == gap.last().index()) {
      requireSameEntry(gap.last(), entries.getLast().getId());
    }
    log.fillGap(entries);
    entryCount.add(entries.size());
    retryTime = now + RETRY_DELAY_NANOS;
  }

  private void requireSameEntry(EntryId own, EntryId received) {
    if (!own.equals(received)) {
      throw new HistoryConflictException(
          "a peer's committed entry %s contradicts this replica's %s".formatted(received, own),
          RecoveryEpoch.fromTerm(log.getContiguousBase().term())
              > RecoveryEpoch.fromTerm(own.term()));
    }
  }
}
