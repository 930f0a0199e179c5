package io.cellgate.node.service;

import io.cellgate.core.runtime.Cancellable;
import java.util.LinkedHashSet;
import java.util.function.Consumer;

/** A fair semaphore for one event loop, whose waiters are callbacks. */
public final class ConcurrencyLimit {
  private final LinkedHashSet<Permit> waiting = new LinkedHashSet<>();
  private int availableCount;

  public ConcurrencyLimit(int permitCount) {
    this.availableCount = permitCount;
  }

  public boolean isExhausted() {
    return availableCount == 0;
  }

  public int getWaitingCount() {
    return waiting.size();
  }

  /** A request for a permit. Cancelling it releases the permit, or ends the wait for it. */
  final class Permit implements Cancellable {
    private final Consumer<Permit> onGranted;
    private final Consumer<Permit> onCancelled;
    private boolean granted;

    Permit(Consumer<Permit> onGranted, Consumer<Permit> onCancelled) {
      this.onGranted = onGranted;
      this.onCancelled = onCancelled;
    }

    void request() {
      if (isExhausted()) {
        waiting.add(this);
      } else {
        availableCount--;
        granted = true;
        onGranted.accept(this);
      }
    }

    @Override
    public void cancel() {
      onCancelled.accept(this);
      waiting.remove(this);
      if (granted) {
        granted = false;
        availableCount++;
        if (!waiting.isEmpty()) {
          waiting.removeFirst().request();
        }
      }
    }
  }
}
