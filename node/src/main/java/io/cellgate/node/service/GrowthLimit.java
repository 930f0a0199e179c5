package io.cellgate.node.service;

/** Bounds what is allocated between two runs of a task that measures the usage and reduces it. */
public final class GrowthLimit {
  private final long maxGrowthBytes;
  private final Runnable reduceUsage;
  private long growthBytes;

  public GrowthLimit(long maxGrowthBytes, Runnable reduceUsage) {
    this.maxGrowthBytes = maxGrowthBytes;
    this.reduceUsage = reduceUsage;
  }

  /** Releases are not recorded, so none can be missed: the next run measures what remains. */
  public void recordGrowth(long byteCount) {
    growthBytes += Math.max(0, byteCount);
  }

  /** Must precede each allocation. */
  public void enforceIfExceeded() {
    if (growthBytes > maxGrowthBytes) {
      enforceNow();
    }
  }

  public void enforceNow() {
    growthBytes = 0;
    reduceUsage.run();
  }
}
