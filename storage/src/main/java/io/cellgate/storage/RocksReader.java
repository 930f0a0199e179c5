package io.cellgate.storage;

import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.KeyValueReader;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.Snapshot;

/** Reads a {@link RocksDatabase} or one of its snapshots, from any thread until it is closed. */
final class RocksReader implements TieredReader, AutoCloseable {
  private final RocksDatabase database;
  private final @Nullable Snapshot snapshot;
  private final boolean scansFillCache;
  private final ReadOptions diskOptions;
  private final ReadOptions memoryOptions;
  private final KeyValueReader memoryTier = new MemoryTier();
  private volatile boolean closed;

  /** Bulk scans must not have {@code scansFillCache}, or they evict the blocks of point reads. */
  RocksReader(RocksDatabase database, @Nullable Snapshot snapshot, boolean scansFillCache) {
    this.database = database;
    this.snapshot = snapshot;
    this.scansFillCache = scansFillCache;
    this.diskOptions = createOptions(ReadTier.READ_ALL_TIER);
    this.memoryOptions = createOptions(ReadTier.BLOCK_CACHE_TIER);
  }

  private ReadOptions createOptions(ReadTier tier) {
    ReadOptions options = new ReadOptions().setReadTier(tier);
    return snapshot == null ? options : options.setSnapshot(snapshot);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    if (database.getDiskDelay().isEnabled()) {
      try {
        requireOpen();
        return database.get(memoryOptions, key);
      } catch (CacheMissException _) {
        database.getDiskDelay().delayOperation();
      }
    }
    requireOpen();
    return database.get(diskOptions, key);
  }

  @Override
  public Cursor scan(KeyRange range, boolean descending) {
    return openCursor(ReadTier.READ_ALL_TIER, range, descending, database.getDiskDelay());
  }

  @Override
  public KeyValueReader getMemoryTier() {
    return memoryTier;
  }

  private Cursor openCursor(ReadTier tier, KeyRange range, boolean descending, DiskDelay delay) {
    requireOpen();
    return database.scan(
        createOptions(tier).setFillCache(scansFillCache), range, descending, delay);
  }

  private void requireOpen() {
    if (closed) {
      throw new IllegalStateException("The reader of " + database.getPath() + " is closed");
    }
  }

  @Override
  public void close() {
    closed = true;
    diskOptions.close();
    memoryOptions.close();
  }

  private final class MemoryTier implements KeyValueReader {
    /**
     * A probe makes a miss cheaper and an absent key dearer, so it lasts this long after a miss.
     */
    private static final int PROBES_AFTER_MISS = 8;

    /** A hit saves about twice what a miss costs, since the disk read repeats the search. */
    private static final int HIT_CREDIT = 2;

    private static final int MAX_CREDIT = 32;

    /** Without credit, one read in this many still searches, to detect when hits return. */
    private static final int SAMPLE_INTERVAL = 8;

    private int remainingProbeCount;

    /** Hits add to it and misses subtract from it, so it is 0 while most reads miss. */
    private int credit = MAX_CREDIT;

    private int skippedCount;

    @Override
    public byte @Nullable [] get(byte[] key) {
      requireOpen();
      if (credit == 0 && ++skippedCount % SAMPLE_INTERVAL != 0) {
        throw new CacheMissException(new CacheMissException.Get(key));
      }
      try {
        byte[] value = searchMemory(key);
        credit = Math.min(MAX_CREDIT, credit + HIT_CREDIT);
        return value;
      } catch (CacheMissException miss) {
        credit = Math.max(0, credit - 1);
        remainingProbeCount = PROBES_AFTER_MISS;
        throw miss;
      }
    }

    private byte @Nullable [] searchMemory(byte[] key) {
      if (remainingProbeCount > 0) {
        remainingProbeCount--;
        byte[] value = database.probeMemory(memoryOptions, key);
        if (value != null) {
          return value;
        }
      }
      return database.get(memoryOptions, key);
    }

    @Override
    public Cursor scan(KeyRange range, boolean descending) {
      return openCursor(ReadTier.BLOCK_CACHE_TIER, range, descending, DiskDelay.NONE);
    }
  }
}
