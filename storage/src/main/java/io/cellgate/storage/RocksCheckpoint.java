package io.cellgate.storage;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.file.FileInfo;
import io.cellgate.core.file.FileSource;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.KeyValueReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A RocksDB directory of hard links, or of received keys. It is open for writing until it is
 * complete. Afterwards a read opens it read-only, which needs no disk space, and {@link
 * OpenCheckpoints} closes it again. So the number of checkpoints has no limit in descriptors.
 */
final class RocksCheckpoint implements Checkpoint {
  private final RocksCheckpoints owner;
  private final OpenCheckpoints openCheckpoints;
  private final Path path;
  private final KeyValueReader memoryTier = new MemoryTier();

  /** Holds one reference. It is set under this object's lock, which the event loop never takes. */
  private final AtomicReference<@Nullable RocksDatabase> database;

  private volatile byte[] description;
  private volatile boolean isComplete;
  private volatile boolean isClosed;
  private volatile boolean hasUnlistedTables;
  private volatile byte @Nullable [] endMarker;

  /**
   * The MANIFEST at the completion or the start. RocksDB takes a damaged end of it for a torn write
   * and opens an earlier state, so each later open compares it.
   */
  private volatile @Nullable FileInfo expectedManifest;

  /** Takes ownership of {@code writableDatabase}, which is null for a complete checkpoint. */
  RocksCheckpoint(
      RocksCheckpoints owner,
      OpenCheckpoints openCheckpoints,
      Path path,
      byte[] description,
      @Nullable RocksDatabase writableDatabase) {
    this.owner = owner;
    this.openCheckpoints = openCheckpoints;
    this.path = path;
    this.description = description;
    this.database = new AtomicReference<>(writableDatabase);
    this.isComplete = writableDatabase == null;
  }

  Path getPath() {
    return path;
  }

  /** Opens the checkpoint, whose directory has {@code tableFileCount} tables, to find damage. */
  void verifyFiles(long tableFileCount) {
    expectedManifest = describeManifest();
    try {
      hasUnlistedTables = tableFileCount > readDatabase(RocksDatabase::countLiveTables);
      endMarker = get(Checkpoint.getEndMarkerKey());
    } finally {
      closeDatabase();
    }
  }

  private FileInfo describeManifest() {
    try {
      Path manifest = EngineDirectory.requireManifest(path);
      return RocksFiles.describeFile(manifest, String.valueOf(manifest.getFileName()));
    } catch (IOException e) {
      throw EngineErrors.translate("Cannot open the checkpoint " + path + ": " + e, e);
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return this.<byte @Nullable []>readDatabase(open -> open.get(key));
  }

  @Override
  public Cursor scan(KeyRange range, boolean descending) {
    return readDatabase(open -> open.scan(range, descending));
  }

  @Override
  public long estimateBytes(KeyRange range) {
    return readDatabase(open -> open.estimateBytes(range));
  }

  @Override
  public KeyValueReader getMemoryTier() {
    return memoryTier;
  }

  private <T extends @Nullable Object> T readDatabase(Function<RocksDatabase, T> read) {
    RocksDatabase retained = openAndRetain();
    try {
      if (isComplete) {
        openCheckpoints.recordRead(this);
      }
      return read.apply(retained);
    } finally {
      retained.release();
    }
  }

  private synchronized RocksDatabase openAndRetain() {
    RocksDatabase retained = retainIfOpen();
    if (retained == null) {
      if (!describeManifest().equals(expectedManifest)) {
        throw new EngineCorruptedException("The MANIFEST in " + path + " has changed", null);
      }
      retained = owner.openReadOnly(path);
      retained.retain();
      database.set(retained);
    }
    return retained;
  }

  private @Nullable RocksDatabase retainIfOpen() {
    if (isClosed) {
      throw new IllegalStateException("The checkpoint " + path + " is closed");
    }
    RocksDatabase open = database.get();
    return open != null && open.tryRetain() ? open : null;
  }

  @Override
  public void addWrites(List<Write> writes) {
    requireNonNull(database.get()).writeBlocking(writes, List.of());
  }

  @Override
  public void complete(byte[] newDescription) {
    requireNonNull(database.get()).flush();
    endMarker = get(Checkpoint.getEndMarkerKey());
    closeDatabase();
    expectedManifest = describeManifest();
    replaceDescription(newDescription);
    isComplete = true;
  }

  @Override
  public void replaceDescription(byte[] newDescription) {
    owner.writeDescription(path, newDescription);
    description = newDescription;
  }

  @Override
  public byte[] getDescription() {
    return description;
  }

  @Override
  public byte @Nullable [] getEndMarker() {
    return endMarker;
  }

  @Override
  public boolean hasUnlistedTables() {
    return hasUnlistedTables;
  }

  @Override
  public FileSource getFiles() {
    return owner.getFiles(path);
  }

  @Override
  public long getRetainedBytes() {
    return owner.measureRetainedBytes(path);
  }

  /** Closes the files until the next read. It blocks, unless a read still uses them. */
  void closeDatabase() {
    RocksDatabase open = database.getAndSet(null);
    if (open != null) {
      open.releaseBlocking();
    }
  }

  /** Ends all reads, and closes the files in the background. */
  void releaseDatabase() {
    isClosed = true;
    openCheckpoints.removeCheckpoint(this);
    RocksDatabase open = database.getAndSet(null);
    if (open != null) {
      open.release();
    }
  }

  @Override
  public void close() {
    owner.deleteCheckpoint(this);
  }

  /** Every read of a checkpoint whose files are closed is a miss. */
  private final class MemoryTier implements KeyValueReader {
    @Override
    public byte @Nullable [] get(byte[] key) {
      RocksDatabase retained = retainOrMiss(new CacheMissException.Get(key));
      try {
        return retained.getMemoryTier().get(key);
      } finally {
        retained.release();
      }
    }

    @Override
    public Cursor scan(KeyRange range, boolean descending) {
      RocksDatabase retained = retainOrMiss(new CacheMissException.Scan(range, descending, 0));
      try {
        return retained.getMemoryTier().scan(range, descending);
      } finally {
        retained.release();
      }
    }

    private RocksDatabase retainOrMiss(CacheMissException.Read read) {
      RocksDatabase retained = retainIfOpen();
      if (retained == null) {
        throw new CacheMissException(read);
      }
      return retained;
    }
  }
}
