package io.cellgate.importer.input;

import io.cellgate.backup.BackupException;

/** The input cannot be imported as it is. The message names the cause. */
public final class InvalidInputException extends BackupException {
  private static final long serialVersionUID = 1L;

  public InvalidInputException(String message) {
    super(message);
  }

  public InvalidInputException(String message, Throwable cause) {
    super(message, cause);
  }
}
