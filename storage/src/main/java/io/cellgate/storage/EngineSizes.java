package io.cellgate.storage;

/**
 * How a node divides its memory, cores and file descriptors among its engines. See
 * journal/engine-sizes.md.
 *
 * @param cacheBytes the size of the block cache, which all engines share
 * @param descriptorLimit the process's limit on open files
 */
record EngineSizes(long cacheBytes, int engineCount, int coreCount, long descriptorLimit) {
  static final long MIN_WRITE_BUFFER_BYTES = 1 << 20;
  static final long MIN_TABLE_BYTES = 64 << 20;

  private static final long MAX_WRITE_BUFFER_BYTES = 64 << 20;

  /**
   * Twice the unflushed log at which a node flushes its engines. Larger buffers would stay empty,
   * and the first level, whose size follows from them, would be rewritten for each small flush.
   */
  private static final long MAX_TOTAL_WRITE_BUFFER_BYTES = 512 << 20;

  private static final long MAX_TABLE_BYTES = 1 << 30;

  /** Each shard of the cache has a lock, for which a hit on the event loop must seldom wait. */
  private static final long MIN_CACHE_SHARD_BYTES = 2 << 20;

  private static final int MAX_CACHE_SHARD_BITS = 6;
  private static final int MAX_FLUSH_THREADS = 4;
  private static final int MIN_COMPACTION_THREADS = 4;
  private static final int MAX_COMPACTION_THREADS = 16;

  /** RocksDB subtracts this from max_open_files, for the files that are no tables. */
  private static final int RESERVED_DESCRIPTORS = 10;

  /** The tables of level 0, and the last of each other level, are far below the target size. */
  private static final int SMALL_TABLE_COUNT = 10;

  EngineSizes {
    if (cacheBytes <= 0 || engineCount <= 0) {
      throw new IllegalArgumentException(
          "cacheBytes and engineCount must be positive, but are %d and %d"
              .formatted(cacheBytes, engineCount));
    }
  }

  int getCacheShardBits() {
    return Math.clamp(
        63 - Long.numberOfLeadingZeros(cacheBytes / MIN_CACHE_SHARD_BYTES),
        1,
        MAX_CACHE_SHARD_BITS);
  }

  /** Returns the size of one write buffer. An engine has up to three while it flushes. */
  long getWriteBufferBytes() {
    long totalBytes = Math.min(cacheBytes / 2, MAX_TOTAL_WRITE_BUFFER_BYTES);
    return Math.clamp(
        totalBytes / Math.max(2, engineCount), MIN_WRITE_BUFFER_BYTES, MAX_WRITE_BUFFER_BYTES);
  }

  /**
   * Returns the memory for the whole indexes and filters of one engine, outside the block cache.
   * Further tables get partitioned ones, which cost a read two lookups in that cache.
   */
  long getWholeIndexBytes() {
    return cacheBytes / 2 / engineCount;
  }

  int getFlushThreadCount() {
    return Math.min(engineCount, MAX_FLUSH_THREADS);
  }

  int getCompactionThreadCount() {
    return Math.min(
        engineCount, Math.clamp(coreCount / 4, MIN_COMPACTION_THREADS, MAX_COMPACTION_THREADS));
  }

  /** Engines have half of the descriptors, checkpoints a quarter, sockets and the log the rest. */
  int getDescriptorsPerEngine() {
    return Math.clamp(descriptorLimit / 2 / engineCount, 2 * RESERVED_DESCRIPTORS, 1 << 20);
  }

  long getCheckpointDescriptors() {
    return descriptorLimit / 4;
  }

  int getMaxOpenTables() {
    return getDescriptorsPerEngine() - RESERVED_DESCRIPTORS;
  }

  /**
   * Returns the target size of the tables of an engine with {@code dataBytes}, at which all of them
   * can stay open. Compaction ends a table at between half of the target and twice it.
   */
  long computeTableBytes(long dataBytes) {
    int tableCount = Math.max(SMALL_TABLE_COUNT, getMaxOpenTables() - SMALL_TABLE_COUNT);
    long stepCount = Math.ceilDiv(dataBytes + dataBytes / 2, tableCount * MIN_TABLE_BYTES);
    return Math.clamp(stepCount * MIN_TABLE_BYTES, MIN_TABLE_BYTES, MAX_TABLE_BYTES);
  }
}
