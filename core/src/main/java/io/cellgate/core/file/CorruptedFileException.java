package io.cellgate.core.file;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** The content of a file does not match its checksums. */
public final class CorruptedFileException extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  public CorruptedFileException(String message, @Nullable Throwable cause) {
    super(message, new IOException(message, cause));
  }
}
