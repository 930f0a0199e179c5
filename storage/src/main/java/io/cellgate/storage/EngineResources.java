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
 * The caches and threads that all engines of a node share. See journal/engine-per-replica.md and
 * journal/engine-sizes.md.
 */
public final class EngineResources implements AutoCloseable {
  private static final double CACHE_INDEX_RATIO = 0.5;
  private static final long CHECKPOINT_CACHE_BYTES = 8 << 20;

  private final EngineSizes sizes;
  private final Cache cache;

  /** Separate, so that no checkpoint evicts the blocks of point reads. */
  private final Cache checkpointCache;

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
   * @param cacheBytes the block cache's size, from which those of the write buffers and whole
   *     indexes follow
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
    this.sizes =
        new EngineSizes(
            cacheBytes, engineCount, Runtime.getRuntime().availableProcessors(), descriptorLimit);
    RocksDB.loadLibrary();
    this.cache = new LRUCache(cacheBytes, sizes.getCacheShardBits(), false, CACHE_INDEX_RATIO);
    this.checkpointCache = new LRUCache(CHECKPOINT_CACHE_BYTES * Math.min(engineCount, 4), 0);
    this.openCheckpoints = new OpenCheckpoints(sizes.getCheckpointDescriptors());
    Env.getDefault().incBackgroundThreadsIfNeeded(sizes.getFlushThreadCount(), Priority.HIGH);
    Env.getDefault().incBackgroundThreadsIfNeeded(sizes.getCompactionThreadCount(), Priority.LOW);
  }

  private static long getDescriptorLimit() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        ? system.getMaxFileDescriptorCount()
        : Integer.MAX_VALUE;
  }

  Options createEngineOptions() {
    return RocksOptions.create(
            cache,
            sizes.getWriteBufferBytes(),
            sizes.getDescriptorsPerEngine(),
            /* cachesWholeIndexes= */ false)
        .setCreateIfMissing(true);
  }

  Options createCheckpointOptions() {
    return RocksOptions.create(
            checkpointCache,
            EngineSizes.MIN_WRITE_BUFFER_BYTES,
            OpenCheckpoints.DESCRIPTORS_PER_CHECKPOINT,
            /* cachesWholeIndexes= */ true)
        // Otherwise the old MANIFEST is deleted after the open, while its files are listed.
        .setAvoidUnnecessaryBlockingIO(false)
        .setDisableAutoCompactions(true);
  }

  OpenCheckpoints getOpenCheckpoints() {
    return openCheckpoints;
  }

  DiskDelay getDiskDelay() {
    return diskDelay;
  }

  EngineSizes getSizes() {
    return sizes;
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
