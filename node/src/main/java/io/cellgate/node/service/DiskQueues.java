package io.cellgate.node.service;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.EventLoop;

/**
 * The queues in which one class of request waits for the disk.
 *
 * @param point reads of single keys
 * @param bulk scans and reads of many keys, apart so that they delay no read of a single key
 */
public record DiskQueues(DiskQueue point, DiskQueue bulk) {
  /** Bounds the disk's queue, and so how long each operation of a log sync waits behind reads. */
  private static final long SLOW_POINT_READ_NANOS = MILLISECONDS.toNanos(4);

  /** Above the time in which a healthy disk reads the largest page of a scan. */
  private static final long SLOW_BULK_READ_NANOS = MILLISECONDS.toNanos(20);

  private static final int POINT_THREADS_PER_BULK_THREAD = 4;

  static DiskQueues create(EventLoop loop, int maxPointThreads, int capacity, Counters counters) {
    int maxBulkThreads = maxPointThreads / POINT_THREADS_PER_BULK_THREAD;
    return new DiskQueues(
        new DiskQueue(loop, maxPointThreads, capacity, SLOW_POINT_READ_NANOS, counters),
        new DiskQueue(loop, maxBulkThreads, capacity, SLOW_BULK_READ_NANOS, counters));
  }
}
