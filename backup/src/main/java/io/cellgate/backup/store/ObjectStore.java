package io.cellgate.backup.store;

import io.cellgate.backup.BackupException;
import io.cellgate.core.auth.LocalPaths;
import io.cellgate.export.LocalOutputStore;
import io.cellgate.export.OutputStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Private files whose names are relative paths. Thread-safe. Calls block, and every failure is a
 * {@link BackupException} that names the file.
 */
public interface ObjectStore extends AutoCloseable {
  /** Opens a directory, or {@code s3://BUCKET/PREFIX} with the settings in {@code environment}. */
  static ObjectStore open(String location, Map<String, String> environment) {
    return location.startsWith(S3Store.SCHEME)
        ? new S3Store(location, environment)
        : new DirectoryStore(parseDirectory(location));
  }

  /** Like {@link #open}, for the files of an export. */
  static OutputStore openExportOutput(String location, Map<String, String> environment) {
    return location.startsWith(S3Store.SCHEME)
        ? new S3OutputStore(new S3Store(location, environment))
        : new LocalOutputStore(parseDirectory(location));
  }

  private static Path parseDirectory(String location) {
    try {
      return LocalPaths.parsePath(location);
    } catch (IllegalArgumentException e) {
      throw new BackupException(
          "'" + location + "' is neither a directory nor s3://BUCKET/PREFIX", e);
    }
  }

  /** Creates or replaces the file atomically and durably. */
  void writeFile(String name, byte[] content);

  /** Returns null if the file does not exist. */
  byte @Nullable [] readFile(String name);

  /** Returns the sorted last components of the files and directories in {@code directory}. */
  List<String> listNames(String directory);

  /** Does nothing if the file does not exist. */
  void deleteFile(String name);

  /** Returns the path or URL of the file, for messages. */
  String getLocation(String name);

  @Override
  default void close() {}
}
