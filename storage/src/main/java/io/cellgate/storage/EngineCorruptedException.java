package io.cellgate.storage;

import org.jspecify.annotations.Nullable;

/**
 * The engine's files are corrupted or unreadable, so the replica must be rebuilt from its peers.
 */
public final class EngineCorruptedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public EngineCorruptedException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
