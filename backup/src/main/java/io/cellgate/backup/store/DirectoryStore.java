package io.cellgate.backup.store;

import static java.util.Objects.requireNonNull;

import io.cellgate.backup.BackupException;
import io.cellgate.core.auth.PrivateFiles;
import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Stores files with mode 600 in directories with mode 700. */
record DirectoryStore(Path root) implements ObjectStore {
  @Override
  public void writeFile(String name, byte[] content) {
    Path file = root.resolve(name);
    Path directory = requireNonNull(file.getParent());
    try {
      PrivateFiles.createDirectories(directory);
      // Temporary files are created with mode 600.
      Path temporaryFile = Files.createTempFile(directory, ".", ".tmp");
      try {
        Files.write(temporaryFile, content);
        PrivateFiles.syncPath(temporaryFile);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(temporaryFile);
      }
      PrivateFiles.syncPath(directory);
    } catch (IOException e) {
      throw createFailure("write", name, e);
    }
  }

  @Override
  public byte @Nullable [] readFile(String name) {
    try {
      return Files.readAllBytes(root.resolve(name));
    } catch (NoSuchFileException _) {
      return null;
    } catch (IOException e) {
      throw createFailure("read", name, e);
    }
  }

  @Override
  public List<String> listNames(String directory) {
    try (Stream<Path> paths = Files.list(root.resolve(directory))) {
      return paths.map(path -> String.valueOf(path.getFileName())).sorted().toList();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (IOException e) {
      throw createFailure("list", directory, e);
    }
  }

  @Override
  public void deleteFile(String name) {
    try {
      Files.deleteIfExists(root.resolve(name));
      Files.deleteIfExists(requireNonNull(root.resolve(name).getParent()));
    } catch (DirectoryNotEmptyException _) {
      // As in S3, a directory exists until its last file is deleted.
    } catch (IOException e) {
      throw createFailure("delete", name, e);
    }
  }

  @Override
  public String getLocation(String name) {
    return root.resolve(name).toString();
  }

  private BackupException createFailure(String verb, String name, IOException cause) {
    return new BackupException("cannot " + verb + " " + getLocation(name) + ": " + cause, cause);
  }
}
