package io.cellgate.cli.verify;

import static java.util.Objects.requireNonNull;

import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.DurableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Copies, restores and corrupts the data directories of a local cluster's nodes. */
public final class NodeDisks {
  private static final int CORRUPTED_BYTE_COUNT = 16;

  private final ClusterConfig config;

  public NodeDisks(ClusterConfig config) {
    this.config = config;
  }

  /** Returns the non-empty log segments of a node, oldest first. */
  public List<Path> listLogSegments(String id) {
    try (Stream<Path> files = Files.walk(getDirectory(id).resolve("state/log"))) {
      return files
          .filter(file -> file.toString().endsWith(".log") && file.toFile().length() > 0)
          .sorted()
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Inverts some bytes of {@code file}, at {@code fraction} of its length. */
  public static void corruptFile(Path file, double fraction) {
    try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
      long start = (long) (content.length() * fraction);
      for (long offset = start;
          offset < Math.min(start + CORRUPTED_BYTE_COUNT, content.length());
          offset++) {
        content.seek(offset);
        int value = content.read();
        content.seek(offset);
        content.write(~value);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  boolean hasBackup(String id) {
    return Files.exists(getBackupRoot().resolve(id));
  }

  /** The node must be paused or stopped, so that the copy is one that a crash could leave. */
  public void createBackup(String id) {
    replaceTree(getDirectory(id), getBackupRoot().resolve(id));
  }

  public void restoreBackup(String id) {
    replaceTree(getBackupRoot().resolve(id), getDirectory(id));
  }

  public void wipeDisk(String id) {
    DurableFiles.deleteTree(getDirectory(id));
  }

  public void deleteBackups() {
    DurableFiles.deleteTree(getBackupRoot());
  }

  private Path getDirectory(String id) {
    return new DataDirectory(config, id).getPath();
  }

  private Path getBackupRoot() {
    return config.getDataRoot().resolve("verify-backups");
  }

  private static void replaceTree(Path source, Path destination) {
    DurableFiles.deleteTree(destination);
    DurableFiles.createDirectories(requireNonNull(destination.getParent()));
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, destination.resolve(source.relativize(path)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
