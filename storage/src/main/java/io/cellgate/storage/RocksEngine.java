package io.cellgate.storage;

import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Cache;
import org.rocksdb.LRUCache;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;

/**
 * An {@link Engine} on RocksDB, without its write-ahead log. Every block read from disk has its
 * checksum verified. While the disk is full, reads work, {@link #tryWrite} returns false and {@link
 * #flush} throws {@link UncheckedIOException}; both work again seconds after space is freed.
 */
public final class RocksEngine implements Engine {
  private static final String CHECKPOINT_DIRECTORY = "checkpoints";
  private static final int CACHE_SHARD_BITS = 1;
  private static final double CACHE_INDEX_RATIO = 0.5;

  private final EngineDirectory directory;
  private final long cacheBytes;
  private final Cache cache;
  private final OpenHandles handles = new OpenHandles();
  private final RocksCheckpoints checkpoints;

  /** Closes and deletes generations off the event loop. It has a thread only while it is busy. */
  private final ExecutorService disposalExecutor =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("engine-disposal").daemon().factory(),
          (task, _) -> task.run());

  /** Replaced only on the event loop, under this object's lock. Null once closed. */
  private volatile @Nullable RocksDatabase active;

  private long lastGeneration;

  private RocksEngine(Path root, long cacheBytes) {
    this.directory = new EngineDirectory(root);
    this.cacheBytes = cacheBytes;
    this.cache = new LRUCache(cacheBytes, CACHE_SHARD_BITS, false, CACHE_INDEX_RATIO);
    this.checkpoints =
        new RocksCheckpoints(
            root.resolve(CHECKPOINT_DIRECTORY),
            disposalExecutor,
            handles,
            () -> getActive().getPath());
  }

  /**
   * Opens the engine in {@code root}, or creates an empty one. It blocks.
   *
   * @param cacheBytes the block cache's size; write buffers use up to 75% of that in addition
   * @throws EngineCorruptedException if files are corrupted or missing; see {@link #destroy}
   */
  public static RocksEngine open(Path root, long cacheBytes) {
    if (cacheBytes <= 0) {
      throw new IllegalArgumentException("cacheBytes must be positive, but is " + cacheBytes);
    }
    RocksDB.loadLibrary();
    RocksEngine engine = new RocksEngine(root, cacheBytes);
    try {
      Files.createDirectories(root);
      engine.openActiveGeneration();
      engine.checkpoints.openStored();
      return engine;
    } catch (IOException e) {
      engine.close();
      throw new UncheckedIOException("Cannot open the engine in " + root, e);
    } catch (RuntimeException e) {
      engine.close();
      throw e;
    }
  }

  /** Deletes the closed engine in {@code root}, so that {@link #open} creates an empty one. */
  public static void destroy(Path root) {
    EngineDirectory.deleteTree(root);
  }

  /** Deletes the checkpoints of the closed engine in {@code root}, which needs no free space. */
  public static void deleteCheckpoints(Path root) {
    EngineDirectory.deleteTree(root.resolve(CHECKPOINT_DIRECTORY));
  }

  private void openActiveGeneration() throws IOException {
    OptionalLong stored = directory.readActiveGeneration();
    lastGeneration = stored.orElse(0);
    if (stored.isPresent()) {
      directory.requireManifest(lastGeneration);
    }
    // Opening takes RocksDB's file lock, so a second process deletes nothing below.
    active = openGeneration(lastGeneration);
    if (stored.isEmpty()) {
      directory.writeActiveGeneration(lastGeneration);
    }
    directory.deleteGenerationsExcept(lastGeneration);
  }

  private RocksDatabase openGeneration(long generation) {
    return new RocksDatabase(
        directory.getGenerationPath(generation),
        RocksOptions.create(cache, cacheBytes).setCreateIfMissing(true),
        disposalExecutor,
        handles);
  }

  private RocksDatabase getActive() {
    RocksDatabase database = active;
    if (database == null) {
      throw new IllegalStateException("The engine is closed");
    }
    return database;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return getActive().get(key);
  }

  @Override
  public Cursor scan(KeyRange range, boolean descending) {
    return getActive().scan(new ReadOptions(), range, descending);
  }

  @Override
  public boolean tryWrite(List<Write> writes, List<KeyRange> deletedRanges) {
    RocksDatabase database = retainActive();
    try {
      return database.tryWrite(writes, deletedRanges);
    } finally {
      database.release();
    }
  }

  @Override
  public void flush() {
    RocksDatabase database = retainActive();
    try {
      database.flush();
    } finally {
      database.release();
    }
  }

  @Override
  public Checkpoint createCheckpoint() {
    RocksDatabase database = retainActive();
    try {
      return checkpoints.create(database);
    } finally {
      database.release();
    }
  }

  @Override
  public Checkpoint createEmptyCheckpoint() {
    return checkpoints.createEmpty();
  }

  private synchronized RocksDatabase retainActive() {
    RocksDatabase database = getActive();
    database.retain();
    return database;
  }

  @Override
  public List<Checkpoint> getStoredCheckpoints() {
    return checkpoints.getOpen();
  }

  @Override
  public long getFreeDiskBytes() {
    return directory.getFreeBytes();
  }

  @Override
  public Snapshot createSnapshot() {
    return getActive().createSnapshot();
  }

  @Override
  public Import startImport() {
    Import started = new GenerationImport(++lastGeneration);
    handles.addHandle(started, started::abort);
    return started;
  }

  @Override
  public void close() {
    handles.closeAll();
    synchronized (this) {
      if (active != null) {
        active.release();
        active = null;
      }
    }
    checkpoints.close();
    disposalExecutor.close();
    cache.close();
  }

  /** Builds the next generation. Its lock orders an abort after an {@link #add} that is running. */
  private final class GenerationImport implements Import {
    private final long generation;
    private @Nullable RocksDatabase database;
    private volatile boolean aborted;

    /** Set before the pointer is replaced, since a replacement that fails may still be durable. */
    private boolean mayBeActive;

    GenerationImport(long generation) {
      this.generation = generation;
    }

    /** Opens the database at first use, because opening syncs files. */
    private RocksDatabase getDatabase() {
      if (database == null) {
        database = openGeneration(generation);
      }
      return database;
    }

    @Override
    public synchronized void add(List<Write> writes) {
      if (!aborted) {
        getDatabase().writeBlocking(writes);
      }
    }

    @Override
    public synchronized void persist() {
      if (aborted) {
        throw new IllegalStateException("The import of generation " + generation + " was aborted");
      }
      getDatabase().flush();
      mayBeActive = true;
      try {
        directory.writeActiveGeneration(generation);
      } catch (IOException e) {
        throw new UncheckedIOException("Cannot activate generation " + generation, e);
      }
    }

    @Override
    public synchronized void activate() {
      if (!mayBeActive || aborted) {
        throw new IllegalStateException("Generation " + generation + " is not persisted");
      }
      synchronized (RocksEngine.this) {
        getActive().releaseAndDelete();
        active = database;
      }
      database = null;
      handles.removeHandle(this);
    }

    @Override
    public void abort() {
      aborted = true;
      handles.removeHandle(this);
      disposalExecutor.execute(this::discardGeneration);
    }

    private synchronized void discardGeneration() {
      if (database != null && mayBeActive) {
        database.release();
      } else if (database != null) {
        database.releaseAndDelete();
      }
      database = null;
    }
  }
}
