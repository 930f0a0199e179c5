package io.cellgate.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.random.RandomGenerator;

/**
 * Numbers the periods between a shard's forced recoveries, each of which may discard committed
 * entries. The epoch is the high bits of a term, so every log entry and engine already stores it.
 */
public final class RecoveryEpoch {
  private static final int TERM_BITS = 20;
  private static final long EPOCH_UNIT_NANOS = MILLISECONDS.toNanos(100);

  /** Each election of a recovery starts an epoch, and at most 25 a second can fail for 55 s. */
  private static final long EPOCHS_PER_RECOVERY = 4096;

  private RecoveryEpoch() {}

  public static long fromTerm(long term) {
    return term >>> TERM_BITS;
  }

  /**
   * Returns the first epoch of a forced recovery. The topology file and every process record it.
   *
   * @param highestEpoch the highest of those records and of the running logs
   * @param clusterAgeNanos a lower bound in units of 100 ms, since earlier releases chose epochs
   *     that way and recorded them only in logs that may be lost
   */
  public static long chooseNextEpoch(
      long highestEpoch, long clusterAgeNanos, RandomGenerator random) {
    // The random part separates two recoveries whose records were lost.
    return Math.max(highestEpoch + EPOCHS_PER_RECOVERY, clusterAgeNanos / EPOCH_UNIT_NANOS)
        + random.nextLong(EPOCHS_PER_RECOVERY);
  }

  /** Returns a term in a later epoch than {@code term}, and in {@code minEpoch} at the earliest. */
  public static long chooseNextTerm(long term, long minEpoch, RandomGenerator random) {
    long epoch = Math.max(fromTerm(term) + 1, minEpoch);
    return (epoch << TERM_BITS) + random.nextLong(1 << (TERM_BITS - 1));
  }
}
