package io.cellgate.server.process;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** The CPU and memory that this process uses. */
final class ResourceUsage {
  private static final Path PROCESS_STATUS_FILE = Path.of("/proc/self/status");

  private ResourceUsage() {}

  static long getCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }

  static int getThreadCount() {
    return ManagementFactory.getThreadMXBean().getThreadCount();
  }

  static long getResidentBytes() {
    try {
      return Files.readAllLines(PROCESS_STATUS_FILE).stream()
          .filter(line -> line.startsWith("VmRSS:"))
          .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException _) {
      return 0;
    }
  }

  static long getHeapAfterGcBytes() {
    long byteCount = 0;
    for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
      if (pool.getType() == MemoryType.HEAP) {
        // The old generation changes in every collection, but records only full ones.
        boolean isOld = pool.isUsageThresholdSupported() && !pool.getName().equals("Shenandoah");
        byteCount += (isOld ? pool.getUsage() : pool.getCollectionUsage()).getUsed();
      }
    }
    return byteCount;
  }
}
