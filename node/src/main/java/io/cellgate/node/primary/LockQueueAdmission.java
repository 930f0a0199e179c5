package io.cellgate.node.primary;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.codec.ByteKey;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Refuses new waiters for a key whose queue keeps growing although its lock is being granted. The
 * waiters behind one long holder, and those of a fixed number of clients, are not an overload: they
 * wait until their lock wait timeout, as in InnoDB. It also estimates how long a new waiter waits.
 */
final class LockQueueAdmission {
  private static final long WINDOW_NANOS = SECONDS.toNanos(1);

  /** An overloaded queue shrinks to as many waiters as it grants in this time. */
  private static final long MAX_WAIT_NANOS = SECONDS.toNanos(2);

  private static final int MIN_REFUSED_QUEUE_LENGTH = 64;
  private static final int MIN_GRANT_COUNT = 2;
  private static final int MIN_EXCESS_COUNT = 3;

  /** A window with excess arrivals raises a queue's score by one, and any other lowers it. */
  private static final int OVERLOAD_SCORE = 2;

  private static final int MAX_SCORE = 3;

  private static final int SAMPLED_GRANT_COUNT = 16;

  private final LongSupplier nanoTime;
  private final Map<ByteKey, KeyQueue> queues = new HashMap<>();

  LockQueueAdmission(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  /** Counts a request that must wait for {@code key}. Returns whether it should be refused. */
  boolean recordArrival(ByteKey key) {
    KeyQueue queue = queues.get(key);
    return queue != null && queue.recordArrival(nanoTime.getAsLong());
  }

  /** Returns the wait of a request that joins the end of the queue of {@code key}; 0 if unknown. */
  long estimateWaitNanos(ByteKey key) {
    KeyQueue queue = queues.get(key);
    return queue == null ? 0 : queue.waiterCount * queue.estimateGrantIntervalNanos();
  }

  void addWaiter(ByteKey key) {
    queues.computeIfAbsent(key, _ -> new KeyQueue(nanoTime.getAsLong())).waiterCount++;
  }

  void removeWaiter(ByteKey key, boolean isGranted) {
    queues.computeIfPresent(
        key,
        (_, queue) -> {
          if (isGranted) {
            queue.recordGrant(nanoTime.getAsLong());
          }
          return --queue.waiterCount == 0 ? null : queue;
        });
  }

  private static final class KeyQueue {
    int waiterCount;
    private int grantCount;
    private int arrivalCount;
    private int score;
    private boolean isRefusing;
    private long maxWaiterCount;
    private long windowStartNanoTime;

    /** A ring buffer of the times before the last grants. */
    private final long[] grantIntervalsNanos = new long[SAMPLED_GRANT_COUNT];

    private long totalGrantCount;
    private long lastGrantNanoTime;

    KeyQueue(long now) {
      windowStartNanoTime = now;
      lastGrantNanoTime = now;
    }

    void recordGrant(long now) {
      grantCount++;
      grantIntervalsNanos[(int) (totalGrantCount++ % SAMPLED_GRANT_COUNT)] =
          now - lastGrantNanoTime;
      lastGrantNanoTime = now;
    }

    /** It omits the longest interval, since one long holder says nothing about the waiters. */
    long estimateGrantIntervalNanos() {
      if (totalGrantCount < SAMPLED_GRANT_COUNT) {
        return 0;
      }
      LongSummaryStatistics intervals = Arrays.stream(grantIntervalsNanos).summaryStatistics();
      return (intervals.getSum() - intervals.getMax()) / SAMPLED_GRANT_COUNT;
    }

    boolean recordArrival(long now) {
      if (now - windowStartNanoTime >= WINDOW_NANOS) {
        finishWindow(now);
      }
      arrivalCount++;
      boolean wasRefusing = isRefusing;
      isRefusing = score >= OVERLOAD_SCORE && waiterCount >= maxWaiterCount;
      if (wasRefusing && !isRefusing) {
        // The retries of refused clients look like an overload. Admitting them shows whether the
        // queue still grows.
        score = 0;
        startWindow(now);
      }
      return isRefusing;
    }

    private void finishWindow(long now) {
      boolean hasExcess =
          grantCount >= MIN_GRANT_COUNT
              && arrivalCount - grantCount >= Math.max(MIN_EXCESS_COUNT, grantCount / 8);
      score = Math.clamp(score + (hasExcess ? 1 : -1), 0, MAX_SCORE);
      maxWaiterCount =
          Math.max(
              MIN_REFUSED_QUEUE_LENGTH, grantCount * MAX_WAIT_NANOS / (now - windowStartNanoTime));
      startWindow(now);
    }

    private void startWindow(long now) {
      windowStartNanoTime = now;
      arrivalCount = 0;
      grantCount = 0;
    }
  }
}
