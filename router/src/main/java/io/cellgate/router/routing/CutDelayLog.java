package io.cellgate.router.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the shard that delayed the site cut most, since one slow shard makes every read staler. */
final class CutDelayLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(CutDelayLog.class);
  private static final long MIN_LOGGED_DELAY_NANOS = MILLISECONDS.toNanos(300);

  /** About one second of the monitor's updates. */
  private static final int SAMPLES_PER_PERIOD = 50;

  private int sampleCount;
  private int slowestShard;
  private long maxDelayNanos;
  private long inDoubtNanosAtMax;
  private int laggingShard;
  private long maxLagNanos;
  private int excludedShard;
  private long maxExcludedLagNanos;

  /** Records that the site cut no longer waits for {@code shard}, which is too far behind. */
  void recordExclusion(int shard, long lagNanos) {
    if (lagNanos > maxExcludedLagNanos) {
      excludedShard = shard;
      maxExcludedLagNanos = lagNanos;
    }
  }

  /** Records the shard whose closed position is lowest, even if the site cut has left it behind. */
  void recordLag(int shard, long lagNanos) {
    if (lagNanos > maxLagNanos) {
      laggingShard = shard;
      maxLagNanos = lagNanos;
    }
  }

  /**
   * Records that {@code shard} keeps the site cut {@code delayNanos} below the leading shard.
   *
   * @param inDoubtNanos the part of {@code delayNanos} that is due to an undecided transaction
   */
  void recordDelay(int shard, long delayNanos, long inDoubtNanos) {
    if (delayNanos > maxDelayNanos) {
      slowestShard = shard;
      maxDelayNanos = delayNanos;
      inDoubtNanosAtMax = inDoubtNanos;
    }
    if (++sampleCount == SAMPLES_PER_PERIOD) {
      if (maxExcludedLagNanos > 0) {
        LOGGER.info(
            "Shard {} is {} ms behind the leading shard, so the site cut does not wait for it",
            excludedShard,
            NANOSECONDS.toMillis(maxExcludedLagNanos));
      }
      // Other shards then wait for their transactions with that one, and are not the cause.
      if (maxLagNanos >= Math.max(MIN_LOGGED_DELAY_NANOS, maxDelayNanos / 2)) {
        LOGGER.info(
            "Shard {} is {} ms behind the leading shard, and the site cut {} ms",
            laggingShard,
            NANOSECONDS.toMillis(maxLagNanos),
            NANOSECONDS.toMillis(maxDelayNanos));
      } else if (maxDelayNanos >= MIN_LOGGED_DELAY_NANOS) {
        LOGGER.info(
            "Shard {} delayed the site cut by {} ms, {} ms of it for an undecided transaction",
            slowestShard,
            NANOSECONDS.toMillis(maxDelayNanos),
            NANOSECONDS.toMillis(inDoubtNanosAtMax));
      }
      sampleCount = 0;
      maxDelayNanos = 0;
      maxExcludedLagNanos = 0;
      maxLagNanos = 0;
    }
  }
}
