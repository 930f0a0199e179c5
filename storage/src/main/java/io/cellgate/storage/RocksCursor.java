package io.cellgate.storage;

import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import java.util.Arrays;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** A RocksDB iterator with native bounds, so that it never skips tombstones outside its range. */
final class RocksCursor implements Cursor {
  private static final int TRANSFER_BYTES = 256;

  /** Allocating an array in native code costs about 50 ns more than copying through this one. */
  private final byte[] transferBuffer = new byte[TRANSFER_BYTES];

  private final RocksDatabase database;
  private final ReadOptions readOptions;
  private final Slice lowerBound;
  private final Slice upperBound;
  private final RocksIterator iterator;
  private final boolean descending;
  private boolean started;
  private boolean finished;

  /** Takes ownership of {@code readOptions} and of one reference to {@code database}. */
  RocksCursor(RocksDatabase database, ReadOptions readOptions, KeyRange range, boolean descending) {
    this.database = database;
    this.readOptions = readOptions;
    this.descending = descending;
    this.lowerBound = new Slice(range.start());
    this.upperBound = new Slice(range.end());
    this.iterator =
        database.createIterator(
            readOptions.setIterateLowerBound(lowerBound).setIterateUpperBound(upperBound));
    this.finished = range.isEmpty();
  }

  @Override
  public boolean advance() {
    if (finished) {
      return false;
    }
    if (started && descending) {
      iterator.prev();
    } else if (started) {
      iterator.next();
    } else if (descending) {
      iterator.seekToLast();
    } else {
      iterator.seekToFirst();
    }
    started = true;
    if (iterator.isValid()) {
      return true;
    }
    finished = true;
    try {
      // A corrupted block also ends the iteration, and only the status tells the two apart.
      iterator.status();
    } catch (RocksDBException e) {
      throw database.translate(e);
    }
    return false;
  }

  @Override
  public byte[] getKey() {
    requireEntry();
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
