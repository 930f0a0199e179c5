package io.cellgate.simulation.workload;

import io.cellgate.simulation.runtime.Scheduler;

/**
 * A row as a session saw it, without the session's own writes.
 *
 * @param writeIds oldest first
 * @param startTime when the client sent the statement
 */
public record Observation(Row row, int[] writeIds, Operation.Kind kind, long startTime) {
  public boolean isLocking() {
    return kind == Operation.Kind.LOCK || kind == Operation.Kind.APPEND;
  }

  @Override
  public String toString() {
    return "%s of %s at %s with %d writes"
        .formatted(kind, row, Scheduler.formatTime(startTime), writeIds.length);
  }
}
