package io.cellgate.core.runtime;

import java.util.List;

/** The threads that run the partitions of a {@link PartitionedLoop} beside the loop's own. */
public interface PhaseExecutor {
  /**
   * Records that tasks of partitions have taken {@code workNanos}, on all threads, and ended at
   * {@code now}. Returns whether the next tasks should wait for a phase, rather than run directly.
   */
  boolean recordWork(long workNanos, long now);

  /**
   * Returns how many threads should run {@code partitionCount} partitions, which are expected to
   * take {@code expectedNanos} together. The loop's thread counts as one.
   */
  int chooseThreadCount(int partitionCount, long expectedNanos);

  /**
   * Runs {@code tasks} in any order on up to {@code threadCount} threads, and returns once all have
   * ended. It then throws the exception of any of them.
   */
  void runAll(List<Runnable> tasks, int threadCount);
}
