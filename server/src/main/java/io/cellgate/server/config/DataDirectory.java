package io.cellgate.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.server.CommandException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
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
 * ROOT/ID/listening      holds the same pid once all ports are open and all replicas have started
 * ROOT/ID/identity.json  the cluster, placement and process that own the directory
 * ROOT/ID/placement.json see {@link PlacementFile}
 * ROOT/ID/addresses.json the addresses that this process has bound ids to
 * ROOT/ID/generation.json the cluster generation, after a forced recovery
 * ROOT/ID/instances.json the latest instances of this node and its peers
 * ROOT/ID.instance       the boot and directory that this node's instance belongs to
 * ROOT/ID.create         present from explicit cluster creation until the node's first start
 * ROOT/logs/ID.log       output of a process that the launcher started
 * </pre>
 *
 * The markers are outside the directory so that no backup of it brings them back.
 */
public final class DataDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);
  private static final int LOCK_ATTEMPT_COUNT = 20;
  private static final Path SHARED_MEMORY = Path.of("/dev/shm");

  /** A closed or collected channel would release the lock. */
  private static final List<FileChannel> LOCKED_CHANNELS = new ArrayList<>();

  private record Identity(String clusterId, long placementChecksum, String id, int generation) {}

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

  public Path getAddressFile() {
    return path.resolve("addresses.json");
  }

  public Path getInstanceMarker() {
    return path.resolveSibling(process.id() + ".instance");
  }

  public Path getCreationMarker() {
    return path.resolveSibling(process.id() + ".create");
  }

  /** Locks the directory until this process exits, and verifies or records its owner. */
  public void acquire() throws IOException {
    requireSameUser();
    DurableFiles.createDirectories(path);
    FileChannel channel =
        FileChannel.open(getLockFile(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    LOCKED_CHANNELS.add(channel);
    // An operator may have created the directory, and earlier releases left its files readable.
    if (Files.getOwner(path).equals(Files.getOwner(getLockFile()))) {
      Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
    }
    // The findPid of earlier releases holds all of the lock for an instant.
    for (int attempt = 1; channel.tryLock(1, Long.MAX_VALUE - 1, false) == null; attempt++) {
      if (attempt == LOCK_ATTEMPT_COUNT) {
        throw new CommandException(path + " is in use by another process");
      }
      LockSupport.parkNanos(MILLISECONDS.toNanos(25));
    }
    channel.write(UTF_8.encode("%-19d\n".formatted(ProcessHandle.current().pid())));
    // Until byte 0 is locked, the file may have the pid of an earlier process.
    var _ = channel.lock(0, 1, false);
    Identity expected = createIdentity();
    Identity stored = getIdentityFile().read();
    if (stored == null) {
      // The log names its own cluster and shard. It may be another replica's, like an old disk.
      deleteRollbackRecord();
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
    getIdentityFile().writeIfChanged(expected);
  }

  /**
   * Makes releases before {@code clusterVersion} refuse this directory, also without its version
   * file.
   */
  public void markFinalized(int clusterVersion) {
    getIdentityFile().writeFinalized(createIdentity(), clusterVersion);
  }

  private Identity createIdentity() {
    return new Identity(
        config.getSettings().formatClusterId(),
        config.computePlacementChecksum(),
        process.id(),
        process.generation());
  }

  /** Refuses root if another user runs this process: that user could not open root's new files. */
  public void requireSameUser() {
    requireSameUser("start " + process.id());
  }

  private void requireSameUser(String action) {
    if (!System.getProperty("user.name").equals("root")) {
      return;
    }
    // The markers name the user of a directory that is new or was emptied.
    for (Path file : List.of(getLockFile(), getInstanceMarker(), getCreationMarker())) {
      try {
        String owner = Files.getOwner(file).getName();
        if (!owner.equals("root")) {
          throw new CommandException(
              "%s belongs to user %s; %s as that user".formatted(file, owner, action));
        }
        return;
      } catch (NoSuchFileException _) {
        // The next file decides.
      } catch (IOException e) {
        throw new CommandException("cannot read the owner of " + file + ": " + e, e);
      }
    }
  }

  /**
   * Refuses root before it changes the topology, secrets or faults that processes of another user
   * read. An operator's copy whose secrets belong to root is not read by those.
   */
  public static void requireConfigUser(ClusterConfig config) {
    Path secretFile = config.getSecrets().getClusterSecretFile();
    try {
      if (Files.exists(secretFile) && !Files.getOwner(secretFile).getName().equals("root")) {
        config
            .getProcessIds()
            .forEach(id -> new DataDirectory(config, id).requireSameUser("run this command"));
      }
    } catch (IOException e) {
      throw new CommandException("cannot read the owner of " + secretFile + ": " + e, e);
    }
  }

  /** Throws a {@link CommandException} if the directory is that of another cluster's process. */
  public void requireSameCluster() {
    Identity stored = getIdentityFile().readAnyVersion();
    String clusterId = config.getSettings().formatClusterId();
    if (stored != null && !stored.clusterId().equals(clusterId)) {
      throw new CommandException(
          "%s belongs to cluster %s, but %s describes cluster %s"
              .formatted(path, stored.clusterId(), config.getFile(), clusterId));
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
        if (channel.tryLock(0, 1, true) != null) {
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

  /**
   * Returns false if process {@code pid} of this machine does not have the lock file open. Returns
   * true if its descriptors cannot be inspected, as without /proc or the right to trace it.
   */
  public boolean mayBeHeldBy(long pid) {
    try (DirectoryStream<Path> descriptors =
        Files.newDirectoryStream(Path.of("/proc", Long.toString(pid), "fd"))) {
      for (Path descriptor : descriptors) {
        if (isLockFile(descriptor)) {
          return true;
        }
      }
      return false;
    } catch (IOException | DirectoryIteratorException _) {
      return true;
    }
  }

  private boolean isLockFile(Path descriptor) throws IOException {
    try {
      return Files.isSameFile(descriptor, getLockFile());
    } catch (NoSuchFileException _) {
      // The process has closed the descriptor.
      return false;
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
    boolean isNew = Files.notExists(directory, LinkOption.NOFOLLOW_LINKS);
    DurableFiles.createDirectories(directory);
    UserPrincipal owner = Files.getOwner(getLockFile());
    if (!Files.getOwner(directory, LinkOption.NOFOLLOW_LINKS).equals(owner)) {
      if (isNew) {
        // The owner could neither use nor delete it.
        Files.delete(directory);
        throw new CommandException(
            "%s belongs to user %s; start the node as that user".formatted(path, owner.getName()));
      }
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

  private ChecksummedFile<Identity> getIdentityFile() {
    return new ChecksummedFile<>(path.resolve("identity.json"), Identity.class);
  }

  private Path getLockFile() {
    return path.resolve("lock");
  }
}
