package io.cellgate.replication.consensus;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.consensus.ConsensusHost.SnapshotTransfer;
import io.cellgate.replication.consensus.RaftMessage.GapRequest;
import io.cellgate.replication.consensus.RaftMessage.GapResponse;
import io.cellgate.replication.health.BulkPacer;
import io.cellgate.replication.log.ByteWindow;
import io.cellgate.replication.log.EntryLog;
import io.cellgate.replication.log.EntryReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Serves one {@link GapFetcher} from a log with no gap. It sends entries within a window, and
 * offers a copy in place of purged ones.
 */
final class GapSource {
  private static final long REQUEST_TIMEOUT_NANOS = SECONDS.toNanos(10);
  private static final long BATCH_INTERVAL_NANOS = MILLISECONDS.toNanos(1);
  private static final long FULL_QUEUE_DELAY_NANOS = MILLISECONDS.toNanos(10);

  private final LocalReplica replica;
  private final EntryLog log;
  private final int peer;
  private final EntryReader reader;
  private final BulkPacer pacer;
  private final ByteWindow inFlight = new ByteWindow();
  private long nextIndex;
  private long lastIndex;
  private long term;
  private long expiry;

  /** Saves each response a disk read for the id of its previous entry. */
  private EntryId lastSent = EntryId.NONE;

  private @Nullable SnapshotTransfer snapshot;

  GapSource(LocalReplica replica, int peer) {
    this.replica = replica;
    this.log = replica.log;
    this.peer = peer;
    this.reader = log.createReader();
    this.pacer = replica.host.getPacer(peer);
  }

  void onRequest(GapRequest request, long now) {
    if (request.term() != term) {
      // This replica has campaigned, and the peer refuses an offer of an earlier term.
      term = request.term();
      cancelSnapshot();
    }
    long previousIndex = request.previous().index();
    expiry = now + REQUEST_TIMEOUT_NANOS;
    lastIndex = request.last().index();
    inFlight.removeThrough(previousIndex);
    if (request.rewinds() || nextIndex <= previousIndex) {
      nextIndex = previousIndex + 1;
      inFlight.removeAbove(0);
    }
    if (!needsSnapshot()) {
      cancelSnapshot();
    } else if (snapshot == null || snapshot.isFinished()) {
      snapshot = replica.host.sendSnapshot(peer, log.getTerm());
    }
  }

  private boolean needsSnapshot() {
    return nextIndex <= log.getRetainedIndex();
  }

  boolean isExpired(long now) {
    return now >= expiry || term != log.getTerm();
  }

  /**
   * Sends the entries that are due, and returns the time of the next poll.
   *
   * @param throttled whether they yield to requests. They always keep to the rate of the link,
   *     which the entries of new commits share
   */
  long poll(boolean throttled, long now) {
    for (long sentBytes = 0; sentBytes < FollowerProgress.FULL_BATCH_BYTES; ) {
      if (nextIndex > lastIndex
          || needsSnapshot()
          || inFlight.getBytes() >= FollowerProgress.MAX_IN_FLIGHT_BYTES) {
        return expiry;
      }
      if (!replica.host.isWritable(peer)) {
        return now + FULL_QUEUE_DELAY_NANOS;
      }
      long waitNanos = throttled ? pacer.getEntryWaitNanos(now) : pacer.getLinkWaitNanos(now);
      if (waitNanos > 0) {
        return now + waitNanos;
      }
      if (!reader.hasEntry(nextIndex)) {
        reader.startRead(nextIndex);
        return expiry;
      }
      sentBytes += sendEntries(throttled, now);
    }
    return now + BATCH_INTERVAL_NANOS;
  }

  /** Sends one response, and returns the size of its entries. */
  private long sendEntries(boolean throttled, long now) {
    lastSent = requireNonNullElse(reader.findPreviousId(nextIndex), lastSent);
    EntryId previous = lastSent.index() == nextIndex - 1 ? lastSent : log.getId(nextIndex - 1);
    List<LogEntry> entries =
        reader
            .takeEntries(nextIndex, Math.min(log.getMessageBytes(), BulkPacer.MAX_MESSAGE_BYTES))
            .stream()
            .takeWhile(entry -> entry.index() <= lastIndex)
            .toList();
    long bytes = LogEntry.sumMemoryBytes(entries);
    if (throttled) {
      pacer.recordEntries(entries.size(), bytes, now);
    } else {
      pacer.recordLinkSend(bytes, now);
    }
    lastSent = entries.getLast().getId();
    nextIndex = lastSent.index() + 1;
    inFlight.add(lastSent.index(), bytes);
    replica.host.send(peer, new GapResponse(log.getTerm(), previous, entries));
    return bytes;
  }

  void cancelSnapshot() {
    if (snapshot != null) {
      snapshot.cancel();
      snapshot = null;
    }
  }
}
