package io.cellgate.workload.bench;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.workload.client.SqlErrors;
import io.cellgate.workload.protocol.StacklessSqlException;
import io.cellgate.workload.report.Interval;
import io.cellgate.workload.report.RequestClass;
import io.cellgate.workload.report.TimelineRecorder;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.Consumer;

/** Records the outcomes of one event loop's requests, with latencies from their intended starts. */
final class OutcomeRecorder {
  private final TimelineRecorder timeline;
  private final RunClock clock;
  private final long timeoutNanos;
  private final SQLException timeoutError;
  private final long poolWaitNanos;
  private final SQLException poolWaitError;
  private final Consumer<Throwable> onFatalError;

  OutcomeRecorder(
      TimelineRecorder timeline,
      RunClock clock,
      Duration timeout,
      Duration poolWait,
      Consumer<Throwable> onFatalError) {
    this.timeline = timeline;
    this.clock = clock;
    this.timeoutNanos = timeout.toNanos();
    this.timeoutError =
        new StacklessSqlException(
            "no answer within " + timeout.toMillis() + " ms of the intended start", "HYT00", 0);
    this.poolWaitNanos = poolWait.toNanos();
    this.poolWaitError =
        new StacklessSqlException(
            "no pooled connection within " + poolWait.toMillis() + " ms", "HYT01", 0);
    this.onFatalError = onFatalError;
  }

  long getElapsedNanos() {
    return clock.getElapsedNanos();
  }

  /**
   * Fails a request that has waited for a connection since {@code queuedNanos}, if it has exceeded
   * the request timeout or the pool wait. Returns whether it failed.
   */
  boolean recordIfExpired(Arrival arrival, long queuedNanos) {
    long now = getElapsedNanos();
    boolean hasTimedOut = now - arrival.startNanos() > timeoutNanos;
    if (!hasTimedOut && now - queuedNanos <= poolWaitNanos) {
      return false;
    }
    recordUnsent(arrival, hasTimedOut ? timeoutError : poolWaitError);
    return true;
  }

  void recordSuccess(RequestClass requestClass, String site, long startNanos, int readCount) {
    long latencyNanos = getElapsedNanos() - startNanos;
    if (latencyNanos > timeoutNanos) {
      recordFailure(requestClass, site, startNanos, timeoutError);
    } else {
      timeline.recordSuccess(createKey(requestClass, site, startNanos), readCount, latencyNanos);
    }
  }

  /** Any failure but an SQLException is a malformed answer or a bug, and ends the run. */
  void recordFailure(RequestClass requestClass, String site, long startNanos, Throwable failure) {
    Throwable cause = SqlErrors.unwrapFailure(failure);
    if (cause instanceof SQLException error) {
      timeline.recordError(
          createKey(requestClass, site, startNanos), error, getElapsedNanos() - startNanos);
    } else {
      onFatalError.accept(cause);
    }
  }

  void recordUnsent(Arrival arrival, Throwable failure) {
    RequestStream stream = arrival.stream();
    recordFailure(stream.requestClass(), stream.site(), arrival.startNanos(), failure);
  }

  private static Interval.Key createKey(RequestClass requestClass, String site, long startNanos) {
    int second = Math.toIntExact(Math.floorDiv(startNanos, SECONDS.toNanos(1)));
    return new Interval.Key(second, requestClass, site);
  }
}
