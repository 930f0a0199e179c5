package io.cellgate.server.config;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.auth.PrivateFiles;
import io.cellgate.server.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.stream.Stream;

/** Small files that are replaced atomically, survive a power loss and only their owner can read. */
public final class DurableFiles {
  private DurableFiles() {}

  public static void writeFile(Path file, String text) {
    Path directory = requireNonNull(file.toAbsolutePath().getParent());
    try {
      createDirectories(directory);
      // Temporary files are created with mode 600.
      Path temporaryFile = Files.createTempFile(directory, ".", ".tmp");
      try {
        Files.writeString(temporaryFile, text);
        PrivateFiles.syncPath(temporaryFile);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      } catch (IOException e) {
        // On a full disk, each retry would leave another file.
        Files.deleteIfExists(temporaryFile);
        throw e;
      }
      PrivateFiles.syncPath(directory);
    } catch (IOException e) {
      throw new CommandException("cannot write " + file + ": " + e, e);
    }
  }

  /** Creates {@code directory} and its missing parents with mode 700. */
  public static void createDirectories(Path directory) {
    try {
      PrivateFiles.createDirectories(directory);
    } catch (IOException e) {
      throw new CommandException("cannot create the directory " + directory + ": " + e, e);
    }
  }

  /** Deletes a file or directory tree if it exists. Symbolic links are not followed. */
  public static void deleteTree(Path root) {
    if (Files.notExists(root, LinkOption.NOFOLLOW_LINKS)) {
      return;
    }
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.deleteIfExists(path);
      }
      PrivateFiles.syncPath(requireNonNull(root.toAbsolutePath().getParent()));
    } catch (IOException e) {
      throw new CommandException("cannot delete " + root + ": " + e, e);
    }
  }
}
