package io.cellgate.core.error;

import java.io.IOException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells damaged files from errors of the environment, such as a full disk or a missing permission.
 */
public final class DiskErrors {
  /**
   * EIO, EBADMSG, EUCLEAN and ENODATA. Neither the JDK nor RocksDB exposes errno. Any other error
   * can strike all replicas at once with their data intact, so it must not make them discard it.
   */
  private static final Pattern MEDIA_ERROR =
      Pattern.compile(
          "Input/output error|I/O error|Bad message|Structure needs cleaning|No data available"
              // RocksDB's texts for EIO of access, and for any error of a directory's stat.
              + "|Unexpected error\\(5\\)|exists but is not a directory");

  private static final Pattern DISK_FULL = Pattern.compile("No space left on device");

  private DiskErrors() {}

  /** Returns whether {@code error} or a cause reports that the device cannot read or write data. */
  public static boolean isMediaError(@Nullable Throwable error) {
    return hasCauseMatching(error, MEDIA_ERROR);
  }

  /** Returns whether {@code error} or a cause is ENOSPC. */
  public static boolean isDiskFull(Throwable error) {
    return hasCauseMatching(error, DISK_FULL);
  }

  private static boolean hasCauseMatching(@Nullable Throwable error, Pattern errnoText) {
    if (error == null) {
      return false;
    }
    return (error instanceof IOException && errnoText.matcher(error.toString()).find())
        || hasCauseMatching(error.getCause(), errnoText);
  }
}
