package io.cellgate.storage;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.rocksdb.Cache;
import org.rocksdb.Env;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;

/**
 * The caches and threads that all engines of a node share, and each engine's part of the node's
 * write buffers and file descriptors. See journal/engine-per-replica.md.
 */
public final class EngineResources implements AutoCloseable {
  /** Each shard of the cache has a lock, for which a hit on the event loop must seldom wait. */
  private static final long MIN_CACHE_SHARD_BYTES = 16 << 20;

  private static final int MAX_CACHE_SHARD_BITS = 6;
  private static final double CACHE_INDEX_RATIO = 0.5;
  private static final long CHECKPOINT_CACHE_BYTES = 8 << 20;
  private static final long MIN_WRITE_BUFFER_BYTES = 1 << 20;
  private static final long MAX_WRITE_BUFFER_BYTES = 64 << 20;

  /** For flushes, and as many again for compactions. */
  private static final int MAX_BACKGROUND_THREADS = 4;

  private final Cache cache;

  /** Separate, so that no checkpoint evicts the blocks of point reads. */
  private final Cache checkpointCache;

  private final long writeBufferBytes;
  private final int maxOpenFiles;
  private final OpenCheckpoints openCheckpoints;
  private final DiskDelay diskDelay;

  /** Closes and deletes databases off the event loop. It has a thread only while it is busy. */
  private final ExecutorService disposalExecutor =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("engine-disposal").daemon().factory());

  /**
   * Creates the resources for {@code engineCount} engines.
   *
   * @param cacheBytes the block cache's size. One write buffer of each engine takes at most half as
   *     much in all, but at least 1 MiB each; an engine has up to three while it flushes
   */
  public EngineResources(long cacheBytes, int engineCount) {
    this(cacheBytes, engineCount, DiskDelay.NONE);
  }

  public EngineResources(long cacheBytes, int engineCount, DiskDelay diskDelay) {
    this(cacheBytes, engineCount, diskDelay, getDescriptorLimit());
  }

  EngineResources(long cacheBytes, int engineCount, long descriptorLimit) {
    this(cacheBytes, engineCount, DiskDelay.NONE, descriptorLimit);
  }

  private EngineResources(
      long cacheBytes, int engineCount, DiskDelay diskDelay, long descriptorLimit) {
    this.diskDelay = diskDelay;
    if (cacheBytes <= 0 || engineCount <= 0) {
      throw new IllegalArgumentException(
          "cacheBytes and engineCount must be positive, but are %d and %d"
              .formatted(cacheBytes, engineCount));
    }
    RocksDB.loadLibrary();
    int shardBits =
        Math.clamp(
            63 - Long.numberOfLeadingZeros(cacheBytes / MIN_CACHE_SHARD_BYTES),
            1,
            MAX_CACHE_SHARD_BITS);
    this.cache = new LRUCache(cacheBytes, shardBits, false, CACHE_INDEX_RATIO);
    this.checkpointCache = new LRUCache(CHECKPOINT_CACHE_BYTES * Math.min(engineCount, 4), 0);
    this.writeBufferBytes =
        Math.clamp(
            cacheBytes / Math.max(4, 2L * engineCount),
            MIN_WRITE_BUFFER_BYTES,
            MAX_WRITE_BUFFER_BYTES);
    // The other half is left for sockets, checkpoints and the log.
    this.maxOpenFiles = Math.clamp(descriptorLimit / 2 / engineCount, 1, 1 << 20);
    this.openCheckpoints = new OpenCheckpoints(descriptorLimit / 4);
    int threadCount = Math.min(engineCount, MAX_BACKGROUND_THREADS);
    Env.getDefault().incBackgroundThreadsIfNeeded(threadCount, Priority.HIGH);
    Env.getDefault().incBackgroundThreadsIfNeeded(threadCount, Priority.LOW);
  }

  private static long getDescriptorLimit() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        ? system.getMaxFileDescriptorCount()
        : Integer.MAX_VALUE;
  }

  Options createEngineOptions() {
    return RocksOptions.create(cache, writeBufferBytes, maxOpenFiles).setCreateIfMissing(true);
  }

  Options createCheckpointOptions() {
    return RocksOptions.create(
            checkpointCache, MIN_WRITE_BUFFER_BYTES, OpenCheckpoints.DESCRIPTORS_PER_CHECKPOINT)
        .setDisableAutoCompactions(true);
  }

  OpenCheckpoints getOpenCheckpoints() {
    return openCheckpoints;
  }

  DiskDelay getDiskDelay() {
    return diskDelay;
  }

  long getWriteBufferBytes() {
    return writeBufferBytes;
  }

  Executor getDisposalExecutor() {
    return disposalExecutor;
  }

  /** The engines must be closed. */
  @Override
  public void close() {
    disposalExecutor.close();
    cache.close();
    checkpointCache.close();
  }
}
