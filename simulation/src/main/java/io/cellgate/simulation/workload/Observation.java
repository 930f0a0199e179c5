package io.cellgate.simulation.workload;

import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.simulation.runtime.Scheduler;

/**
 * A row as a session saw it, without the session's own writes.
 *
 * @param writeIds oldest first
 * @param startTime when the client sent the statement
 */
public record Observation(
    Row row, int[] writeIds, Operation.Kind kind, int statementIndex, long startTime) {
  /** Returns whether a transaction at {@code level} keeps the row unchanged until its commit. */
  public boolean holdsLock(IsolationLevel level) {
    return switch (level) {
      case READ_COMMITTED -> kind.isLocking() && writeIds.length > 0;
      case REPEATABLE_READ -> kind.isLocking();
      case SERIALIZABLE -> true;
    };
  }

  @Override
  public String toString() {
    return "%s of %s at %s with %d writes"
        .formatted(kind, row, Scheduler.formatTime(startTime), writeIds.length);
  }
}
