package io.cellgate.router.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.EventLoop;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the new work that one event loop has no time for. A request waits in its socket for as
 * long as the loop takes over the previous batch of ready connections, so an overloaded loop limits
 * the time in which each batch admits work. See journal/overload.md.
 */
final class AdmissionControl {
  /** Long batches cost less per request, so only longer ones than this are a sign of overload. */
  private static final long LONG_BATCH_NANOS = MILLISECONDS.toNanos(50);

  /** Under overload, batches must be short, because a refusal too waits for its batch. */
  private static final long BATCH_BUDGET_NANOS = MILLISECONDS.toNanos(25);

  /**
   * When refusals alone fill a batch, this part of it still admits work, so writes never starve.
   */
  private static final int MIN_ADMITTED_SHARE_DIVISOR = 4;

  /** A loop that runs long batches for this long is not just absorbing a burst. */
  private static final long BURST_NANOS = SECONDS.toNanos(2);

  /** Even an overloaded loop runs a few short batches between its long ones. */
  private static final long MAX_LONG_BATCH_GAP_NANOS = MILLISECONDS.toNanos(100);

  /** Overload ends once no request has been refused for this long. */
  private static final long OVERLOAD_END_NANOS = MILLISECONDS.toNanos(500);

  /** So few requests are not a queue, however long they take: a bulk INSERT exceeds the budget. */
  private static final int MIN_ADMITTED_COUNT = 8;

  /** The budgets while the cluster is recovering. Writes are shed first. */
  private static final long RECOVERY_WRITE_BUDGET_NANOS = MILLISECONDS.toNanos(500);

  private static final long RECOVERY_READ_BUDGET_NANOS = SECONDS.toNanos(2);

  private final EventLoop loop;
  private final BooleanSupplier isClusterRecovering;
  private final Runnable finishBatchTask = this::finishBatch;
  private int batchRequestCount;
  private long batchStartNanoTime;
  private long lastLongBatchNanoTime;
  private long lastExcessNanoTime;
  private long backlogNanos;
  private long budgetNanos;
  private boolean isOverloaded;

  AdmissionControl(EventLoop loop, BooleanSupplier isClusterRecovering) {
    this.loop = loop;
    this.isClusterRecovering = isClusterRecovering;
  }

  /** Returns null if a statement or transaction may start, or else the error that refuses it. */
  @Nullable DatabaseException findRefusal(boolean writes) {
    if (++batchRequestCount == 1) {
      // Tasks run after all ready connections have been read.
      batchStartNanoTime = loop.nanoTime();
      isOverloaded &= batchStartNanoTime - lastExcessNanoTime < OVERLOAD_END_NANOS;
      loop.execute(finishBatchTask);
    } else if (isOverloaded
        && batchRequestCount > MIN_ADMITTED_COUNT
        && loop.nanoTime() - batchStartNanoTime > getBudgetNanos(writes)) {
      lastExcessNanoTime = loop.nanoTime();
      return ClusterError.OVERLOADED.toException("Refused: the router is overloaded");
    }
    return null;
  }

  private long getBudgetNanos(boolean writes) {
    if (!isClusterRecovering.getAsBoolean()) {
      return budgetNanos;
    }
    return writes ? RECOVERY_WRITE_BUDGET_NANOS : RECOVERY_READ_BUDGET_NANOS;
  }

  private void finishBatch() {
    batchRequestCount = 0;
    long now = loop.nanoTime();
    long durationNanos = now - batchStartNanoTime;
    budgetNanos = Math.max(BATCH_BUDGET_NANOS, durationNanos / MIN_ADMITTED_SHARE_DIVISOR);
    if (durationNanos <= LONG_BATCH_NANOS) {
      return;
    }
    if (batchStartNanoTime - lastLongBatchNanoTime > MAX_LONG_BATCH_GAP_NANOS) {
      backlogNanos = 0;
    }
    lastLongBatchNanoTime = now;
    // One long pause, of the collector or the whole process, is not overload.
    backlogNanos += Math.min(durationNanos, BURST_NANOS / 4);
    if (backlogNanos >= BURST_NANOS) {
      isOverloaded = true;
      lastExcessNanoTime = now;
    }
  }
}
