package io.cellgate.workload.bench;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's retries after error 9002, with the limit and the delay of docs/clients.md. The
 * refused attempt counts as refused, and its retry as another request.
 */
final class RetryQueue {
  private static final int MAX_RETRY_COUNT = 2;
  private static final long MAX_DELAY_NANOS = SECONDS.toNanos(1);

  private final RandomGenerator random;
  private final Queue<Arrival> retries =
      new PriorityQueue<>(Comparator.comparingLong(Arrival::startNanos));

  RetryQueue(RandomGenerator random) {
    this.random = random;
  }

  /**
   * Adds a retry of {@code refused}, unless it has had its last attempt or its stream ends first.
   */
  void addRetry(Arrival refused, long nowNanos) {
    long startNanos = nowNanos + random.nextLong(MAX_DELAY_NANOS);
    if (refused.retryCount() < MAX_RETRY_COUNT && startNanos < refused.stream().end().toNanos()) {
      retries.add(
          new Arrival(refused.stream(), refused.poolSpec(), startNanos, refused.retryCount() + 1));
    }
  }

  /** Removes and returns a retry whose start is at or before {@code nowNanos}, if there is one. */
  @Nullable Arrival pollDueRetry(long nowNanos) {
    return getNextStartNanos() <= nowNanos ? retries.remove() : null;
  }

  /** Returns {@link Long#MAX_VALUE} if the queue is empty. */
  long getNextStartNanos() {
    Arrival next = retries.peek();
    return next == null ? Long.MAX_VALUE : next.startNanos();
  }

  boolean isEmpty() {
    return retries.isEmpty();
  }
}
