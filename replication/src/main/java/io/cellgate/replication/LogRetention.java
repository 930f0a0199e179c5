package io.cellgate.replication;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How much log a node archives for replicas that lack it. See journal/log-archive.md.
 *
 * @param diskPercent the largest share of the disk that the archive takes
 * @param reservePercent the share of the disk that stays free, however many nodes use the disk,
 *     unless a running peer is catching up
 * @param maxDowntimeNanos nothing is kept for a node that has sent no report for this long
 * @param maxUnflushedBytes above this much unflushed log, a node's own catch-up is slowed down
 */
public record LogRetention(
    int diskPercent, int reservePercent, long maxDowntimeNanos, long maxUnflushedBytes) {
  public static final int DEFAULT_DISK_PERCENT = 25;
  public static final int DEFAULT_RESERVE_PERCENT = 5;

  /** Well above what engines that keep up leave unflushed. A start reads all of it. */
  private static final long MAX_UNFLUSHED_BYTES = 1 << 30;

  /** Keeps entries only for nodes that run or are reconnecting. */
  public static final LogRetention RUNNING_NODES =
      new LogRetention(
          DEFAULT_DISK_PERCENT,
          DEFAULT_RESERVE_PERCENT,
          MILLISECONDS.toNanos(1500),
          MAX_UNFLUSHED_BYTES);

  /** Returns a retention of up to a day. After that, a copy is faster than the log. */
  public static LogRetention create(int diskPercent, int reservePercent) {
    return new LogRetention(diskPercent, reservePercent, HOURS.toNanos(24), MAX_UNFLUSHED_BYTES);
  }

  /**
   * Returns the size limit of an archive that has {@code archiveBytes} now. An archive never
   * exceeds the free space above the reserve, so those on one disk converge to equal sizes, and all
   * of them shrink when the engines grow.
   */
  public long computeLimitBytes(long archiveBytes, long freeBytes, long totalBytes) {
    long spareBytes = freeBytes - totalBytes / 100 * reservePercent;
    return Math.clamp(spareBytes / 2 + archiveBytes / 2, 0, totalBytes / 100 * diskPercent);
  }

  /**
   * Like {@link #computeLimitBytes}, while a running peer lacks purged entries. The archive may
   * then reach a third of the free space, even within the reserve: without one, a copy under writes
   * would be repeated for ever.
   */
  public long computeCatchUpLimitBytes(long archiveBytes, long freeBytes, long totalBytes) {
    return Math.clamp(
        freeBytes / 4 + archiveBytes / 4,
        computeLimitBytes(archiveBytes, freeBytes, totalBytes),
        totalBytes / 100 * diskPercent);
  }
}
