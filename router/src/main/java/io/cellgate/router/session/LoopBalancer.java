package io.cellgate.router.session;

import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import org.jspecify.annotations.Nullable;

/**
 * Decides on how many event loops a router serves its clients, and which part of each loop's load
 * moves. A pass of a loop has a fixed cost, and so has its packet to each node, so the fewest loops
 * that carry the load use the least CPU. Not thread-safe. See journal/router-loops.md.
 */
final class LoopBalancer {
  /** The time between two calls of {@link #recordUtilizations}. */
  static final long SAMPLE_INTERVAL_NANOS = 100_000_000;

  /** Loops are added while the mean utilization of the active ones is above this. */
  private static final double MAX_UTILIZATION = 0.85;

  /** Enough are added for this mean. A saturated loop shows only a lower bound of its load. */
  private static final double UTILIZATION_AFTER_GROWTH = 0.7;

  /** Loops are removed if the others are expected to stay below this. */
  private static final double UTILIZATION_AFTER_SHRINKING = 0.78;

  /** The part of a loop's utilization that is expected to vanish with it; 0.2 was measured. */
  private static final double FIXED_UTILIZATION = 0.15;

  /** Load moves from a loop above this to one that is at least {@link #MAX_IMBALANCE} less busy. */
  private static final double MIN_UNEVEN_UTILIZATION = 0.75;

  private static final double MAX_IMBALANCE = 0.2;

  /**
   * A decision uses the mean of this many samples, so that one pause of the process adds no loop.
   */
  private static final int GROWTH_SAMPLE_COUNT = 2;

  private static final int SHRINKING_SAMPLE_COUNT = 20;

  /** If loops are added again at once, the next removal waits for this many samples instead. */
  private static final int BACKOFF_SAMPLE_COUNT = 300;

  /**
   * The loops with an index below {@code activeCount} serve clients.
   *
   * @param shares for each loop, the share of its sessions that each active loop gets, itself
   *     included. Each row adds up to 1
   */
  @SuppressWarnings("ArrayRecordComponent") // Plans are compared by identity, and never changed.
  record Plan(int activeCount, double[][] shares) {}

  private final int minCount;
  private final int maxCount;

  /** By sample, in a ring, and then by loop. */
  private final double[][] samples;

  private int activeCount;
  private boolean hasShrunk;
  private int shrinkingDelaySampleCount = SHRINKING_SAMPLE_COUNT;

  /** Those since the number of loops last changed. */
  private long sampleCount;

  /** The first one is not used, since sessions move during it. */
  private long samplesSincePlanCount;

  LoopBalancer(int minCount, int maxCount) {
    this.minCount = minCount;
    this.maxCount = maxCount;
    this.activeCount = minCount;
    this.samples = new double[SHRINKING_SAMPLE_COUNT][];
  }

  /** Returns a plan that moves no session of an active loop. */
  Plan createInitialPlan() {
    return createPlan(activeCount, new double[maxCount]);
  }

  /** Takes the busy share of each loop in the last interval. Returns null if nothing changes. */
  @Nullable Plan recordUtilizations(double[] utilizations) {
    samples[(int) (sampleCount++ % samples.length)] = utilizations;
    if (++samplesSincePlanCount <= GROWTH_SAMPLE_COUNT) {
      return null;
    }
    double[] recent = computeMeans(GROWTH_SAMPLE_COUNT);
    DoubleSummaryStatistics active = Arrays.stream(recent, 0, activeCount).summaryStatistics();
    if (active.getAverage() > MAX_UTILIZATION && activeCount < maxCount) {
      boolean revertsShrinking = hasShrunk && sampleCount <= SHRINKING_SAMPLE_COUNT;
      shrinkingDelaySampleCount = revertsShrinking ? BACKOFF_SAMPLE_COUNT : SHRINKING_SAMPLE_COUNT;
      hasShrunk = false;
      return createPlan(computeCount(active.getSum(), UTILIZATION_AFTER_GROWTH), recent);
    }
    if (sampleCount > shrinkingDelaySampleCount) {
      double[] lasting = computeMeans(SHRINKING_SAMPLE_COUNT);
      double load = Math.max(sumVariableLoad(lasting), sumVariableLoad(recent));
      int count = computeCount(load, UTILIZATION_AFTER_SHRINKING - FIXED_UTILIZATION);
      if (count < activeCount) {
        hasShrunk = true;
        return createPlan(count, lasting);
      }
    }
    boolean isUneven =
        active.getMax() > MIN_UNEVEN_UTILIZATION
            && active.getMax() - active.getMin() > MAX_IMBALANCE;
    return isUneven ? createPlan(activeCount, recent) : null;
  }

  private double sumVariableLoad(double[] utilizations) {
    return Arrays.stream(utilizations, 0, activeCount)
        .map(utilization -> Math.max(0, utilization - FIXED_UTILIZATION))
        .sum();
  }

  private int computeCount(double load, double utilization) {
    return Math.clamp((long) Math.ceil(load / utilization), minCount, maxCount);
  }

  private double[] computeMeans(int count) {
    double[] means = new double[maxCount];
    for (int age = 1; age <= count; age++) {
      double[] sample = samples[(int) ((sampleCount - age) % samples.length)];
      Arrays.setAll(means, loop -> means[loop] + sample[loop] / count);
    }
    return means;
  }

  /** Gives each loop's load above the new mean to those below it, in proportion to their room. */
  private Plan createPlan(int count, double[] utilizations) {
    int loadedCount = activeCount;
    double mean = Arrays.stream(utilizations, 0, loadedCount).sum() / count;
    double[] room = new double[count];
    Arrays.setAll(room, loop -> Math.max(0, mean - (loop < loadedCount ? utilizations[loop] : 0)));
    double totalRoom = Arrays.stream(room).sum();
    double[][] shares = new double[maxCount][count];
    for (int source = 0; source < maxCount; source++) {
      double keptShare = 0;
      if (source < count) {
        keptShare = utilizations[source] > mean ? mean / utilizations[source] : 1;
        shares[source][source] = keptShare;
      }
      for (int target = 0; target < count; target++) {
        shares[source][target] +=
            (1 - keptShare) * (totalRoom > 0 ? room[target] / totalRoom : 1.0 / count);
      }
    }
    samplesSincePlanCount = 0;
    sampleCount = count == activeCount ? sampleCount : 0;
    activeCount = count;
    return new Plan(count, shares);
  }
}
