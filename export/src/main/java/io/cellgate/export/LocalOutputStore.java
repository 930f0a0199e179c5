package io.cellgate.export;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.cellgate.core.auth.PrivateFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A directory on a file system with POSIX locks. A file is written as {@code
 * .work/shard-S.RANDOM.tmp} and then renamed, which fails if the path has come to name another
 * directory meanwhile.
 */
public final class LocalOutputStore implements OutputStore {
  private final Path root;
  private final Path workDirectory;
  private @Nullable FileChannel lockFile;
  private @Nullable Object lockFileKey;

  public LocalOutputStore(Path root) {
    this.root = root.toAbsolutePath().normalize();
    this.workDirectory = this.root.resolve(WORK_DIRECTORY);
  }

  @Override
  public String getLocation(String name) {
    return root.resolve(name).toString();
  }

  @Override
  public byte @Nullable [] readFile(String name) throws IOException {
    try {
      return Files.readAllBytes(root.resolve(name));
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  @Override
  public List<String> listNames(String directory) throws IOException {
    try (Stream<Path> paths = Files.list(root.resolve(directory))) {
      return paths.map(path -> String.valueOf(path.getFileName())).toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  @Override
  public PendingFile createFile(int shard) throws IOException {
    String prefix = shard == NO_SHARD ? "" : "shard-" + shard + ".";
    Path path = workDirectory.resolve(prefix + UUID.randomUUID() + ".tmp");
    OutputStream output = PrivateFiles.openOutput(path, CREATE_NEW);
    return new PendingFile() {
      @Override
      public OutputStream getOutput() {
        return output;
      }

      @Override
      public long getSize() throws IOException {
        return Files.size(path);
      }

      @Override
      public void publishFile(String name) throws IOException {
        Path target = root.resolve(name);
        Path directory = requireNonNull(target.getParent());
        PrivateFiles.syncPath(path);
        PrivateFiles.createDirectories(directory);
        // Another thread may have created the directory, and not made it durable yet.
        PrivateFiles.syncPath(root);
        Files.move(path, target, ATOMIC_MOVE);
        PrivateFiles.syncPath(directory);
      }

      @Override
      public void close() throws IOException {
        output.close();
      }
    };
  }

  @Override
  public boolean createMarker(String name) throws IOException {
    try {
      PrivateFiles.openOutput(root.resolve(name), CREATE_NEW).close();
    } catch (FileAlreadyExistsException _) {
      return false;
    }
    PrivateFiles.syncPath(workDirectory);
    return true;
  }

  @Override
  public void deleteFile(String name) throws IOException {
    Path path = root.resolve(name);
    if (Files.deleteIfExists(path)) {
      PrivateFiles.syncPath(requireNonNull(path.getParent()));
    }
  }

  @Override
  public Manifest.@Nullable DataFile findChangedFile(List<Manifest.DataFile> files)
      throws IOException {
    for (Manifest.DataFile file : files) {
      Path path = root.resolve(file.path());
      if (!Files.exists(path) || Files.size(path) != file.byteCount()) {
        return file;
      }
    }
    return null;
  }

  /** All locks are ranges of one file, since closing any descriptor of a file drops its locks. */
  @Override
  public boolean tryLockShard(int shard) throws IOException {
    if (lockFile == null) {
      PrivateFiles.createDirectories(workDirectory);
      lockFile = FileChannel.open(workDirectory.resolve("lock"), CREATE, WRITE);
      lockFileKey = findLockFileKey();
    }
    try {
      if (lockFile.tryLock(shard + 1L, 1, false) == null) {
        return false;
      }
    } catch (OverlappingFileLockException _) {
      return false;
    }
    if (shard == NO_SHARD) {
      PrivateFiles.syncPath(requireNonNull(root.getParent()));
      return true;
    }
    try (DirectoryStream<Path> abandonedFiles =
        Files.newDirectoryStream(workDirectory, "shard-" + shard + ".*tmp")) {
      for (Path file : abandonedFiles) {
        Files.deleteIfExists(file);
      }
    }
    return true;
  }

  @Override
  public boolean allowsLateWrites() {
    return false;
  }

  @Override
  public boolean isReplaced() throws IOException {
    return lockFile != null && !Objects.equals(lockFileKey, findLockFileKey());
  }

  private @Nullable Object findLockFileKey() throws IOException {
    try {
      return Files.readAttributes(workDirectory.resolve("lock"), BasicFileAttributes.class)
          .fileKey();
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  @Override
  public void close() throws IOException {
    if (lockFile != null) {
      lockFile.close();
    }
  }
}
