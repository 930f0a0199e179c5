package io.cellgate.storage;

import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.KeyValueReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.FlushOptions;
import org.rocksdb.Holder;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Options;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One generation of a {@link RocksEngine}. It is reference-counted, because snapshots, cursors and
 * a flush can outlive its replacement, and a call on a closed handle would crash the JVM.
 */
final class RocksDatabase implements TieredReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(RocksDatabase.class);

  /** RocksDB's default, which it derives only at an open. A lower limit ends tables early. */
  private static final int TABLES_PER_COMPACTION = 25;

  /** Only the scans of a generation fill the cache, and a complete checkpoint is read-only. */
  enum Mode {
    GENERATION,
    INCOMPLETE_CHECKPOINT,
    COMPLETE_CHECKPOINT
  }

  private final Path path;
  private final Options options;
  private final RocksDB database;
  private final Executor disposalExecutor;
  private final OpenHandles handles;
  private final WriteOptions blockingWrite = new WriteOptions().setDisableWAL(true);
  private final WriteOptions nonBlockingWrite =
      new WriteOptions().setDisableWAL(true).setNoSlowdown(true);
  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private final DiskDelay diskDelay;
  private final RocksReader reader;
  private volatile boolean obsolete;
  private long tableBytes = EngineSizes.MIN_TABLE_BYTES;
  private volatile boolean writesWholeIndexes;

  /** Opens the database with one reference, and takes ownership of {@code options}. */
  RocksDatabase(
      Path path,
      Options options,
      Executor disposalExecutor,
      OpenHandles handles,
      DiskDelay diskDelay,
      Mode mode) {
    boolean isReadOnly = mode == Mode.COMPLETE_CHECKPOINT;
    this.diskDelay = diskDelay;
    this.handles = handles;
    this.path = path;
    this.options = options;
    this.disposalExecutor = disposalExecutor;
    try {
      this.database =
          isReadOnly
              ? RocksDB.openReadOnly(options, path.toString())
              : RocksDB.open(options, path.toString());
    } catch (RocksDBException e) {
      blockingWrite.close();
      nonBlockingWrite.close();
      options.close();
      throw translate(e);
    }
    this.reader = new RocksReader(this, null, /* scansFillCache= */ mode == Mode.GENERATION);
    try {
      requireTableFiles(isReadOnly);
    } catch (RuntimeException e) {
      closeDatabase();
      throw e;
    }
  }

  /** RocksDB itself checks only the few tables that it opens in advance. */
  private void requireTableFiles(boolean isReadOnly) {
    try {
      if (!isReadOnly) {
        database.disableFileDeletions();
      }
      for (LiveFileMetaData file : database.getLiveFilesMetaData()) {
        EngineDirectory.requireFile(Path.of(file.path(), file.fileName()));
      }
      if (!isReadOnly) {
        database.enableFileDeletions();
      }
    } catch (NoSuchFileException e) {
      throw new EngineCorruptedException(e.getFile() + " is missing", e);
    } catch (IOException e) {
      throw EngineErrors.translate("Cannot check the table files in " + path, e);
    } catch (RocksDBException e) {
      throw translate(e);
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return reader.get(key);
  }

  @Override
  public Cursor scan(KeyRange range, boolean descending) {
    return reader.scan(range, descending);
  }

  @Override
  public KeyValueReader getMemoryTier() {
    return reader.getMemoryTier();
  }

  DiskDelay getDiskDelay() {
    return diskDelay;
  }

  byte @Nullable [] get(ReadOptions readOptions, byte[] key) {
    try {
      return database.get(readOptions, key);
    } catch (RocksDBException e) {
      throw isIncomplete(e)
          ? new CacheMissException(new CacheMissException.Get(key))
          : translate(e);
    }
  }

  /**
   * Reports a miss without the native exception of {@link #get}, which costs as much as the search.
   * Returns null if only {@code get} can tell: RocksDB reports an error here as an absent key, and
   * some misses as an empty value.
   */
  byte @Nullable [] probeMemory(ReadOptions readOptions, byte[] key) {
    Holder<byte[]> holder = new Holder<>();
    if (!database.keyMayExist(readOptions, key, holder)) {
      return null;
    }
    byte[] value = holder.getValue();
    if (value == null) {
      throw new CacheMissException(new CacheMissException.Get(key));
    }
    return value.length == 0 ? null : value;
  }

  static boolean isIncomplete(RocksDBException error) {
    return error.getStatus() != null && error.getStatus().getCode() == Status.Code.Incomplete;
  }

  /** Returns a cursor that owns {@code readOptions} and holds a reference. */
  Cursor scan(ReadOptions readOptions, KeyRange range, boolean descending, DiskDelay delay) {
    retain();
    Cursor cursor = new RocksCursor(this, readOptions, range, descending, delay);
    handles.addHandle(cursor, cursor::close);
    return cursor;
  }

  int countLiveTables() {
    return database.getLiveFilesMetaData().size();
  }

  /** Returns the memory that the open tables hold outside the block cache. */
  long getTableReaderBytes() throws RocksDBException {
    return database.getLongProperty("rocksdb.estimate-table-readers-mem");
  }

  /**
   * Sets the size of new tables, so that all can stay open, and the form of their indexes, so that
   * the whole ones fit their budget. It blocks.
   */
  synchronized void configureNewTables(EngineSizes sizes) {
    try {
      boolean hasIndexMemory = getTableReaderBytes() < sizes.getWholeIndexBytes();
      if (hasIndexMemory != writesWholeIndexes) {
        database.setOptions(RocksOptions.createIndexChange(hasIndexMemory));
        writesWholeIndexes = hasIndexMemory;
      }
      long newTableBytes =
          sizes.computeTableBytes(database.getLongProperty("rocksdb.live-sst-files-size"));
      if (newTableBytes != tableBytes) {
        database.setOptions(
            MutableColumnFamilyOptions.builder()
                .setTargetFileSizeBase(newTableBytes)
                .setMaxCompactionBytes(TABLES_PER_COMPACTION * newTableBytes)
                .build());
        tableBytes = newTableBytes;
      }
    } catch (RocksDBException e) {
      LOGGER.warn("Cannot change the options of the tables in {}: {}", path, e.getMessage());
    }
  }

  boolean writesWholeIndexes() {
    return writesWholeIndexes;
  }

  long estimateBytes(KeyRange range) {
    try (Slice start = new Slice(range.start());
        Slice end = new Slice(range.end())) {
      return database
          .getApproximateSizes(List.of(new Range(start, end)), SizeApproximationFlag.INCLUDE_FILES)[
          0];
    }
  }

  /** Flushes, and makes {@code directory} a database of hard links to this one's files. */
  void linkFiles(Path directory) {
    rewriteDeletedTables();
    try (org.rocksdb.Checkpoint checkpoint = org.rocksdb.Checkpoint.create(database)) {
      checkpoint.createCheckpoint(directory.toString());
    } catch (RocksDBException e) {
      throw translate(e);
    }
  }

  /**
   * A table that was deleted by mistake stays readable while it is open, but cannot be linked. It
   * may be the last copy of its rows, so a compaction writes them to a new file.
   */
  private void rewriteDeletedTables() {
    try (CompactRangeOptions compaction =
        new CompactRangeOptions()
            .setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized)) {
      for (LiveFileMetaData table : database.getLiveFilesMetaData()) {
        Path file = Path.of(table.path(), table.fileName());
        // A compaction may have replaced the table since it was listed.
        if (Files.notExists(file) && Files.exists(path.resolve("CURRENT")) && isLive(table)) {
          LOGGER.warn("The table {} was deleted; rewriting it from its open descriptor", file);
          database.compactRange(
              database.getDefaultColumnFamily(),
              table.smallestKey(),
              table.largestKey(),
              compaction);
        }
      }
    } catch (RocksDBException e) {
      throw translate(e);
    }
  }

  private boolean isLive(LiveFileMetaData table) {
    return database.getLiveFilesMetaData().stream()
        .anyMatch(live -> live.fileName().equals(table.fileName()));
  }

  Path getPath() {
    return path;
  }

  RocksIterator createIterator(ReadOptions readOptions) {
    return database.newIterator(readOptions);
  }

  /** Returns false if RocksDB would stall, or is read-only until the disk has space again. */
  boolean tryWrite(List<Write> writes, List<KeyRange> deletedRanges) {
    try {
      writeBatch(nonBlockingWrite, writes, deletedRanges);
      return true;
    } catch (RocksDBException e) {
      Status status = e.getStatus();
      if (status != null
          && (status.getCode() == Status.Code.Incomplete
              || status.getSubCode() == Status.SubCode.NoSpace)) {
        return false;
      }
      throw translate(e);
    }
  }

  void writeBlocking(List<Write> writes, List<KeyRange> deletedRanges) {
    try {
      writeBatch(blockingWrite, writes, deletedRanges);
    } catch (RocksDBException e) {
      throw translate(e);
    }
  }

  private void writeBatch(
      WriteOptions writeOptions, List<Write> writes, List<KeyRange> deletedRanges)
      throws RocksDBException {
    try (WriteBatch batch = new WriteBatch()) {
      for (Write write : writes) {
        if (write.value() == null) {
          batch.delete(write.key());
        } else {
          batch.put(write.key(), write.value());
        }
      }
      for (KeyRange range : deletedRanges) {
        if (!range.isEmpty()) {
          batch.deleteRange(range.start(), range.end());
        }
      }
      database.write(writeOptions, batch);
    }
  }

  /** Links and syncs {@code file}. */
  void ingestFile(Path file) {
    diskDelay.delayOperation();
    // For a snapshot's sake the file would get a sequence number, which a compaction later removes.
    try (IngestExternalFileOptions ingestion =
        new IngestExternalFileOptions().setMoveFiles(true).setSnapshotConsistency(false)) {
      database.ingestExternalFile(List.of(file.toString()), ingestion);
    } catch (RocksDBException e) {
      throw translate(e);
    }
  }

  /** Does not wait for compaction. If that is behind, {@link #tryWrite} refuses later batches. */
  void flush() {
    diskDelay.delayOperation();
    try (FlushOptions flushOptions =
        new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
      database.flush(flushOptions);
    } catch (RocksDBException e) {
      throw translate(e);
    }
  }

  Engine.Snapshot createSnapshot() {
    retain();
    org.rocksdb.Snapshot snapshot = database.getSnapshot();
    RocksReader snapshotReader = new RocksReader(this, snapshot, /* scansFillCache= */ false);
    Engine.Snapshot handle =
        new Engine.Snapshot() {
          private boolean closed;

          @Override
          public byte @Nullable [] get(byte[] key) {
            return snapshotReader.get(key);
          }

          @Override
          public Cursor scan(KeyRange range, boolean descending) {
            return snapshotReader.scan(range, descending);
          }

          @Override
          public KeyValueReader getMemoryTier() {
            return snapshotReader.getMemoryTier();
          }

          @Override
          public synchronized void close() {
            if (!closed) {
              closed = true;
              snapshotReader.close();
              database.releaseSnapshot(snapshot);
              releaseHandle(this);
            }
          }
        };
    handles.addHandle(handle, handle::close);
    return handle;
  }

  /** Releases the reference of a cursor or snapshot. */
  void releaseHandle(Object handle) {
    handles.removeHandle(handle);
    release();
  }

  void retain() {
    if (!tryRetain()) {
      throw new IllegalStateException(path + " is closed");
    }
  }

  /** Returns false if the last reference has been released. */
  boolean tryRetain() {
    return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void release() {
    if (referenceCount.decrementAndGet() == 0) {
      disposalExecutor.execute(this::closeDatabase);
    }
  }

  /** Releases a reference, and after the last one closes the database on this thread. */
  void releaseBlocking() {
    if (referenceCount.decrementAndGet() == 0) {
      closeDatabase();
    }
  }

  /** Releases a reference, and deletes the files after the last one. */
  void releaseAndDelete() {
    obsolete = true;
    release();
  }

  private void closeDatabase() {
    reader.close();
    database.close();
    blockingWrite.close();
    nonBlockingWrite.close();
    options.close();
    if (obsolete) {
      deleteObsoleteFiles(path);
    }
  }

  static void deleteObsoleteFiles(Path directory) {
    try {
      EngineDirectory.deleteTree(directory);
    } catch (UncheckedIOException e) {
      LOGGER.warn("The obsolete files in {} remain until the engine is opened again", directory, e);
    }
  }

  RuntimeException translate(RocksDBException cause) {
    return EngineErrors.translate(path, cause);
  }
}
