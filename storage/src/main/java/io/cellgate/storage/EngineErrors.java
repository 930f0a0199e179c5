package io.cellgate.storage;

import io.cellgate.core.error.DiskErrors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Decides which errors of an open, read or write are an {@link EngineCorruptedException}: a failed
 * integrity check, a missing file and a media error. Any other, such as EMFILE or EACCES, can occur
 * on all replicas at once with their data intact, and becomes an {@link UncheckedIOException}.
 */
final class EngineErrors {
  /** RocksDB's Java API lacks the subcode PathNotFound. */
  private static final String MISSING_FILE_TEXT = "No such file or directory";

  /** An I/O error that RocksDB wraps in a Corruption status is judged by its errno. */
  private static final String WRAPPED_IO_ERROR_TEXT = "IO error: ";

  private EngineErrors() {}

  static RuntimeException translate(String message, IOException cause) {
    return DiskErrors.isMediaError(cause)
        ? new EngineCorruptedException(message, cause)
        : new UncheckedIOException(message, cause);
  }

  /** Translates an error of the database in {@code directory}. */
  static RuntimeException translate(Path directory, RocksDBException cause) {
    String message = "RocksDB in " + directory + ": " + cause.getMessage();
    Status status = cause.getStatus();
    // If the directory itself was moved or unmounted, its files may be intact elsewhere.
    boolean isCorrupted =
        message.contains(MISSING_FILE_TEXT)
            ? Files.exists(directory.resolve("CURRENT"))
            : status != null
                && status.getCode() == Status.Code.Corruption
                && !message.contains(WRAPPED_IO_ERROR_TEXT);
    return isCorrupted
        ? new EngineCorruptedException(message, cause)
        : translate(message, new IOException(cause));
  }
}
