package io.cellgate.simulation.runtime;

import io.cellgate.core.runtime.PartitionedLoop.PartitionRun;
import io.cellgate.core.runtime.PhaseExecutor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** Makes phases parallel at random, and runs their partitions one by one in a random order. */
public final class SimulatedPhases implements PhaseExecutor {
  private static final int MEAN_TASKS_PER_DRAW = 10;

  private final SimulatedProcess process;
  private final int parallelPercent;
  private final RaceDetector raceDetector;
  private final LongAdder phaseCount;
  private boolean usesPhases;

  public SimulatedPhases(
      SimulatedProcess process,
      int parallelPercent,
      RaceDetector raceDetector,
      LongAdder phaseCount) {
    this.process = process;
    this.parallelPercent = parallelPercent;
    this.raceDetector = raceDetector;
    this.phaseCount = phaseCount;
  }

  /** Switches between phases and direct runs after tens of tasks, unless all must be parallel. */
  @Override
  public boolean recordWork(long workNanos, long now) {
    if (parallelPercent == 100 || process.getRandom().nextInt(MEAN_TASKS_PER_DRAW) == 0) {
      usesPhases = process.getRandom().nextInt(100) < parallelPercent;
    }
    return usesPhases;
  }

  /** A phase of one partition can be parallel too, since few replicas seldom have work together. */
  @Override
  public int chooseThreadCount(int partitionCount, long expectedNanos) {
    return process.getRandom().nextInt(100) < parallelPercent ? 2 : 1;
  }

  @Override
  public void runAll(List<Runnable> tasks, int threadCount) {
    phaseCount.increment();
    List<Runnable> shuffled = new ArrayList<>(tasks);
    Collections.shuffle(shuffled, process.getRandom());
    shuffled.forEach(task -> raceDetector.runPartition((PartitionRun) task));
  }
}
