package io.cellgate.replication;

import io.cellgate.core.error.DiskErrors;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * A log is corrupted, or starts after its replica's engine ends. It is thrown at start or on the
 * event loop. The process sets the affected data aside, and starts those replicas again empty.
 */
public final class LogCorruptedException extends RuntimeException {
  private final int shard;

  /** Reports corruption of the node's log, which affects all of its replicas. */
  public LogCorruptedException(String message) {
    this(-1, message);
  }

  /** Reports a media error of the node's log. */
  public LogCorruptedException(String message, IOException cause) {
    super(message + ": " + cause, cause);
    this.shard = -1;
  }

  public LogCorruptedException(int shard, String message) {
    super(message);
    this.shard = shard;
  }

  /** Returns {@code cause}, an error of the node's log, as corruption if it is a media error. */
  public static RuntimeException translate(String message, IOException cause) {
    return DiskErrors.isMediaError(cause)
        ? new LogCorruptedException(message, cause)
        : new UncheckedIOException(message, cause);
  }

  /** Returns the shard of the only affected replica, or -1 if all replicas are affected. */
  public int getShard() {
    return shard;
  }
}
