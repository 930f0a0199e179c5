package io.cellgate.router.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.runtime.EventLoop;
import io.cellgate.transport.protocol.NodeLink;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The calls of one event loop that wait for a shard's primary. They share one timer. */
public final class PrimaryWaitQueue {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  private record Waiter(
      @Nullable NodeLink refusingPrimary,
      long deadlineNanoTime,
      BooleanSupplier isInterrupted,
      Runnable task) {}

  private final EventLoop loop;
  private final Supplier<@Nullable NodeLink> findPrimary;
  private List<Waiter> waiters = new ArrayList<>();

  PrimaryWaitQueue(EventLoop loop, Supplier<@Nullable NodeLink> findPrimary) {
    this.loop = loop;
    this.findPrimary = findPrimary;
  }

  /**
   * Runs {@code task} once and later: with a primary other than {@code refusingPrimary}, after the
   * deadline, or on an interrupt.
   */
  public void addWaiter(
      @Nullable NodeLink refusingPrimary,
      long deadlineNanoTime,
      BooleanSupplier isInterrupted,
      Runnable task) {
    enqueue(new Waiter(refusingPrimary, deadlineNanoTime, isInterrupted, task));
  }

  private void enqueue(Waiter waiter) {
    waiters.add(waiter);
    if (waiters.size() == 1) {
      loop.schedule(POLL_INTERVAL_NANOS, this::releaseWaiters);
    }
  }

  private void releaseWaiters() {
    List<Waiter> candidates = waiters;
    waiters = new ArrayList<>();
    NodeLink primary = findPrimary.get();
    long now = loop.nanoTime();
    for (Waiter waiter : candidates) {
      if ((primary != null && !primary.equals(waiter.refusingPrimary()))
          || now - waiter.deadlineNanoTime() > 0
          || waiter.isInterrupted().getAsBoolean()) {
        waiter.task().run();
      } else {
        enqueue(waiter);
      }
    }
  }
}
