package io.cellgate.replication;

import io.cellgate.replication.log.EntryLog;
import io.cellgate.replication.log.EntryReader;
import io.cellgate.replication.log.ReaderLeases;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Serves a replica's committed entries to readers outside the shard, and records which entries they
 * still need. The log archive's limit applies to those too, so no reader can fill a disk.
 */
public final class LogTail {
  private static final int MAX_PAGE_BYTES = 256 << 10;

  /** Consecutive {@code entries} that follow {@code previous}. */
  public record Slice(EntryId previous, List<LogEntry> entries) {}

  private final EntryLog log;
  private final int shard;
  private final ReaderLeases leases;
  private final EntryReader reader;

  /** Spares a sequential reader the disk read for the id of its previous entry. */
  private EntryId lastServed = EntryId.NONE;

  LogTail(EntryLog log, int shard, ReaderLeases leases) {
    this.log = log;
    this.shard = shard;
    this.leases = leases;
    this.reader = log.createReader();
  }

  /** Returns the lowest {@code afterIndex} of {@link #findEntries}. */
  public long getRetainedIndex() {
    return log.getRetainedIndex();
  }

  /**
   * Returns the first entries above {@code afterIndex} and through the committed {@code lastIndex},
   * or null while they are read from the disk.
   */
  public @Nullable Slice findEntries(long afterIndex, long lastIndex) {
    long firstIndex = afterIndex + 1;
    if (!reader.hasEntry(firstIndex)) {
      reader.startRead(firstIndex);
      return null;
    }
    EntryId previous =
        afterIndex == lastServed.index() ? lastServed : reader.findPreviousId(firstIndex);
    if (previous == null) {
      previous = log.getId(afterIndex);
    }
    List<LogEntry> entries =
        reader.takeEntries(firstIndex, MAX_PAGE_BYTES).stream()
            .takeWhile(entry -> entry.index() <= lastIndex)
            .toList();
    lastServed = entries.getLast().getId();
    return new Slice(previous, entries);
  }

  /** Keeps the entries above {@code index} for {@code leaseNanos}, instead of the reader's last. */
  public void retainEntries(long readerId, long index, long position, long leaseNanos) {
    leases.renewLease(shard, readerId, index, position, leaseNanos);
  }

  /** Returns the position through which the last reader to report has stored changes, or 0. */
  long getReaderPosition() {
    return leases.getReaderPosition(shard);
  }

  /** Returns the lowest index after which a reader needs entries. */
  long getNeededIndex() {
    return leases.getNeededIndex(shard);
  }
}
