package io.cellgate.router.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.EventLoop;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the new work that one event loop has no time for. A request waits in its socket for as
 * long as the loop takes over the previous batch of ready connections. Open-loop overload is shed
 * by {@link QueueDelayLimit}. Closed-loop clients, and all clients during a recovery, queue
 * instead, up to a budget for each batch. See journal/overload.md.
 */
public final class AdmissionControl {
  /** The time in which a batch admits work once the loop has a backlog. Writes are shed first. */
  private static final long WRITE_BUDGET_NANOS = MILLISECONDS.toNanos(500);

  private static final long READ_BUDGET_NANOS = SECONDS.toNanos(2);

  /** So few requests are not a queue, however long they take: a bulk INSERT exceeds the budget. */
  private static final int MIN_ADMITTED_COUNT = 8;

  private static final long LONG_BATCH_NANOS = MILLISECONDS.toNanos(50);

  /** A loop that runs long batches for this long has a backlog, and is not absorbing a burst. */
  private static final long BURST_NANOS = SECONDS.toNanos(2);

  /** Even a loop with a backlog runs a few short batches between its long ones. */
  private static final long MAX_LONG_BATCH_GAP_NANOS = MILLISECONDS.toNanos(100);

  private final DatabaseException refusal =
      ClusterError.OVERLOADED.toException("Refused: the router is overloaded");
  private final EventLoop loop;
  private final QueueDelayLimit queueDelayLimit;
  private final BooleanSupplier isClusterRecovering;
  private final Runnable finishBatchTask = this::finishBatch;
  private int batchRequestCount;
  private long batchStartNanoTime;
  private long lastLongBatchNanoTime;
  private long backlogNanos;

  public AdmissionControl(EventLoop loop, BooleanSupplier isClusterRecovering) {
    this.loop = loop;
    this.queueDelayLimit = new QueueDelayLimit(loop.nanoTime());
    this.isClusterRecovering = isClusterRecovering;
  }

  /** Counts a client's command that came {@code thinkTimeNanos} after its previous response. */
  public void recordCommand(long thinkTimeNanos) {
    queueDelayLimit.recordCommand(thinkTimeNanos);
  }

  public void recordLogin() {
    queueDelayLimit.recordLogin();
  }

  /** Returns null if a statement or transaction may start, or else the error that refuses it. */
  public @Nullable DatabaseException findRefusal(boolean writes) {
    if (++batchRequestCount == 1) {
      startBatch();
      return null;
    }
    if (queueDelayLimit.isOverloaded() && !isClusterRecovering.getAsBoolean()) {
      return queueDelayLimit.tryAdmit(writes, getElapsedNanos()) ? null : refusal;
    }
    boolean exceedsBudget =
        backlogNanos >= BURST_NANOS
            && batchRequestCount > MIN_ADMITTED_COUNT
            && getElapsedNanos() > (writes ? WRITE_BUDGET_NANOS : READ_BUDGET_NANOS);
    return exceedsBudget ? refusal : null;
  }

  private long getElapsedNanos() {
    return loop.nanoTime() - batchStartNanoTime;
  }

  private void startBatch() {
    batchStartNanoTime = loop.nanoTime();
    if (batchStartNanoTime - lastLongBatchNanoTime > MAX_LONG_BATCH_GAP_NANOS) {
      backlogNanos = 0;
    }
    // Tasks run after all ready connections have been read.
    loop.execute(finishBatchTask);
  }

  private void finishBatch() {
    long now = loop.nanoTime();
    long durationNanos = now - batchStartNanoTime;
    queueDelayLimit.recordBatch(batchRequestCount, durationNanos, now);
    batchRequestCount = 0;
    if (durationNanos > LONG_BATCH_NANOS) {
      lastLongBatchNanoTime = now;
      // One long pause, of the collector or the whole process, is not a backlog.
      backlogNanos += Math.min(durationNanos, BURST_NANOS / 4);
    }
  }
}
