package io.cellgate.replication.consensus;

import static java.util.Objects.requireNonNullElseGet;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.consensus.ConsensusHost.SnapshotTransfer;
import io.cellgate.replication.consensus.RaftMessage.LogResponse;
import io.cellgate.replication.health.BulkPacer;
import io.cellgate.replication.log.EntryLog;
import io.cellgate.replication.log.EntryReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Serves one {@link LogFetcher} within one term. It sends uncommitted entries too, since this
 * replica may not know of their commit, and offers a copy in place of purged ones.
 */
final class LogSource {
  private static final int MAX_RESPONSE_BYTES = 256 << 10;
  private static final long FULL_QUEUE_DELAY_NANOS = MILLISECONDS.toNanos(10);

  private final LocalReplica replica;
  private final EntryLog log;
  private final int peer;
  private final EntryReader reader;
  private final BulkPacer pacer;

  /** The peer's last entry, until its request is answered. */
  private @Nullable EntryId requestedAfter;

  private @Nullable SnapshotTransfer snapshot;

  LogSource(LocalReplica replica, int peer) {
    this.replica = replica;
    this.log = replica.log;
    this.peer = peer;
    this.reader = log.createReader();
    this.pacer = replica.host.getPacer(peer);
  }

  void onRequest(EntryId peerLast) {
    requestedAfter = peerLast;
  }

  /** Answers the pending request if it can, and returns the time of the next poll. */
  long poll(long now) {
    EntryId peerLast = requestedAfter;
    if (peerLast == null) {
      return Long.MAX_VALUE;
    }
    long previousIndex =
        isSuperseded(peerLast)
            ? log.findLastRetainedIndex(peerLast.term(), peerLast.index())
            : peerLast.index();
    if (previousIndex >= log.getLast().index()) {
      return Long.MAX_VALUE;
    }
    if (previousIndex < log.getContiguousIndex()) {
      requestedAfter = null;
      if (!replica.hasGap() && (snapshot == null || snapshot.isFinished())) {
        snapshot = replica.host.sendSnapshot(peer, log.getTerm());
      }
      return Long.MAX_VALUE;
    }
    long waitNanos =
        replica.host.isWritable(peer) ? pacer.getEntryWaitNanos(now) : FULL_QUEUE_DELAY_NANOS;
    if (waitNanos > 0) {
      return now + waitNanos;
    }
    if (reader.hasEntry(previousIndex + 1)) {
      requestedAfter = null;
      sendEntries(peerLast, previousIndex, now);
    } else {
      reader.startRead(previousIndex + 1);
    }
    return Long.MAX_VALUE;
  }

  /** Returns whether the entries through {@code peerLast} that this log lacks can never commit. */
  private boolean isSuperseded(EntryId peerLast) {
    return replica.getKnownCommit().term() > peerLast.term();
  }

  private void sendEntries(EntryId peerLast, long previousIndex, long now) {
    long firstIndex = previousIndex + 1;
    EntryId previous =
        requireNonNullElseGet(reader.findPreviousId(firstIndex), () -> log.getId(previousIndex));
    if (previous.equals(peerLast) || isSuperseded(peerLast)) {
      List<LogEntry> entries = reader.takeEntries(firstIndex, MAX_RESPONSE_BYTES);
      pacer.recordEntries(entries.size(), LogEntry.sumMemoryBytes(entries), now);
      replica.host.send(
          peer,
          new LogResponse(
              log.getTerm(),
              previous,
              replica.getKnownCommit().term(),
              log.getTermStarts(),
              entries));
    }
  }

  void cancelSnapshot() {
    if (snapshot != null) {
      snapshot.cancel();
    }
  }
}
