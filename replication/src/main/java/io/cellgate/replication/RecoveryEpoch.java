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

  private RecoveryEpoch() {}

  public static long fromTerm(long term) {
    return term >>> TERM_BITS;
  }

  /**
   * Returns a term in a later epoch than {@code term}. The lost disks may have used later epochs
   * too, so the epoch is at least {@code clusterAgeNanos} in units of 100 ms.
   */
  public static long chooseNextTerm(long term, long clusterAgeNanos, RandomGenerator random) {
    long epoch = Math.max(fromTerm(term) + 1, clusterAgeNanos / EPOCH_UNIT_NANOS);
    return (epoch << TERM_BITS) + random.nextLong(1 << (TERM_BITS - 1));
  }
}
