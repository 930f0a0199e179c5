package io.cellgate.core.auth;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Creates files and directories that only their owner can read, whatever the umask is. */
public final class PrivateFiles {
  private PrivateFiles() {}

  /** Durably creates {@code directory} and its missing parents with mode 700. */
  public static void createDirectories(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectories(parent);
      try {
        Files.createDirectories(
            directory,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      } catch (FileAlreadyExistsException e) {
        // The JDK also throws this for a directory whose stat fails. This call throws that error.
        if (!Files.readAttributes(directory, BasicFileAttributes.class).isDirectory()) {
          throw e;
        }
      }
      syncPath(parent);
    }
  }

  /** Makes the content of a file, or the entries of a directory, durable. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /** Opens {@code file} for writing. If {@code options} create it, it gets mode 600. */
  public static OutputStream openOutput(Path file, OpenOption... options) throws IOException {
    Set<OpenOption> allOptions = new HashSet<>(List.of(options));
    allOptions.add(StandardOpenOption.WRITE);
    return Channels.newOutputStream(
        Files.newByteChannel(
            file,
            allOptions,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"))));
  }
}
