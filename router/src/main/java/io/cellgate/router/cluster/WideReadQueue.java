package io.cellgate.router.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Limits the outstanding requests of one event loop's wide batches on replicas. A node that refuses
 * one request discards the work of all other shards, so the excess waits here, and is refused
 * before it has cost anything. See journal/overload-recovery.md.
 */
public final class WideReadQueue {
  /** A batch with this many first pages is wide. */
  public static final int MIN_REQUEST_COUNT = 16;

  private static final int MAX_OUTSTANDING_COUNT = 4096;

  /** A program with fewer outstanding requests passes the waiters, up to twice the limit in all. */
  private static final int PROGRAM_SHARE = MAX_OUTSTANDING_COUNT / 8;

  private static final long MAX_WAIT_NANOS = SECONDS.toNanos(1);

  private final DatabaseException refusal =
      ClusterError.OVERLOADED.toException(
          "Refused: the router has too many statements that read %d or more shards"
              .formatted(MIN_REQUEST_COUNT));
  private final EventLoop loop;
  private final SequencedMap<Long, Waiter> waiters = new LinkedHashMap<>();
  private final Map<Integer, Integer> outstandingCountsByProgram = new HashMap<>();
  private long lastSequence;
  private int outstandingCount;
  private boolean isStartScheduled;

  private record Waiter(BooleanSupplier isCancelled, Runnable start, Cancellable timeout) {}

  WideReadQueue(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * Runs {@code start} at once or in the order of arrival, or else {@code onRefusal}. {@code start}
   * must call {@link #recordRequests} before it returns.
   */
  public void submitBatch(
      int programHash,
      BooleanSupplier isCancelled,
      Runnable start,
      Consumer<DatabaseException> onRefusal) {
    if ((waiters.isEmpty() && outstandingCount < MAX_OUTSTANDING_COUNT)
        || (outstandingCountsByProgram.getOrDefault(programHash, 0) < PROGRAM_SHARE
            && outstandingCount < 2 * MAX_OUTSTANDING_COUNT)) {
      start.run();
      return;
    }
    long sequence = ++lastSequence;
    Cancellable timeout =
        loop.schedule(
            MAX_WAIT_NANOS,
            () -> {
              waiters.remove(sequence);
              if (!isCancelled.getAsBoolean()) {
                onRefusal.accept(refusal);
              }
            });
    waiters.put(sequence, new Waiter(isCancelled, start, timeout));
  }

  public void recordRequests(int programHash, int requestCount) {
    outstandingCountsByProgram.merge(programHash, requestCount, Integer::sum);
    outstandingCount += requestCount;
  }

  public void recordReply(int programHash) {
    outstandingCountsByProgram.computeIfPresent(
        programHash, (_, count) -> count == 1 ? null : count - 1);
    if (--outstandingCount < MAX_OUTSTANDING_COUNT && !waiters.isEmpty() && !isStartScheduled) {
      isStartScheduled = true;
      loop.execute(this::startWaiters);
    }
  }

  private void startWaiters() {
    isStartScheduled = false;
    while (outstandingCount < MAX_OUTSTANDING_COUNT && !waiters.isEmpty()) {
      Waiter waiter = waiters.pollFirstEntry().getValue();
      waiter.timeout.cancel();
      if (!waiter.isCancelled.getAsBoolean()) {
        waiter.start.run();
      }
    }
  }
}
