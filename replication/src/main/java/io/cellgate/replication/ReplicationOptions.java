package io.cellgate.replication;

/**
 * The tunable timings and sizes of a node's replication. None of them affects safety.
 *
 * @param idleIntervalNanos a primary closes its position after this long without an entry
 * @param failbackDelayNanos how long a more preferred replica stays caught up before it becomes
 *     primary again
 * @param segmentBytes the size at which a log segment ends
 * @param retainedBytes log that stays in the segments although the engines have flushed it, so that
 *     a short outage needs no archive
 * @param cachedBytes the node's newest entries that stay in memory; up to 8 times this until they
 *     are read
 * @param messageBytes the entries of one message end once they reach this size
 * @param busyPollsPerSecond from this rate of requested polls, a node delays them to form rounds
 */
public record ReplicationOptions(
    long idleIntervalNanos,
    long failbackDelayNanos,
    int segmentBytes,
    long retainedBytes,
    long cachedBytes,
    int messageBytes,
    LogRetention retention,
    int busyPollsPerSecond,
    GapOptions gaps) {
  /** Below this rate, a delayed round would have too few polls to combine. */
  private static final int DEFAULT_BUSY_POLLS_PER_SECOND = 5000;

  /** How much more is cached while a state machine or a follower is about to read it. */
  public static final int UNREAD_CACHE_FACTOR = 8;

  /** The defaults for one replica per node. */
  public static final ReplicationOptions DEFAULT = createDefault(1);

  /** Creates options that keep no log for a node that is down. */
  public ReplicationOptions(
      long idleIntervalNanos,
      long failbackDelayNanos,
      int segmentBytes,
      long retainedBytes,
      long cachedBytes,
      int messageBytes) {
    this(
        idleIntervalNanos,
        failbackDelayNanos,
        segmentBytes,
        retainedBytes,
        cachedBytes,
        messageBytes,
        LogRetention.RUNNING_NODES,
        DEFAULT_BUSY_POLLS_PER_SECOND,
        GapOptions.DEFAULT);
  }

  /** Returns the defaults for a node that hosts {@code replicaCount} replicas. */
  public static ReplicationOptions createDefault(int replicaCount) {
    long extraCount = replicaCount - 1L;
    return new ReplicationOptions(
        100_000_000L,
        20_000_000_000L,
        extraCount < 16 ? 4 << 20 : 8 << 20,
        Math.min(512 << 20, (128 << 20) + extraCount * (4 << 20)),
        Math.min(16 << 20, (4 << 20) + extraCount * (256 << 10)),
        256 << 10,
        LogRetention.create(
            LogRetention.DEFAULT_DISK_PERCENT, LogRetention.DEFAULT_RESERVE_PERCENT),
        DEFAULT_BUSY_POLLS_PER_SECOND,
        GapOptions.DEFAULT);
  }

  public long getMaxUnreadBytes() {
    return UNREAD_CACHE_FACTOR * cachedBytes;
  }

  public ReplicationOptions limitCachedBytes(long maxBytes) {
    return new ReplicationOptions(
        idleIntervalNanos,
        failbackDelayNanos,
        segmentBytes,
        retainedBytes,
        Math.min(cachedBytes, maxBytes),
        messageBytes,
        retention,
        busyPollsPerSecond,
        gaps);
  }

  public ReplicationOptions withRetention(LogRetention newRetention) {
    return new ReplicationOptions(
        idleIntervalNanos,
        failbackDelayNanos,
        segmentBytes,
        retainedBytes,
        cachedBytes,
        messageBytes,
        newRetention,
        busyPollsPerSecond,
        gaps);
  }

  public ReplicationOptions withBusyPollsPerSecond(int newBusyPollsPerSecond) {
    return new ReplicationOptions(
        idleIntervalNanos,
        failbackDelayNanos,
        segmentBytes,
        retainedBytes,
        cachedBytes,
        messageBytes,
        retention,
        newBusyPollsPerSecond,
        gaps);
  }

  public ReplicationOptions withGaps(GapOptions newGaps) {
    return new ReplicationOptions(
        idleIntervalNanos,
        failbackDelayNanos,
        segmentBytes,
        retainedBytes,
        cachedBytes,
        messageBytes,
        retention,
        busyPollsPerSecond,
        newGaps);
  }
}
