package io.cellgate.server.process;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.List;
import java.util.Set;

/**
 * Keeps the old generation near its live size. The serial and parallel collectors otherwise let it
 * grow to the maximum heap before they collect it, and the nodes on a machine cannot all have their
 * maximum at once. See journal/process-footprint.md.
 */
final class OldGenerationLimit {
  private static final Set<String> POOL_NAMES = Set.of("Tenured Gen", "PS Old Gen");

  /** More growth than this between two checks is a burst, such as a large transaction. */
  private static final long BURST_BYTES = 4L << 20;

  /** A burst lasts for this many checks after its last growth. */
  private static final int BURST_CHECK_COUNT = 3;

  /** During a burst, the limit is this many times higher. */
  private static final int BURST_FACTOR = 3;

  /** A router that used more CPU between two checks is busy, and a pause would delay many reads. */
  private static final long BUSY_CPU_NANOS = MILLISECONDS.toNanos(500);

  private final List<MemoryPoolMXBean> pools =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> POOL_NAMES.contains(pool.getName()))
          .toList();

  private final long slackBytes;
  private final boolean isRouter;
  private long lastCpuNanos;
  private long lastUsedBytes;
  private int remainingBurstChecks;

  /** A node's default heap gives the least slack. More makes a router's 80 ms collections rarer. */
  OldGenerationLimit(long maxHeapBytes, boolean isRouter) {
    this.isRouter = isRouter;
    this.slackBytes = Math.clamp(maxHeapBytes / (isRouter ? 64 : 128), 16L << 20, 96L << 20);
  }

  void collectIfExceeded() {
    if (isRouter) {
      recordCpuTime(ResourceUsage.getCpuNanos());
    }
    for (MemoryPoolMXBean pool : pools) {
      if (shouldCollect(pool.getUsage().getUsed(), pool.getCollectionUsage().getUsed())) {
        System.gc();
        lastUsedBytes = pool.getUsage().getUsed();
      }
    }
  }

  /** Treats a busy period as a burst. The clients of a lost site fill the slack within seconds. */
  void recordCpuTime(long cpuNanos) {
    if (cpuNanos - lastCpuNanos > BUSY_CPU_NANOS) {
      remainingBurstChecks = BURST_CHECK_COUNT;
    }
    lastCpuNanos = cpuNanos;
  }

  /** A burst's objects are still live, so a collection would free little and delay its commit. */
  boolean shouldCollect(long usedBytes, long liveBytes) {
    remainingBurstChecks =
        usedBytes - lastUsedBytes > BURST_BYTES
            ? BURST_CHECK_COUNT
            : Math.max(0, remainingBurstChecks - 1);
    lastUsedBytes = usedBytes;
    long limitBytes = liveBytes * 3 / 2 + slackBytes;
    return usedBytes > limitBytes * (remainingBurstChecks > 0 ? BURST_FACTOR : 1);
  }
}
