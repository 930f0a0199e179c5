package io.cellgate.replication.disk;

import java.io.IOException;
import java.util.List;

/**
 * A flat directory of files. Every call may block. Implementations are thread-safe.
 *
 * <p>After a power loss, any write or truncation since the file's last {@link DiskFile#sync} may be
 * lost or partly applied, and any creation or deletion since the last {@link #syncDirectory} may be
 * undone. A process crash loses nothing.
 */
public interface Disk {
  /** Returns the names of all files, in no particular order. */
  List<String> listFiles() throws IOException;

  /** Opens the file {@code name}, creating it empty if it does not exist. */
  DiskFile openFile(String name) throws IOException;

  /** Opens the file {@code name} for reading, and fails if it does not exist. */
  default DiskFile openExistingFile(String name) throws IOException {
    if (!listFiles().contains(name)) {
      throw new IOException(name + " does not exist");
    }
    return openFile(name);
  }

  /** Deletes the file {@code name} if it exists. */
  void deleteFile(String name) throws IOException;

  /** Returns the space that is left for this directory, or the maximum if that is unknown. */
  default long getFreeBytes() {
    return Long.MAX_VALUE;
  }

  /** Returns the size of this directory's file system, or the maximum if that is unknown. */
  default long getTotalBytes() {
    return Long.MAX_VALUE;
  }

  /** Makes all earlier creations and deletions durable. */
  void syncDirectory() throws IOException;
}
