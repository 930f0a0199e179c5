package io.cellgate.router.cluster;

import io.cellgate.core.runtime.EventLoop;
import io.cellgate.router.routing.ClusterMonitor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * One event loop's requests that wait for the monitor's positions, and wake when it updates them.
 */
public final class ProgressWaiters {
  private record Waiter(BooleanSupplier condition, Runnable action, long deadlineNanoTime) {}

  private final EventLoop loop;
  private final ClusterMonitor monitor;

  /** Each belongs to one statement. */
  private List<Waiter> waiters = new ArrayList<>();

  ProgressWaiters(EventLoop loop, ClusterMonitor monitor) {
    this.loop = loop;
    this.monitor = monitor;
  }

  /**
   * Runs {@code action} as soon as {@code condition} holds, which may be at once, or else after
   * {@link ReplicaCall#TIMEOUT_NANOS}: no position advances on a router that is cut off.
   */
  public void runWhen(BooleanSupplier condition, Runnable action) {
    checkWaiter(new Waiter(condition, action, loop.nanoTime() + ReplicaCall.TIMEOUT_NANOS));
  }

  private void checkWaiter(Waiter waiter) {
    if (waiter.condition().getAsBoolean() || loop.nanoTime() - waiter.deadlineNanoTime() >= 0) {
      waiter.action().run();
      return;
    }
    waiters.add(waiter);
    if (waiters.size() == 1) {
      monitor.runAfterNextUpdate(() -> loop.execute(this::checkWaiters));
    }
  }

  private void checkWaiters() {
    List<Waiter> checked = waiters;
    waiters = new ArrayList<>();
    checked.forEach(this::checkWaiter);
  }
}
