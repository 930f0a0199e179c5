package io.cellgate.router.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Arrays;

/**
 * The 98th percentile of recent latencies. It is the lower of two consecutive windows', so that one
 * pause does not count. One thread adds samples, and any may read the result.
 */
final class TailLatency {
  private static final long MIN_WINDOW_NANOS = MILLISECONDS.toNanos(200);

  /** A window ends with fewer than {@link #MIN_SAMPLE_COUNT} samples only after this. */
  private static final long MAX_WINDOW_NANOS = MILLISECONDS.toNanos(600);

  private static final long VALIDITY_NANOS = SECONDS.toNanos(3);
  private static final int MIN_SAMPLE_COUNT = 8;
  private static final int SAMPLES_PER_OUTLIER = 50;

  /** Buckets start at 0.26 ms, and four of them span a factor of two. */
  private static final int UNIT_SHIFT = 16;

  private static final int BUCKET_COUNT = 56;

  private final int[] counts = new int[BUCKET_COUNT];
  private int sampleCount;
  private long previousWindowNanos;
  private volatile long windowStartNanoTime;
  private volatile long tailNanos;

  TailLatency(long nanoTime) {
    windowStartNanoTime = nanoTime - VALIDITY_NANOS;
  }

  void addSample(long latencyNanos, long now) {
    long ageNanos = now - windowStartNanoTime;
    if (ageNanos >= VALIDITY_NANOS) {
      tailNanos = 0;
      startWindow(0, now);
    } else if (ageNanos
        >= (sampleCount >= MIN_SAMPLE_COUNT ? MIN_WINDOW_NANOS : MAX_WINDOW_NANOS)) {
      long windowNanos = computePercentile();
      tailNanos = Math.min(windowNanos, previousWindowNanos);
      startWindow(windowNanos, now);
    }
    counts[getBucket(latencyNanos)]++;
    sampleCount++;
  }

  /** Returns 0 unless two recent windows have ended. */
  long getNanos(long now) {
    return now - windowStartNanoTime < VALIDITY_NANOS ? tailNanos : 0;
  }

  private void startWindow(long endedWindowNanos, long now) {
    previousWindowNanos = endedWindowNanos;
    windowStartNanoTime = now;
    sampleCount = 0;
    Arrays.fill(counts, 0);
  }

  private long computePercentile() {
    int bucket = BUCKET_COUNT - 1;
    for (int outlierCount = counts[bucket]; outlierCount <= sampleCount / SAMPLES_PER_OUTLIER; ) {
      outlierCount += counts[--bucket];
    }
    return (4L + bucket % 4) << (bucket / 4 + UNIT_SHIFT);
  }

  private static int getBucket(long latencyNanos) {
    long units = Math.max(4, latencyNanos >> UNIT_SHIFT);
    int exponent = Long.SIZE - 3 - Long.numberOfLeadingZeros(units);
    return Math.min(BUCKET_COUNT - 1, 4 * exponent + (int) (units >> exponent) - 4);
  }
}
