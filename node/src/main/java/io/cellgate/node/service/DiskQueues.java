package io.cellgate.node.service;

import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.EventLoop;

/**
 * The queues in which one class of request waits for the disk.
 *
 * @param point reads of single keys
 * @param bulk scans and reads of many keys, apart so that they delay no read of a single key
 * @param memory the rows that both have loaded
 */
public record DiskQueues(DiskQueue point, DiskQueue bulk, LoadedRowMemory memory) {
  private static final int POINT_THREADS_PER_BULK_THREAD = 4;

  static DiskQueues create(
      EventLoop loop, int maxPointThreads, int capacity, long memoryBytes, Counters counters) {
    LoadedRowMemory memory = new LoadedRowMemory(memoryBytes, loop);
    int maxBulkThreads = maxPointThreads / POINT_THREADS_PER_BULK_THREAD;
    return new DiskQueues(
        new DiskQueue(loop, maxPointThreads, capacity, memory, counters),
        new DiskQueue(loop, maxBulkThreads, capacity, memory, counters),
        memory);
  }
}
