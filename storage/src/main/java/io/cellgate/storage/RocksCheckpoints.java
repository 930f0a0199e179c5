package io.cellgate.storage;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.auth.PrivateFiles;
import io.cellgate.core.shard.KeyRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.rocksdb.Options;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The checkpoints of a {@link RocksEngine}. Each is a RocksDB directory of hard links, or of
 * received keys, whose files are never rewritten. Its description file is written last, and marks
 * it as complete.
 */
final class RocksCheckpoints implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RocksCheckpoints.class);
  private static final String DESCRIPTION_FILE = "DESCRIPTION";

  /** The allowance for the tables that a checkpoint's own writes add. */
  private static final int ADDED_TABLE_COUNT = 4;

  private final Path root;
  private final Executor disposalExecutor;
  private final OpenHandles handles;
  private final Supplier<Path> activePath;
  private final EngineResources resources;
  private final Set<RocksCheckpoint> openCheckpoints = ConcurrentHashMap.newKeySet();

  /** {@code activePath} returns the directory of the engine's active generation. */
  RocksCheckpoints(
      Path root,
      EngineResources resources,
      Executor disposalExecutor,
      OpenHandles handles,
      Supplier<Path> activePath) {
    this.resources = resources;
    this.handles = handles;
    this.root = root;
    this.disposalExecutor = disposalExecutor;
    this.activePath = activePath;
  }

  Checkpoint create(RocksDatabase source) {
    return createDirectory(path -> {
      source.linkFiles(path);
      return openCheckpoint(
          path,
          new byte[0],
          countTables(path) + ADDED_TABLE_COUNT,
          /* mayExceedCapacity= */ true,
          resources::createCheckpointOptions);
    });
  }

  /** Compaction only moves its disjoint files out of level 0, where a scan would open them all. */
  Checkpoint createEmpty() {
    return createDirectory(path ->
        openCheckpoint(
            path,
            new byte[0],
            CheckpointDescriptors.MAX_PER_CHECKPOINT,
            /* mayExceedCapacity= */ true,
            () ->
                resources
                    .createCheckpointOptions()
                    .setCreateIfMissing(true)
                    .setDisableAutoCompactions(false)
                    .setWriteBufferSize(RocksOptions.BULK_WRITE_BUFFER_BYTES)));
  }

  boolean hasSpareDescriptors() {
    return resources.getCheckpointDescriptors().hasSpare();
  }

  boolean hasDescriptors() {
    return resources.getCheckpointDescriptors().hasCapacity();
  }

  private RocksCheckpoint openCheckpoint(
      Path path,
      byte[] description,
      long tableCount,
      boolean mayExceedCapacity,
      Supplier<Options> createOptions) {
    CheckpointDescriptors.Reservation reservation =
        resources.getCheckpointDescriptors().reserve(tableCount, mayExceedCapacity);
    try {
      RocksCheckpoint checkpoint = new RocksCheckpoint(path, description, createOptions.get());
      reservation.markOpen();
      checkpoint.state.setOnClosed(reservation::release);
      return checkpoint;
    } catch (RuntimeException e) {
      reservation.release();
      throw e;
    }
  }

  private static long countTables(Path path) {
    try {
      return listFiles(path).stream().filter(file -> file.toString().endsWith(".sst")).count();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot list the checkpoint " + path, e);
    }
  }

  private Checkpoint createDirectory(Function<Path, Checkpoint> createCheckpoint) {
    Path path = root.resolve(UUID.randomUUID().toString());
    try {
      Files.createDirectories(root);
      return createCheckpoint.apply(path);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot create " + root, e);
    } catch (RuntimeException e) {
      EngineDirectory.deleteTree(path);
      throw e;
    }
  }

  /**
   * Opens the complete checkpoints, and deletes those that are incomplete, corrupted or beyond the
   * node's file descriptors. Any other error is thrown, and deletes nothing.
   */
  void openStored() throws IOException {
    if (Files.notExists(root)) {
      return;
    }
    for (Path path : listFiles(root)) {
      if (Files.isRegularFile(path)) {
        continue;
      }
      try {
        byte[] description = readDescription(path);
        // Before the open, which deletes the tables that the MANIFEST does not list.
        long tableCount = countTables(path);
        // The descriptors that are free at a start belong to the engines that open later.
        RocksCheckpoint checkpoint =
            openCheckpoint(
                path,
                description,
                tableCount,
                /* mayExceedCapacity= */ false,
                resources::createCheckpointOptions);
        checkpoint.hasUnlistedTables = tableCount > checkpoint.state.countLiveTables();
      } catch (CheckpointDescriptors.ExhaustedException e) {
        LOGGER.warn("Deleting the checkpoint {}: {}", path, e.getMessage());
        EngineDirectory.deleteTree(path);
      } catch (EngineCorruptedException e) {
        LOGGER.warn(
            "Deleting the checkpoint {}, which is incomplete or corrupted: {}", path, e.toString());
        EngineDirectory.deleteTree(path);
      }
    }
  }

  private static byte[] readDescription(Path path) {
    try {
      EngineDirectory.requireManifest(path);
      return Files.readAllBytes(path.resolve(DESCRIPTION_FILE));
    } catch (NoSuchFileException e) {
      throw new EngineCorruptedException(e.getFile() + " is missing", e);
    } catch (IOException e) {
      throw EngineErrors.translate("Cannot open the checkpoint " + path + ": " + e, e);
    }
  }

  List<Checkpoint> getOpen() {
    return List.copyOf(openCheckpoints);
  }

  /** Closes all checkpoints and keeps their files. */
  @Override
  public void close() {
    for (RocksCheckpoint checkpoint : List.copyOf(openCheckpoints)) {
      if (openCheckpoints.remove(checkpoint)) {
        checkpoint.state.release();
      }
    }
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.toList();
    }
  }

  private final class RocksCheckpoint extends AbstractCheckpoint<RocksDatabase> {
    private final Path path;
    private volatile boolean hasUnlistedTables;

    RocksCheckpoint(Path path, byte[] description, Options options) {
      super(
          new RocksDatabase(
              path,
              options,
              disposalExecutor,
              handles,
              resources.getDiskDelay(),
              /* scansFillCache= */ false),
          description);
      this.path = path;
      openCheckpoints.add(this);
    }

    @Override
    public void addWrites(List<Write> writes) {
      state.writeBlocking(writes);
    }

    @Override
    public void complete(byte[] newDescription) {
      state.flush();
      try {
        EngineDirectory.writeAtomically(path.resolve(DESCRIPTION_FILE), newDescription);
        PrivateFiles.syncPath(root);
        PrivateFiles.syncPath(requireNonNull(root.getParent()));
      } catch (IOException e) {
        throw new UncheckedIOException("Cannot complete the checkpoint " + path, e);
      }
      super.complete(newDescription);
    }

    @Override
    public boolean hasUnlistedTables() {
      return hasUnlistedTables;
    }

    @Override
    public long estimateBytes(KeyRange range) {
      return state.estimateBytes(range);
    }

    @Override
    public long getRetainedBytes() {
      Path activeDirectory = activePath.get();
      long byteCount = 0;
      try {
        for (Path file : listFiles(path)) {
          Path activeFile = activeDirectory.resolve(requireNonNull(file.getFileName()));
          byteCount += isSameFile(file, activeFile) ? 0 : Files.size(file);
        }
      } catch (NoSuchFileException _) {
        // The checkpoint is being deleted.
      } catch (IOException e) {
        throw new UncheckedIOException("Cannot measure the checkpoint " + path, e);
      }
      return byteCount;
    }

    @Override
    public void close() {
      if (openCheckpoints.remove(this)) {
        state.releaseAndDelete();
      }
    }

    private static boolean isSameFile(Path file, Path other) throws IOException {
      try {
        return Files.isSameFile(file, other);
      } catch (NoSuchFileException _) {
        return false;
      }
    }
  }
}
