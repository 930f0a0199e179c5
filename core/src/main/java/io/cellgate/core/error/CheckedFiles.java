package io.cellgate.core.error;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** File queries that throw {@link UncheckedIOException} where the JDK's hide an error. */
public final class CheckedFiles {
  private CheckedFiles() {}

  /** Unlike {@link Files#exists}, returns false only for ENOENT. */
  public static boolean isPresent(Path path) {
    try {
      path.getFileSystem().provider().checkAccess(path);
      return true;
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot examine " + path + ": " + e, e);
    }
  }

  /** Unlike {@link java.io.File#getUsableSpace}, does not report a media error as a full disk. */
  public static long getFreeBytes(Path directory) {
    long freeBytes = directory.toFile().getUsableSpace();
    try {
      // Only for 0, because finding the store reads the mount table.
      return freeBytes > 0 ? freeBytes : Files.getFileStore(directory).getUsableSpace();
    } catch (IOException e) {
      if (DiskErrors.isMediaError(e)) {
        throw new UncheckedIOException("Cannot measure the free space of " + directory, e);
      }
      return 0;
    }
  }
}
