package io.cellgate.replication;

/**
 * This replica's log is corrupted, or contradicts its shard's history. It is thrown at start or on
 * the event loop. The process sets the log and the state machine's data aside, and starts again
 * empty.
 */
public final class LogCorruptedException extends RuntimeException {
  public LogCorruptedException(String message) {
    super(message);
  }
}
