package io.cellgate.node.primary;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.codec.ByteKey;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Refuses new waiters for a key whose queue keeps growing although its lock is being granted. The
 * waiters behind one long holder, and those of a fixed number of clients, are not an overload: they
 * wait until their lock wait timeout, as in InnoDB.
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

  void addWaiter(ByteKey key) {
    queues.computeIfAbsent(key, _ -> new KeyQueue(nanoTime.getAsLong())).waiterCount++;
  }

  void removeWaiter(ByteKey key, boolean isGranted) {
    queues.computeIfPresent(
        key,
        (_, queue) -> {
          queue.grantCount += isGranted ? 1 : 0;
          return --queue.waiterCount == 0 ? null : queue;
        });
  }

  private static final class KeyQueue {
    int waiterCount;
    int grantCount;
    private int arrivalCount;
    private int score;
    private boolean isRefusing;
    private long maxWaiterCount;
    private long windowStartNanoTime;

    KeyQueue(long now) {
      windowStartNanoTime = now;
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
