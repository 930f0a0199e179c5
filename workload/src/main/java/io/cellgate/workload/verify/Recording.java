package io.cellgate.workload.verify;

import io.cellgate.workload.bench.RunClock;
import io.cellgate.workload.verify.history.HistoryFile;

/** What the clients, and the activities beside them, share during a run. Thread-safe. */
public record Recording(
    RunClock clock, long durationNanos, ListTable table, HistoryFile historyFile) {
  /** Runs beside the clients, and records what it does: faults, or reads by other means. */
  public interface Activity {
    /** Returns soon after the run's duration, with the cluster as it found it. */
    void run(Recording recording) throws Exception;
  }

  public long getElapsedNanos() {
    return clock.getElapsedNanos();
  }

  public long getRemainingNanos() {
    return durationNanos - getElapsedNanos();
  }
}
