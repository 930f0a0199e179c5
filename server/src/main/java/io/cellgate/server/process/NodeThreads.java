package io.cellgate.server.process;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.runtime.HelperThreads;
import io.cellgate.core.runtime.PartitionedLoop;

/**
 * Resolves {@code node_threads}. A node has that many partitions, and uses a thread for each only
 * while its load needs that. See journal/node-partitions.md.
 */
final class NodeThreads {
  /** More would gain little, since the sockets and the log have one thread. */
  private static final int MAX_AUTOMATIC_COUNT = 8;

  /** Fewer replicas would load the partitions, and fill their row caches, too unevenly. */
  private static final int MIN_REPLICAS_PER_PARTITION = 4;

  /** The values that one statement computes take up to 96 MiB, which no budget counts. */
  private static final long MIN_HEAP_BYTES_PER_THREAD = 512 << 20;

  /**
   * A thread that wakes has cold caches, so it must get this much work. A stress test sets 0, which
   * makes every phase of two partitions parallel and costs CPU.
   */
  private static final long MIN_THREAD_NANOS =
      Math.max(1, MICROSECONDS.toNanos(Integer.getInteger("cellgate.minThreadMicros", 700)));

  private final int partitionCount;
  private final HelperThreads helpers;

  /** A {@code configuredCount} of 0 lets the host's cores and the other arguments decide. */
  NodeThreads(int configuredCount, int replicaCount, long heapBytes, Counters counters) {
    partitionCount =
        computeCount(
            configuredCount, replicaCount, Runtime.getRuntime().availableProcessors(), heapBytes);
    helpers = new HelperThreads("node-helper", partitionCount, MIN_THREAD_NANOS, counters);
  }

  static int computeCount(int configuredCount, int replicaCount, int coreCount, long heapBytes) {
    return configuredCount > 0
        ? Math.clamp(replicaCount, 1, configuredCount)
        : Math.clamp(
            Math.min(
                replicaCount / MIN_REPLICAS_PER_PARTITION, heapBytes / MIN_HEAP_BYTES_PER_THREAD),
            1,
            Math.min(coreCount, MAX_AUTOMATIC_COUNT));
  }

  /** Must be called on {@code loop}. */
  PartitionedLoop divideLoop(EventLoop loop) {
    return new PartitionedLoop(loop, partitionCount, helpers);
  }
}
