package io.cellgate.replication.log;

import io.cellgate.replication.LogEntry;
import java.util.List;

/**
 * One sequential reader's block of entries that have left the cache. It is read off the event loop,
 * and {@link LogStore.Owner#onRead} reports its arrival.
 */
public final class EntryReader {
  private final EntryLog log;
  private final LogStore store;
  private final int blockBytes;
  private List<LogEntry> block = List.of();

  /** The log's count when the read began. A later truncation may have replaced the entries. */
  private long truncationCount;

  private boolean reading;

  EntryReader(EntryLog log, LogStore store, int blockBytes) {
    this.log = log;
    this.store = store;
    this.blockBytes = blockBytes;
  }

  public boolean isReading() {
    return reading;
  }

  /** Returns whether the entry {@code index} is in the log's cache or in this reader's block. */
  public boolean hasEntry(long index) {
    return log.isInMemory(index) || isInBlock(index);
  }

  private boolean isInBlock(long index) {
    return !block.isEmpty()
        && truncationCount == log.getTruncationCount()
        && index >= block.getFirst().index()
        && index <= block.getLast().index();
  }

  /**
   * Starts to read the block at {@code index}, unless a read is running. It can come back empty.
   */
  public void startRead(long index) {
    if (reading) {
      return;
    }
    reading = true;
    block = List.of();
    long startTruncationCount = log.getTruncationCount();
    store.readInBackground(
        index,
        log.getFirstCachedIndex() - 1,
        blockBytes,
        entries -> {
          reading = false;
          block = entries;
          truncationCount = startTruncationCount;
        });
  }

  /** Returns the entry {@code index}, and waits for the disk unless {@link #hasEntry}. */
  LogEntry getEntry(long index) {
    if (!isInBlock(index)) {
      block = store.read(index, log.getFirstCachedIndex() - 1);
      truncationCount = log.getTruncationCount();
    }
    return block.get((int) (index - block.getFirst().index()));
  }

  /** Frees the block once its reader has reached {@code index}, beyond it. */
  void releaseBlockBefore(long index) {
    if (!block.isEmpty() && index == block.getLast().index() + 1) {
      block = List.of();
    }
  }

  /** Returns one message of entries from {@code firstIndex}, for which {@link #hasEntry} holds. */
  public List<LogEntry> takeEntries(long firstIndex, int maxBytes) {
    List<LogEntry> entries =
        log.isInMemory(firstIndex)
            ? log.getEntries(firstIndex, maxBytes)
            : EntryLog.selectMessage(
                block, (int) (firstIndex - block.getFirst().index()), maxBytes);
    releaseBlockBefore(entries.getLast().index() + 1);
    return entries;
  }
}
