package io.cellgate.node;

import io.cellgate.node.service.NodeContext;
import io.cellgate.replication.ReplicatedLog;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;

/**
 * Holds the requests to a replica that has won an election and does not serve as primary yet, in
 * order. Routers would otherwise poll it with every waiting write.
 */
final class DeferredRequests {
  /** Longer than any deferral. The replica then refuses the request. */
  private static final long TIMEOUT_NANOS = ReplicatedLog.LEASE_NANOS * 5 / 4;

  private record Waiter(Runnable task, long deadlineNanoTime) {}

  private final NodeContext context;
  private final BooleanSupplier isServing;
  private final Deque<Waiter> waiters = new ArrayDeque<>(0);

  DeferredRequests(NodeContext context, BooleanSupplier isServing) {
    this.context = context;
    this.isServing = isServing;
  }

  void submitRequest(Runnable task) {
    if (waiters.isEmpty() && !isDeferring()) {
      task.run();
    } else {
      waiters.addLast(new Waiter(task, context.loop().nanoTime() + TIMEOUT_NANOS));
    }
  }

  /** Must be called when the replica starts serving, and periodically. */
  void releaseRequests() {
    while (!waiters.isEmpty()
        && (!isDeferring()
            || context.loop().nanoTime() - waiters.getFirst().deadlineNanoTime() >= 0)) {
      waiters.removeFirst().task().run();
    }
  }

  private boolean isDeferring() {
    return !isServing.getAsBoolean() && context.spec().equals(context.log().findPrimary());
  }
}
