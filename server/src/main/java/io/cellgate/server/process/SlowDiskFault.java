package io.cellgate.server.process;

import io.cellgate.storage.DiskDelay;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** The injected delay of a node's disk, which serves the log and all engines one at a time. */
final class SlowDiskFault implements DiskDelay {
  /** How soon a waiting operation notices that the fault has ended. */
  private static final long POLL_INTERVAL_NANOS = 20_000_000;

  private final AtomicLong idleNanoTime = new AtomicLong(System.nanoTime());
  private volatile long delayNanos;

  void setDelay(long newDelayNanos) {
    if (newDelayNanos != delayNanos) {
      idleNanoTime.set(System.nanoTime());
      delayNanos = newDelayNanos;
    }
  }

  @Override
  public boolean isEnabled() {
    return delayNanos > 0;
  }

  @Override
  public void delayOperation() {
    long durationNanos = delayNanos;
    if (durationNanos == 0) {
      return;
    }
    long now = System.nanoTime();
    long endNanoTime =
        idleNanoTime.updateAndGet(idle -> now + Math.max(0, idle - now) + durationNanos);
    while (isEnabled() && System.nanoTime() - endNanoTime < 0) {
      LockSupport.parkNanos(Math.min(POLL_INTERVAL_NANOS, endNanoTime - System.nanoTime()));
    }
  }
}
