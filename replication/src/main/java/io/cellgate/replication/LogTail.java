package io.cellgate.replication;

import static java.util.Objects.requireNonNullElseGet;

import io.cellgate.replication.log.EntryLog;
import io.cellgate.replication.log.EntryReader;
import io.cellgate.replication.log.ReaderLeases;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Serves a replica's committed entries to readers outside the shard, and records which entries they
 * still need. The log archive's limit applies to those too, so no reader can fill a disk.
 */
public final class LogTail {
  private static final int MAX_PAGE_BYTES = 256 << 10;

  /** Each holds a block from the disk, which readers at different indexes must not share. */
  private static final int MAX_DISK_READERS = 4;

  private static final int MAX_SERVED_IDS = 32;

  /** Consecutive {@code entries} that follow {@code previous}. */
  public record Slice(EntryId previous, List<LogEntry> entries) {}

  private final EntryLog log;
  private final int shard;
  private final ReaderLeases leases;

  /** By the index that each was last asked for, the least recently used first. */
  private final SequencedMap<Long, EntryReader> readers = new LinkedHashMap<>();

  /** By index. They spare sequential readers the disk read for the id of their previous entry. */
  private final SequencedMap<Long, EntryId> servedIds = new LinkedHashMap<>();

  LogTail(EntryLog log, int shard, ReaderLeases leases) {
    this.log = log;
    this.shard = shard;
    this.leases = leases;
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
    EntryReader reader = requireNonNullElseGet(readers.remove(firstIndex), log::createReader);
    if (!reader.hasEntry(firstIndex)) {
      reader.startRead(firstIndex);
      putRecent(readers, firstIndex, reader, MAX_DISK_READERS);
      return null;
    }
    EntryId previous = servedIds.getOrDefault(afterIndex, reader.findPreviousId(firstIndex));
    if (previous == null) {
      previous = log.getId(afterIndex);
    }
    List<LogEntry> entries =
        reader.takeEntries(firstIndex, MAX_PAGE_BYTES).stream()
            .takeWhile(entry -> entry.index() <= lastIndex)
            .toList();
    EntryId last = entries.getLast().getId();
    putRecent(servedIds, last.index(), last, MAX_SERVED_IDS);
    if (last.index() < lastIndex && !log.isInMemory(last.index() + 1)) {
      if (!reader.hasEntry(last.index() + 1)) {
        // The next request then finds its entries without a wait.
        reader.startRead(last.index() + 1);
      }
      putRecent(readers, last.index() + 1, reader, MAX_DISK_READERS);
    }
    return new Slice(previous, entries);
  }

  private static <T> void putRecent(
      SequencedMap<Long, T> values, long index, T value, int maxCount) {
    values.putLast(index, value);
    if (values.size() > maxCount) {
      values.pollFirstEntry();
    }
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
