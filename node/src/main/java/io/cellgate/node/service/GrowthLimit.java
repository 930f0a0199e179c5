package io.cellgate.node.service;

import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.runtime.ThreadSafe;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds what is allocated between two runs of a task that measures the usage and reduces it. */
public final class GrowthLimit {
  private final EventLoop loop;
  private final long maxGrowthBytes;
  private final Runnable reduceUsage;
  @ThreadSafe private final AtomicLong growthBytes = new AtomicLong();

  public GrowthLimit(EventLoop loop, long maxGrowthBytes, Runnable reduceUsage) {
    this.loop = loop;
    this.maxGrowthBytes = maxGrowthBytes;
    this.reduceUsage = reduceUsage;
  }

  /** Releases are not recorded, so none can be missed: the next run measures what remains. */
  public void recordGrowth(long byteCount) {
    growthBytes.addAndGet(Math.max(0, byteCount));
  }

  /** Must precede each allocation. In a parallel phase, the usage is reduced at its end. */
  public void enforceIfExceeded() {
    if (growthBytes.get() <= maxGrowthBytes) {
      return;
    }
    if (loop.isParallel()) {
      loop.runExclusively(this::enforceIfExceeded);
    } else {
      enforceNow();
    }
  }

  public void enforceNow() {
    growthBytes.set(0);
    reduceUsage.run();
  }
}
