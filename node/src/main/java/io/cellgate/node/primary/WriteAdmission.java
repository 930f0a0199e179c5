package io.cellgate.node.primary;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.node.service.NodeContext;
import io.cellgate.transport.protocol.TransactionId;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Admits one size class of a primary's writes to memory, oldest transaction first. A waiter leaves
 * the queue when there is room, whatever it waits for next. So none waits for another's locks, and
 * the queue is part of no deadlock.
 */
final class WriteAdmission {
  /** A transaction larger than this waits for memory before small ones do. */
  static final long BULK_BYTES = 32 << 10;

  /** Up to this size, a limited rate of bulk writes is admitted like small ones. */
  static final long MAX_MEDIUM_BYTES = 256 << 10;

  /** Bulk writes wait above this, since the shard's freshness and other writes queue behind it. */
  private static final long MAX_UNAPPLIED_BYTES = 24 << 20;

  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

  private final NodeContext context;
  private final CommitParticipant commits;
  private final boolean isBulk;
  private final NavigableSet<Waiter> waiters =
      new TreeSet<>(
          Comparator.<Waiter, TransactionId>comparing(waiter -> waiter.id)
              .thenComparingLong(waiter -> waiter.sequence));
  private long lastSequence;
  private boolean isPollScheduled;

  WriteAdmission(NodeContext context, CommitParticipant commits, boolean isBulk) {
    this.context = context;
    this.commits = commits;
    this.isBulk = isBulk;
  }

  /** Returns whether there is no room for the writes of {@code id}, or an older one waits. */
  boolean isBlocked(TransactionId id) {
    return isFull() || (!waiters.isEmpty() && waiters.first().id.compareTo(id) < 0);
  }

  /** Runs {@code onAdmitted} in a later task, once {@code id} is not blocked. */
  Cancellable enqueue(TransactionId id, Runnable onAdmitted) {
    Waiter waiter = new Waiter(id, onAdmitted);
    addWaiter(waiter);
    return waiter;
  }

  private boolean isFull() {
    long unappliedBytes = commits.getUnappliedBytes();
    return (isBulk && unappliedBytes > MAX_UNAPPLIED_BYTES)
        // Refusing a PREPARE would not limit the outcomes, since its fence is one too.
        || context.loggedOutcomeMemory().isFull()
        || context.state().getVersions().getMemoryBytes() + unappliedBytes
            > context.historyMemory().getLimitBytes(isBulk ? 1 : 2);
  }

  private void addWaiter(Waiter waiter) {
    waiters.add(waiter);
    schedulePoll();
  }

  private void schedulePoll() {
    if (!isPollScheduled && !waiters.isEmpty()) {
      isPollScheduled = true;
      context.loop().schedule(POLL_INTERVAL_NANOS, this::releaseWaiters);
    }
  }

  /** New requests pass through the same task queue, so they overtake no released waiter. */
  private void releaseWaiters() {
    isPollScheduled = false;
    if (!isFull()) {
      waiters.forEach(
          waiter -> context.primaryQueue().enqueue(context.loop().guardTask(waiter::tryAdmit)));
      waiters.clear();
    }
    schedulePoll();
  }

  private final class Waiter implements Cancellable {
    final TransactionId id;
    final long sequence = ++lastSequence;
    private final Runnable onAdmitted;
    private boolean isCancelled;

    Waiter(TransactionId id, Runnable onAdmitted) {
      this.id = id;
      this.onAdmitted = onAdmitted;
    }

    void tryAdmit() {
      if (isCancelled) {
        return;
      }
      if (isBlocked(id)) {
        addWaiter(this);
      } else {
        onAdmitted.run();
      }
    }

    @Override
    public void cancel() {
      isCancelled = true;
      waiters.remove(this);
    }
  }
}
