package io.cellgate.simulation.cluster;

import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.PartitionedLoop;
import io.cellgate.simulation.runtime.RaceDetector;
import io.cellgate.simulation.runtime.SimulatedPhases;
import io.cellgate.simulation.runtime.SimulatedProcess;

/**
 * The partitions of each simulated node.
 *
 * @param maxCount each start of a node draws a count from 2 to this, unless it is 1
 * @param raceCheckInterval see {@link RaceDetector}; a check takes milliseconds
 */
public record Partitioning(int maxCount, int raceCheckInterval) {
  public static final Partitioning UNDIVIDED = new Partitioning(1, 0);

  private static final int PARALLEL_PERCENT = 75;

  PartitionedLoop createLoop(SimulatedProcess process, Counters counters) {
    if (maxCount == 1) {
      return PartitionedLoop.createUndivided(process);
    }
    return new PartitionedLoop(
        process,
        process.getRandom().nextInt(2, maxCount + 1),
        new SimulatedPhases(
            process,
            PARALLEL_PERCENT,
            new RaceDetector(raceCheckInterval, NodeSnapshot::isShared),
            counters.getCounter("node_parallel_phases_total")));
  }
}
