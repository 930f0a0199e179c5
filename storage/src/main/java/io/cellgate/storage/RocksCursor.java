package io.cellgate.storage;

import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/**
 * A RocksDB iterator with native bounds, so that it never skips tombstones outside its range, and
 * with a limit on those that one native call skips inside it. See journal/tombstones.md.
 */
final class RocksCursor implements Cursor {
  private static final int TRANSFER_BYTES = 256;

  /** Well above the steps for one key: RocksDB seeks past a key after 8 of its versions. */
  private static final int MAX_SKIPPED_ENTRIES = 64;

  /** The only way to tell the skip limit from a block that is not in memory. */
  private static final String SKIP_LIMIT_MESSAGE = "Too many internal keys skipped";

  /** About one read-ahead of small rows. */
  private static final int ENTRIES_PER_DELAYED_READ = 512;

  /** Allocating an array in native code costs about 50 ns more than copying through this one. */
  private final byte[] transferBuffer = new byte[TRANSFER_BYTES];

  private final RocksDatabase database;
  private final ReadOptions readOptions;
  private final Slice lowerBound;
  private final Slice upperBound;
  private final RocksIterator iterator;
  private final KeyRange range;
  private final boolean descending;
  private final DiskDelay diskDelay;
  private int entryCount;
  private boolean started;
  private boolean finished;
  private boolean stopsAtTombstones;

  /** The current key if it has no value. The iterator is then already beyond it. */
  private byte @Nullable [] tombstoneKey;

  /** Takes ownership of {@code readOptions} and of one reference to {@code database}. */
  RocksCursor(
      RocksDatabase database,
      ReadOptions readOptions,
      KeyRange range,
      boolean descending,
      DiskDelay diskDelay) {
    this.range = range;
    this.diskDelay = diskDelay;
    this.database = database;
    this.readOptions = readOptions;
    this.descending = descending;
    this.lowerBound = new Slice(range.start());
    this.upperBound = new Slice(range.end());
    this.iterator =
        database.createIterator(
            readOptions
                .setIterateLowerBound(lowerBound)
                .setIterateUpperBound(upperBound)
                .setMaxSkippableInternalKeys(MAX_SKIPPED_ENTRIES));
    this.finished = range.isEmpty();
  }

  @Override
  public boolean advance() {
    if (finished) {
      return false;
    }
    if (entryCount % ENTRIES_PER_DELAYED_READ == 0) {
      diskDelay.delayOperation();
    }
    if (tombstoneKey != null) {
      tombstoneKey = null;
    } else if (started && descending) {
      iterator.prev();
    } else if (started) {
      iterator.next();
    } else if (descending) {
      iterator.seekToLast();
    } else {
      iterator.seekToFirst();
    }
    started = true;
    while (!iterator.isValid()) {
      if (!isAtSkipLimit()) {
        finished = true;
        return false;
      }
      byte[] absentKey = resumeAtStopKey();
      if (absentKey != null && stopsAtTombstones) {
        tombstoneKey = absentKey;
        break;
      }
    }
    entryCount++;
    return true;
  }

  /** Returns whether an invalid iterator has stopped at the skip limit, and not at its end. */
  private boolean isAtSkipLimit() {
    try {
      // A corrupted block also ends the iteration, and only the status tells these apart.
      iterator.status();
      return false;
    } catch (RocksDBException e) {
      boolean isIncomplete = RocksDatabase.isIncomplete(e);
      if (isIncomplete && String.valueOf(e.getMessage()).contains(SKIP_LIMIT_MESSAGE)) {
        return true;
      }
      finished = true;
      throw isIncomplete
          ? new CacheMissException(new CacheMissException.Scan(range, descending, entryCount))
          : database.translate(e);
    }
  }

  /**
   * Seeks to the key at which the iterator stopped, and returns that key if it has no value. The
   * Java API lacks the property "rocksdb.iterator.internal-key", but key() reads the same field.
   */
  private byte @Nullable [] resumeAtStopKey() {
    byte[] stopKey = iterator.key();
    if (descending) {
      iterator.seekForPrev(stopKey);
    } else {
      iterator.seek(stopKey);
    }
    boolean isValid = iterator.isValid();
    if ((!isValid && !isAtSkipLimit()) || !Arrays.equals(iterator.key(), stopKey)) {
      return stopKey;
    }
    if (!isValid) {
      throw new IllegalStateException(
          "RocksDB skipped " + MAX_SKIPPED_ENTRIES + " entries without leaving one key");
    }
    return null;
  }

  @Override
  public void stopAtTombstones() {
    stopsAtTombstones = true;
  }

  @Override
  public boolean isTombstone() {
    return tombstoneKey != null;
  }

  @Override
  public byte[] getKey() {
    requireEntry();
    if (tombstoneKey != null) {
      return tombstoneKey;
    }
    int length = iterator.key(transferBuffer);
    return length <= TRANSFER_BYTES ? Arrays.copyOf(transferBuffer, length) : iterator.key();
  }

  @Override
  public byte[] getValue() {
    int length = copyValue(transferBuffer);
    return length <= TRANSFER_BYTES ? Arrays.copyOf(transferBuffer, length) : iterator.value();
  }

  @Override
  public int copyValue(byte[] target) {
    requireEntry();
    if (tombstoneKey != null) {
      throw new IllegalStateException("The cursor is on a tombstone, which has no value");
    }
    return iterator.value(target);
  }

  private void requireEntry() {
    if (!started || finished) {
      throw new IllegalStateException("The cursor is not on an entry");
    }
  }

  @Override
  public void close() {
    if (iterator.isOwningHandle()) {
      finished = true;
      iterator.close();
      readOptions.close();
      lowerBound.close();
      upperBound.close();
      database.releaseHandle(this);
    }
  }
}
