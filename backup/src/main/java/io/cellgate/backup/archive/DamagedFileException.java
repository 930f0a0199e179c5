package io.cellgate.backup.archive;

import io.cellgate.backup.BackupException;

/** A file of an archive is missing or corrupted. Unlike a failure of the store, that persists. */
public final class DamagedFileException extends BackupException {
  private static final long serialVersionUID = 1L;

  DamagedFileException(String message) {
    super(message);
  }
}
