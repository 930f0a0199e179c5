package io.cellgate.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.server.CommandException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of one node or router.
 *
 * <pre>
 * ROOT/ID/lock           locked while the process runs; holds its pid
 * ROOT/ID/listening      holds the same pid once all ports are open
 * ROOT/ID/identity.json  the cluster, placement and process that own the directory
 * ROOT/ID/placement.json see {@link PlacementFile}
 * ROOT/ID.create         present from explicit cluster creation until the node's first start
 * ROOT/logs/ID.log       output of a process that the launcher started
 * </pre>
 *
 * The creation marker is outside the directory so that no backup of it brings the marker back.
 */
public final class DataDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);
  private static final int FORMAT_VERSION = 1;
  private static final int LOCK_ATTEMPT_COUNT = 20;
  private static final Path SHARED_MEMORY = Path.of("/dev/shm");

  /** A closed or collected channel would release the lock. */
  private static final List<FileChannel> LOCKED_CHANNELS = new ArrayList<>();

  private record Identity(
      int version, String clusterId, long placementChecksum, String id, int generation) {}

  private final ClusterConfig config;
  private final ProcessConfig process;
  private final Path path;

  public DataDirectory(ClusterConfig config, String id) {
    this.config = config;
    this.process = config.getProcess(id);
    this.path = config.getDataRoot().resolve(id);
  }

  public Path getPath() {
    return path;
  }

  public Path getLogFile() {
    return path.resolveSibling("logs").resolve(process.id() + ".log");
  }

  public Path getCreationMarker() {
    return path.resolveSibling(process.id() + ".create");
  }

  /** Locks the directory until this process exits, and verifies or records its owner. */
  public void acquire() throws IOException {
    DurableFiles.createDirectories(path);
    FileChannel channel =
        FileChannel.open(getLockFile(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    LOCKED_CHANNELS.add(channel);
    // An operator may have created the directory, and earlier releases left its files readable.
    if (Files.getOwner(path).equals(Files.getOwner(getLockFile()))) {
      Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
    }
    // findPid holds the lock for an instant.
    for (int attempt = 1; channel.tryLock() == null; attempt++) {
      if (attempt == LOCK_ATTEMPT_COUNT) {
        throw new CommandException(path + " is in use by another process");
      }
      LockSupport.parkNanos(MILLISECONDS.toNanos(25));
    }
    channel.write(UTF_8.encode("%-19d\n".formatted(ProcessHandle.current().pid())));
    Identity expected =
        new Identity(
            FORMAT_VERSION,
            config.getSettings().formatClusterId(),
            config.computePlacementChecksum(),
            process.id(),
            process.generation());
    Path identityFile = path.resolve("identity.json");
    Identity stored = Json.readFileUnlessCorrupted(identityFile, Identity.class);
    if (stored == null) {
      // The log names its own cluster and shard. It may be another replica's, like an old disk.
      deleteRollbackRecord();
      DurableFiles.writeFile(identityFile, Json.formatIndented(expected));
    } else if (!stored.equals(expected)) {
      throw new CommandException(
          path
              + " belongs to another cluster, placement or process: it has "
              + stored
              + ", but "
              + config.getFile()
              + " expects "
              + expected);
    }
  }

  /**
   * Returns the pid of the process that holds the directory, or null. Unlike a pid file, the lock
   * cannot outlive its process. The owner must not call this: it would release its own lock.
   */
  public @Nullable Long findPid() {
    // Two threads of one JVM cannot lock the same file, even shared.
    synchronized (LOCKED_CHANNELS) {
      try (FileChannel channel = FileChannel.open(getLockFile(), StandardOpenOption.READ)) {
        if (channel.tryLock(0, Long.MAX_VALUE, true) != null) {
          return null;
        }
        String text = Files.readString(getLockFile()).strip();
        return text.isEmpty() ? null : Long.valueOf(text);
      } catch (NoSuchFileException _) {
        return null;
      } catch (IOException e) {
        throw new CommandException("cannot read " + getLockFile() + ": " + e, e);
      }
    }
  }

  public void markListening() throws IOException {
    Files.writeString(path.resolve("listening"), Long.toString(ProcessHandle.current().pid()));
  }

  /**
   * Must precede a start: until it has written its pid, a new process passes for the previous one.
   */
  public void clearListening() {
    DurableFiles.deleteTree(path.resolve("listening"));
  }

  public boolean isListening() {
    try {
      return Files.readString(path.resolve("listening")).equals(String.valueOf(findPid()));
    } catch (IOException _) {
      return false;
    }
  }

  /**
   * Returns a directory that outlives this process but not the boot, for the rollback-detection
   * record.
   */
  public Path createRollbackRecordDirectory() throws IOException {
    if (!Files.isWritable(SHARED_MEMORY)
        || !Files.getFileStore(SHARED_MEMORY).type().equals("tmpfs")) {
      // On disk a rollback-detection record could be restored from a backup, so none may survive a
      // restart.
      Path directory = path.resolve("mirror");
      DurableFiles.deleteTree(directory);
      return directory;
    }
    Path directory = getSharedRollbackRecordDirectory();
    DurableFiles.createDirectories(directory);
    if (!Files.getOwner(directory, LinkOption.NOFOLLOW_LINKS)
        .equals(Files.getOwner(getLockFile()))) {
      throw new CommandException(directory + " belongs to another user");
    }
    return directory;
  }

  /**
   * Creates {@code directory}, from {@link #createRollbackRecordDirectory}, again if it was
   * removed.
   */
  public void repairRollbackRecordDirectory(Path directory) {
    try {
      DurableFiles.createDirectories(directory);
    } catch (CommandException e) {
      LOGGER.debug("Cannot create {}; a restart will be unverified", directory, e);
    }
  }

  /** Deletes the rollback-detection record of a stopped node. Its next start is unverified. */
  public void deleteRollbackRecord() {
    DurableFiles.deleteTree(getSharedRollbackRecordDirectory());
  }

  /** The path's hash separates copies of one cluster directory on the same machine. */
  private Path getSharedRollbackRecordDirectory() {
    return SHARED_MEMORY.resolve(
        "cellgate-%s-%s-%08x"
            .formatted(
                config.getSettings().formatClusterId(), process.id(), path.toString().hashCode()));
  }

  private Path getLockFile() {
    return path.resolve("lock");
  }
}
