package io.cellgate.router.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.EventLoop;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Limits how long a router may trust its cached accounts. A statement that removes rights outwaits
 * the lease of a router that does not confirm the change. Thread-safe.
 */
final class AccountLease {
  /** Long enough to span a failover. */
  private static final long DURATION_NANOS = MILLISECONDS.toNanos(4500);

  /** The duration on another process's clock, whose rate can differ by 2%. */
  static final long MAX_REMOTE_DURATION_NANOS = DURATION_NANOS + DURATION_NANOS / 25;

  private static final long RENEWAL_TIMEOUT_NANOS = SECONDS.toNanos(4);
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  private final LongSupplier proofClock;

  /** The cached catalog has every change that was acknowledged before this time. */
  private final AtomicLong startTime;

  AccountLease(LongSupplier proofClock) {
    this.proofClock = proofClock;
    this.startTime = new AtomicLong(proofClock.getAsLong() - DURATION_NANOS);
  }

  long getTime() {
    return proofClock.getAsLong();
  }

  long getAgeNanos() {
    return getTime() - startTime.get();
  }

  boolean isValid() {
    return getAgeNanos() < DURATION_NANOS;
  }

  /** Records that the cached catalog has every change acknowledged before {@code time}. */
  void renewFrom(long time) {
    startTime.updateAndGet(previous -> time - previous > 0 ? time : previous);
  }

  /** Returns the age of the lease once it is valid, or fails with error 9001. */
  void waitUntilValid(EventLoop loop, Callback<Long> callback) {
    pollUntil(loop.nanoTime() + RENEWAL_TIMEOUT_NANOS, loop, callback);
  }

  private void pollUntil(long deadlineNanos, EventLoop loop, Callback<Long> callback) {
    if (isValid()) {
      callback.onSuccess(getAgeNanos());
    } else if (loop.nanoTime() - deadlineNanos < 0) {
      loop.schedule(POLL_INTERVAL_NANOS, () -> pollUntil(deadlineNanos, loop, callback));
    } else {
      callback.onFailure(
          ClusterError.NOT_FRESH.toException(
              "Refused: this router reaches no current replica to check the account's rights"));
    }
  }
}
