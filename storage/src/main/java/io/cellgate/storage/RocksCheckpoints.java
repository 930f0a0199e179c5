package io.cellgate.storage;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.auth.PrivateFiles;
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
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directories of the checkpoints of a {@link RocksEngine}. A checkpoint's description file is
 * written last, and marks it as complete.
 */
final class RocksCheckpoints implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RocksCheckpoints.class);
  private static final String DESCRIPTION_FILE = "DESCRIPTION";

  private final Path root;
  private final Executor disposalExecutor;
  private final OpenHandles handles;
  private final Supplier<Path> activePath;
  private final EngineResources resources;
  private final Set<RocksCheckpoint> checkpoints = ConcurrentHashMap.newKeySet();

  /**
   * {@code activePath} returns the directory of the engine's active generation. {@code
   * disposalExecutor} must run its tasks in order.
   */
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

  /** Opens an incomplete checkpoint in the directory that {@code createDatabase} creates. */
  Checkpoint create(Consumer<Path> createDatabase, Consumer<RocksDatabase> initialize) {
    Path path = root.resolve(UUID.randomUUID().toString());
    try {
      Files.createDirectories(root);
      createDatabase.accept(path);
      Options options = resources.createCheckpointOptions();
      RocksDatabase database =
          openDatabase(path, options, RocksDatabase.Mode.INCOMPLETE_CHECKPOINT);
      try {
        initialize.accept(database);
      } catch (RuntimeException e) {
        database.release();
        throw e;
      }
      return addCheckpoint(path, new byte[0], database);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot create " + root, e);
    } catch (RuntimeException e) {
      EngineDirectory.deleteTree(path);
      throw e;
    }
  }

  private RocksCheckpoint addCheckpoint(
      Path path, byte[] description, @Nullable RocksDatabase writableDatabase) {
    RocksCheckpoint checkpoint =
        new RocksCheckpoint(
            this, resources.getOpenCheckpoints(), path, description, writableDatabase);
    checkpoints.add(checkpoint);
    return checkpoint;
  }

  RocksDatabase openReadOnly(Path path) {
    return openDatabase(
        path, resources.createCheckpointOptions(), RocksDatabase.Mode.COMPLETE_CHECKPOINT);
  }

  private RocksDatabase openDatabase(Path path, Options options, RocksDatabase.Mode mode) {
    return new RocksDatabase(
        path, options, disposalExecutor, handles, resources.getDiskDelay(), mode);
  }

  /**
   * Finds the complete checkpoints, and deletes those that are incomplete or corrupted. Any other
   * error is thrown, and deletes nothing.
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
        addCheckpoint(path, readDescription(path), null).verifyFiles(countTables(path));
      } catch (EngineCorruptedException e) {
        LOGGER.warn(
            "Deleting the checkpoint {}, which is incomplete or corrupted: {}", path, e.toString());
        checkpoints.removeIf(checkpoint -> checkpoint.getPath().equals(path));
        EngineDirectory.deleteTree(path);
      }
    }
  }

  private static long countTables(Path path) throws IOException {
    return listFiles(path).stream().filter(file -> file.toString().endsWith(".sst")).count();
  }

  private static byte[] readDescription(Path path) throws IOException {
    try {
      return Files.readAllBytes(path.resolve(DESCRIPTION_FILE));
    } catch (NoSuchFileException e) {
      throw new EngineCorruptedException(e.getFile() + " is missing", e);
    }
  }

  /** Durably marks the checkpoint in {@code path} as complete. */
  void writeDescription(Path path, byte[] description) {
    try {
      EngineDirectory.writeAtomically(path.resolve(DESCRIPTION_FILE), description);
      PrivateFiles.syncPath(root);
      PrivateFiles.syncPath(requireNonNull(root.getParent()));
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot complete the checkpoint " + path, e);
    }
  }

  /** Returns the size of the files in {@code path} that the active generation does not share. */
  long measureRetainedBytes(Path path) {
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

  /** Returns the directories of the active generation and of all checkpoints. */
  List<Path> listDatabasePaths() {
    return Stream.concat(
            Stream.of(activePath.get()), checkpoints.stream().map(RocksCheckpoint::getPath))
        .toList();
  }

  RocksFiles getFiles(Path path) {
    return new RocksFiles(path, resources.getDiskDelay());
  }

  List<Checkpoint> getOpen() {
    return List.copyOf(checkpoints);
  }

  /** Closes {@code checkpoint} and deletes its files, both in the background. */
  void deleteCheckpoint(RocksCheckpoint checkpoint) {
    if (checkpoints.remove(checkpoint)) {
      checkpoint.releaseDatabase();
      disposalExecutor.execute(() -> RocksDatabase.deleteObsoleteFiles(checkpoint.getPath()));
    }
  }

  /** Closes all checkpoints and keeps their files. */
  @Override
  public void close() {
    for (RocksCheckpoint checkpoint : List.copyOf(checkpoints)) {
      if (checkpoints.remove(checkpoint)) {
        checkpoint.releaseDatabase();
      }
    }
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.toList();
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
