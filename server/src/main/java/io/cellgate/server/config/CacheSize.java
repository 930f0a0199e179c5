package io.cellgate.server.config;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** Resolves {@code node_cache_mib}. See journal/engine-sizes.md. */
public final class CacheSize {
  /** The value with which the size follows from the host. */
  public static final int AUTOMATIC = 0;

  /** The rest is for the heaps and the page cache, which holds the tables compressed. */
  private static final int HOST_BYTES_PER_CACHE_BYTE = 4;

  private CacheSize() {}

  /** Returns the size of the block cache of the node {@code nodeId}, which is this process. */
  public static long computeBytes(ClusterConfig config, String nodeId) {
    // In a container, this is the container's limit.
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return computeBytes(config, nodeId, memoryBytes);
  }

  static long computeBytes(ClusterConfig config, String nodeId, long hostMemoryBytes) {
    long mebibytes = config.getSettings().nodeCacheMebibytes();
    if (mebibytes != AUTOMATIC) {
      return mebibytes << 20;
    }
    String host = getHostName(config.getProcess(nodeId));
    long nodeCount =
        config.getNodes().stream().filter(node -> getHostName(node).equals(host)).count();
    return hostMemoryBytes / HOST_BYTES_PER_CACHE_BYTE / Math.max(1, nodeCount);
  }

  private static String getHostName(ProcessConfig process) {
    return Hosts.isLoopback(process.host()) ? "localhost" : Hosts.canonicalize(process.host());
  }
}
