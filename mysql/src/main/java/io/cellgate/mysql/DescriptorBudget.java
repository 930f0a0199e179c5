package io.cellgate.mysql;

import com.sun.management.UnixOperatingSystemMXBean;
import io.cellgate.core.runtime.SharedBudget;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * The file descriptors that clients can make a server hold: their connections, and the files of
 * their cursors. It leaves the process those that it needs for anything else. Thread-safe.
 */
public final class DescriptorBudget {
  /** For connections to nodes and from operators, files, and connections that are being refused. */
  static final int RESERVED_COUNT = 128;

  /** One connection can open thousands of cursors, which must leave room for connections. */
  private static final int DESCRIPTORS_PER_FILE = 4;

  private final LongSupplier limit;
  private final IntSupplier openCount;
  private int acquiredCount;
  private int otherCount;

  /** Of {@link #acquiredCount}, those for files. */
  private int fileCount;

  private final Map<Long, Integer> fileCountsByOwner = new HashMap<>();

  /** {@code openCount} counts all descriptors of the process, or returns -1 if it cannot. */
  DescriptorBudget(LongSupplier limit, IntSupplier openCount) {
    this.limit = limit;
    this.openCount = openCount;
    countOtherDescriptors();
  }

  /** The budget follows the process's limit, which {@code prlimit} can change at any time. */
  public static DescriptorBudget createForProcess() {
    return new DescriptorBudget(
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            ? system::getMaxFileDescriptorCount
            : () -> Long.MAX_VALUE,
        () -> {
          // getOpenFileDescriptorCount would throw an InternalError when no descriptor is free.
          String[] names = new File("/dev/fd").list();
          return names == null ? -1 : names.length;
        });
  }

  /** Measures what the process holds besides. Takes milliseconds, so it is not for event loops. */
  public void countOtherDescriptors() {
    int acquiredBefore = getAcquiredCount();
    int totalCount = openCount.getAsInt();
    synchronized (this) {
      if (totalCount >= 0) {
        otherCount = Math.max(0, totalCount - Math.max(acquiredBefore, acquiredCount));
      }
    }
  }

  public synchronized boolean tryAcquire() {
    boolean isGranted = acquiredCount < getCapacity();
    acquiredCount += isGranted ? 1 : 0;
    return isGranted;
  }

  public synchronized void release() {
    acquiredCount--;
  }

  /** Returns how many of {@code capacity} connections are kept for accounts that hold few. */
  public static long computeLoginReserve(long capacity) {
    return capacity / 16;
  }

  /** Returns how many connections the open files of cursors leave room for. */
  public synchronized long getConnectionCapacity() {
    return Math.max(0, getCapacity() - fileCount);
  }

  /** The last files are for {@link SharedBudget} owners that hold less than a small share. */
  synchronized boolean tryAcquireForFile(long owner) {
    long capacity = getCapacity();
    long maxFileCount = capacity / DESCRIPTORS_PER_FILE;
    boolean hasSmallShare =
        fileCountsByOwner.getOrDefault(owner, 0)
            < Math.ceilDiv(maxFileCount, SharedBudget.SMALL_SHARES_PER_CAPACITY);
    boolean isGranted =
        (hasSmallShare
                ? fileCount < maxFileCount
                : owner != SharedBudget.RESTRICTED_OWNER
                    && fileCount < maxFileCount - computeLoginReserve(maxFileCount))
            && acquiredCount < capacity - computeLoginReserve(capacity)
            && tryAcquire();
    if (isGranted) {
      fileCount++;
      fileCountsByOwner.merge(owner, 1, Integer::sum);
    }
    return isGranted;
  }

  synchronized void releaseForFile(long owner) {
    fileCount--;
    fileCountsByOwner.computeIfPresent(owner, (_, count) -> count == 1 ? null : count - 1);
    release();
  }

  /** Describes why {@link #tryAcquire} has failed. */
  public synchronized String describeLimit() {
    return "the router's limit of %d open files leaves %d for connections and cursors, and of those %d for cursors"
        .formatted(limit.getAsLong(), getCapacity(), getCapacity() / DESCRIPTORS_PER_FILE);
  }

  private synchronized int getAcquiredCount() {
    return acquiredCount;
  }

  private long getCapacity() {
    return Math.max(0, limit.getAsLong() - otherCount - RESERVED_COUNT);
  }
}
