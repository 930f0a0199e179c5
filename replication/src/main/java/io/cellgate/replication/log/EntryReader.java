package io.cellgate.replication.log;

import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One sequential reader's block of entries that have left the cache. It is read off the event loop,
 * and {@link LogStore.Owner#onRead} reports its arrival.
 */
public final class EntryReader {
  private final EntryLog log;
  private final LogStore store;
  private final int blockBytes;
  private EntryBlock block = EntryBlock.EMPTY;

  /** The archive file that is likely to have the next block. */
  private long archiveSequence;

  /** The log's count when the read began. A later truncation may have replaced the entries. */
  private long truncationCount;

  private boolean reading;

  EntryReader(EntryLog log, LogStore store, int blockBytes) {
    this.log = log;
    this.store = store;
    this.blockBytes = blockBytes;
  }

  /**
   * Returns whether the entry {@code index} is in the log's cache or in this reader's block, and if
   * it is archived, whether {@link #findPreviousId} has its predecessor.
   */
  public boolean hasEntry(long index) {
    return log.isInMemory(index)
        || (index > log.getBase().index() ? isInBlock(index) : findPreviousId(index) != null);
  }

  /** Returns the id of the entry before {@code index}, or null unless the block has both. */
  public @Nullable EntryId findPreviousId(long index) {
    return isInBlock(index) ? block.findPreviousId(index) : null;
  }

  private boolean isInBlock(long index) {
    return block.hasEntry(index) && truncationCount == log.getTruncationCount();
  }

  /**
   * Starts to read the block at {@code index}, unless a read is running. It can come back empty.
   */
  public void startRead(long index) {
    if (reading) {
      return;
    }
    reading = true;
    block = EntryBlock.EMPTY;
    long startTruncationCount = log.getTruncationCount();
    Consumer<EntryBlock> callback =
        newBlock -> {
          reading = false;
          block = newBlock;
          truncationCount = startTruncationCount;
        };
    if (index > log.getBase().index()) {
      store.readInBackground(
          index,
          log.getReadLimit(index),
          blockBytes,
          entries -> callback.accept(new EntryBlock(null, entries)));
    } else {
      store.readArchive(
          index,
          archiveSequence,
          found -> {
            archiveSequence = found.nextSequence();
            callback.accept(found.block());
          });
    }
  }

  /** Returns the entry {@code index}, and waits for the disk unless {@link #hasEntry}. */
  LogEntry getEntry(long index) {
    if (!isInBlock(index)) {
      block = new EntryBlock(null, store.read(index, log.getReadLimit(index)));
      truncationCount = log.getTruncationCount();
    }
    return block.entries().get(block.getOffset(index));
  }

  /** Frees the block once its reader has reached {@code index}, beyond it. */
  void releaseBlockBefore(long index) {
    if (block.hasEntry(index - 1) && !block.hasEntry(index)) {
      block = EntryBlock.EMPTY;
    }
  }

  /** Returns one message of entries from {@code firstIndex}, for which {@link #hasEntry} holds. */
  public List<LogEntry> takeEntries(long firstIndex, int maxBytes) {
    List<LogEntry> entries =
        log.isInMemory(firstIndex)
            ? log.getEntries(firstIndex, maxBytes)
            : EntryLog.selectMessage(block.entries(), block.getOffset(firstIndex), maxBytes);
    releaseBlockBefore(entries.getLast().index() + 1);
    return entries;
  }
}
