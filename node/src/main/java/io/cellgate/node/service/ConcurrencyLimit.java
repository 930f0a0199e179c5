package io.cellgate.node.service;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.runtime.ThreadSafe;
import java.util.LinkedHashSet;
import java.util.function.Consumer;

/**
 * A fair semaphore for one event loop, whose waiters are callbacks. A permit is released
 * exclusively, since the next waiter can belong to any partition.
 */
@ThreadSafe
public final class ConcurrencyLimit {
  private final LinkedHashSet<Permit> waiting = new LinkedHashSet<>();
  private int availableCount;

  public ConcurrencyLimit(int permitCount) {
    this.availableCount = permitCount;
  }

  public synchronized boolean isExhausted() {
    return availableCount == 0;
  }

  public synchronized int getWaitingCount() {
    return waiting.size();
  }

  private synchronized boolean acquireOrWait(Permit permit) {
    if (availableCount == 0) {
      waiting.add(permit);
      return false;
    }
    availableCount--;
    return true;
  }

  private synchronized void removeWaiter(Permit permit) {
    waiting.remove(permit);
  }

  private void releasePermit() {
    availableCount++;
    if (!waiting.isEmpty()) {
      waiting.removeFirst().request();
    }
  }

  /** A request for a permit. Cancelling it releases the permit, or ends the wait for it. */
  final class Permit implements Cancellable {
    private final EventLoop loop;
    private final Consumer<Permit> onGranted;
    private final Consumer<Permit> onCancelled;
    private boolean granted;

    Permit(EventLoop loop, Consumer<Permit> onGranted, Consumer<Permit> onCancelled) {
      this.loop = loop;
      this.onGranted = onGranted;
      this.onCancelled = onCancelled;
    }

    void request() {
      if (acquireOrWait(this)) {
        granted = true;
        onGranted.accept(this);
      }
    }

    @Override
    public void cancel() {
      onCancelled.accept(this);
      removeWaiter(this);
      if (granted) {
        granted = false;
        loop.runExclusively(ConcurrencyLimit.this::releasePermit);
      }
    }
  }
}
