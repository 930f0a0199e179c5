package io.cellgate.replication;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How much log a node archives for replicas that lack it. See journal/log-archive.md.
 *
 * @param diskPercent the largest share of the disk that the archive takes
 * @param maxDowntimeNanos nothing is kept for a node that has sent no report for this long
 */
public record LogRetention(int diskPercent, long maxDowntimeNanos) {
  public static final int DEFAULT_DISK_PERCENT = 25;

  /** Keeps entries only for nodes that run or are reconnecting. */
  public static final LogRetention RUNNING_NODES =
      new LogRetention(DEFAULT_DISK_PERCENT, MILLISECONDS.toNanos(1500));

  /** The archive leaves this share of the disk free, however many nodes use the disk. */
  private static final int RESERVED_DISK_PERCENT = 5;

  /** Returns a retention of up to a day. After that, a copy is faster than the log. */
  public static LogRetention create(int diskPercent) {
    return new LogRetention(diskPercent, HOURS.toNanos(24));
  }

  /**
   * Returns the size limit of an archive that has {@code archiveBytes} now. An archive never
   * exceeds the free space above the reserve, so those on one disk converge to equal sizes, and all
   * of them shrink when the engines grow.
   */
  public long computeLimitBytes(long archiveBytes, long freeBytes, long totalBytes) {
    long spareBytes = freeBytes - totalBytes / 100 * RESERVED_DISK_PERCENT;
    return Math.clamp(spareBytes / 2 + archiveBytes / 2, 0, totalBytes / 100 * diskPercent);
  }
}
