package io.cellgate.storage;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.auth.PrivateFiles;
import io.cellgate.core.file.FileInfo;
import io.cellgate.core.file.FileSink;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.KeyValueReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Phaser;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;

/**
 * An {@link Engine} on RocksDB, without its write-ahead log. Every block read from disk has its
 * checksum verified. While the disk is full, reads work, {@link #tryWrite} returns false and {@link
 * #flush} throws {@link UncheckedIOException}; both work again seconds after space is freed.
 */
public final class RocksEngine implements Engine {
  private static final String CHECKPOINT_DIRECTORY = "checkpoints";

  private final EngineDirectory directory;
  private final EngineResources resources;
  private final OpenHandles handles = new OpenHandles();
  private final RocksCheckpoints checkpoints;
  private final StagingDirectory importSink;
  private final StagingDirectory checkpointSink;
  private final IngestionDirectory ingestionDirectory;

  /** Has a party for each unfinished disposal, and one for {@link #close}. */
  private final Phaser disposals = new Phaser(1);

  /** Replaced only on the event loop, under this object's lock. Null once closed. */
  private volatile @Nullable RocksDatabase active;

  private long lastGeneration;

  private RocksEngine(Path root, EngineResources resources) {
    this.directory = new EngineDirectory(root);
    this.resources = resources;
    this.ingestionDirectory = new IngestionDirectory(root.resolve("ingestion"));
    this.checkpoints =
        new RocksCheckpoints(
            root.resolve(CHECKPOINT_DIRECTORY),
            resources,
            this::executeDisposal,
            handles,
            () -> getActive().getPath());
    this.importSink =
        new StagingDirectory(root.resolve("received-state"), checkpoints::listDatabasePaths);
    this.checkpointSink =
        new StagingDirectory(root.resolve("received-checkpoint"), checkpoints::listDatabasePaths);
  }

  /**
   * Opens the engine in {@code root}, or creates an empty one. It blocks.
   *
   * @throws EngineCorruptedException if files are corrupted or missing; see {@link #destroy}
   */
  public static RocksEngine open(Path root, EngineResources resources) {
    RocksEngine engine = new RocksEngine(root, resources);
    try {
      PrivateFiles.createDirectories(root);
      engine.openActiveGeneration();
      engine.ingestionDirectory.deleteFiles();
      engine.checkpoints.openStored();
      return engine;
    } catch (IOException e) {
      engine.close();
      throw EngineErrors.translate("Cannot open the engine in " + root + ": " + e, e);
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
      EngineDirectory.requireManifest(directory.getGenerationPath(lastGeneration));
    }
    // Opening takes RocksDB's file lock, so a second process deletes nothing below.
    active = openGeneration(lastGeneration, resources.createEngineOptions());
    if (stored.isEmpty()) {
      directory.writeActiveGeneration(lastGeneration);
    }
    directory.deleteGenerationsExcept(lastGeneration);
  }

  private RocksDatabase openGeneration(long generation, Options options) {
    RocksDatabase database =
        new RocksDatabase(
            directory.getGenerationPath(generation),
            options,
            this::executeDisposal,
            handles,
            resources.getDiskDelay(),
            RocksDatabase.Mode.GENERATION);
    database.configureNewTables(resources.getSizes());
    return database;
  }

  private void executeDisposal(Runnable task) {
    disposals.register();
    resources
        .getDisposalExecutor()
        .execute(() -> {
          try {
            task.run();
          } finally {
            disposals.arriveAndDeregister();
          }
        });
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
    RocksDatabase database = retainActive();
    try {
      return database.get(key);
    } finally {
      database.release();
    }
  }

  @Override
  public Cursor scan(KeyRange range, boolean descending) {
    RocksDatabase database = retainActive();
    try {
      return database.scan(range, descending);
    } finally {
      database.release();
    }
  }

  @Override
  public KeyValueReader getMemoryTier() {
    return getActive().getMemoryTier();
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
  public void verifyFile(KeyRange range, byte[] file) {
    ingestionDirectory.verifyFile(range, file);
  }

  @Override
  public void ingestFile(byte[] file) {
    RocksDatabase database = retainActive();
    try {
      ingestionDirectory.useFile(file, database::ingestFile);
      database.configureNewTables(resources.getSizes());
    } finally {
      database.release();
    }
  }

  @Override
  public boolean hasWholeIndexMemory() {
    return getActive().writesWholeIndexes();
  }

  @Override
  public void flush() {
    RocksDatabase database = retainActive();
    try {
      database.flush();
      database.configureNewTables(resources.getSizes());
    } finally {
      database.release();
    }
  }

  @Override
  public Checkpoint createCheckpoint() {
    RocksDatabase database = retainActive();
    try {
      return checkpoints.create(database::linkFiles, _ -> {});
    } finally {
      database.release();
    }
  }

  @Override
  public FileSink getCheckpointSink() {
    return checkpointSink;
  }

  @Override
  public Checkpoint importCheckpoint(List<FileInfo> files, KeyRange omittedKeys) {
    return checkpoints.create(
        path -> checkpointSink.createDatabase(files, path),
        database -> database.writeBlocking(List.of(), List.of(omittedKeys)));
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
  public long estimateBytes(KeyRange range) {
    RocksDatabase database = retainActive();
    try {
      return database.estimateBytes(range);
    } finally {
      database.release();
    }
  }

  @Override
  public Snapshot createSnapshot() {
    return getActive().createSnapshot();
  }

  @Override
  public FileSink getImportSink() {
    return importSink;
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
    disposals.arriveAndAwaitAdvance();
  }

  /** Builds the next generation. Its lock orders an abort after a running {@link #loadFiles}. */
  private final class GenerationImport implements Import {
    private final long generation;
    private @Nullable RocksDatabase database;
    private volatile boolean aborted;

    /** Set before the pointer is replaced, since a replacement that fails may still be durable. */
    private boolean mayBeActive;

    GenerationImport(long generation) {
      this.generation = generation;
    }

    private void requireNotAborted() {
      if (aborted) {
        throw new IllegalStateException("The import of generation " + generation + " was aborted");
      }
    }

    @Override
    public synchronized KeyValueReader loadFiles(List<FileInfo> files, KeyRange omittedKeys) {
      requireNotAborted();
      importSink.createDatabase(files, directory.getGenerationPath(generation));
      database =
          openGeneration(generation, resources.createEngineOptions().setCreateIfMissing(false));
      database.writeBlocking(List.of(), List.of(omittedKeys));
      database.flush();
      return database;
    }

    @Override
    public synchronized void persist() {
      requireNotAborted();
      requireNonNull(database, "loadFiles must precede persist");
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
      executeDisposal(this::discardGeneration);
    }

    private synchronized void discardGeneration() {
      if (database != null && mayBeActive) {
        database.release();
      } else if (database != null) {
        database.releaseAndDelete();
      } else if (!mayBeActive) {
        RocksDatabase.deleteObsoleteFiles(directory.getGenerationPath(generation));
      }
      database = null;
    }
  }
}
