package io.cellgate.server.config;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.Predicate;

/** Resolves {@code node_cache_mib}. See journal/engine-sizes.md. */
public final class CacheSize {
  /** The value with which the size follows from the host. */
  public static final int AUTOMATIC = 0;

  /** The rest is for the heaps and the page cache, which holds the tables compressed. */
  private static final int HOST_BYTES_PER_CACHE_BYTE = 4;

  private CacheSize() {}

  /** Returns the total size of the caches of the node {@code nodeId}, which is this process. */
  public static long computeBytes(ClusterConfig config, String nodeId) {
    // In a container, this is the container's limit.
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return computeBytes(config, nodeId, memoryBytes, Hosts::isLocal);
  }

  /** {@code isLocalAddress} gets no names, so that a start does not wait for DNS. */
  static long computeBytes(
      ClusterConfig config, String nodeId, long hostMemoryBytes, Predicate<String> isLocalAddress) {
    long mebibytes = config.getSettings().nodeCacheMebibytes();
    if (mebibytes != AUTOMATIC) {
      return mebibytes << 20;
    }
    String ownHost = Hosts.canonicalize(config.getProcess(nodeId).host());
    long nodeCount =
        config.getNodes().stream()
            .map(node -> Hosts.canonicalize(node.host()))
            .filter(host ->
                host.equals(ownHost)
                    || Hosts.isLoopback(host)
                    || (Hosts.isLiteral(host) && isLocalAddress.test(host)))
            .count();
    return hostMemoryBytes / HOST_BYTES_PER_CACHE_BYTE / Math.max(1, nodeCount);
  }
}
