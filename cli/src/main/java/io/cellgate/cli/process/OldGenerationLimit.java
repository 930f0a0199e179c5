package io.cellgate.cli.process;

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

  /** The minimum on a node. A router's larger heap makes its 80 ms collections rarer. */
  private static final long SLACK_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 64, 16L << 20, 96L << 20);

  private final List<MemoryPoolMXBean> pools =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> POOL_NAMES.contains(pool.getName()))
          .toList();

  void collectIfExceeded() {
    for (MemoryPoolMXBean pool : pools) {
      if (pool.getUsage().getUsed() > pool.getCollectionUsage().getUsed() * 3 / 2 + SLACK_BYTES) {
        System.gc();
      }
    }
  }
}
