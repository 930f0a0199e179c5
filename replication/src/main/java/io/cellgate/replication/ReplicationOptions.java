package io.cellgate.replication;

/**
 * The tunable timings and sizes of a log. None of them affects safety.
 *
 * @param idleIntervalNanos a primary closes its position after this long without an entry
 * @param failbackDelayNanos how long a more preferred replica stays caught up before it becomes
 *     primary again
 * @param segmentBytes the size at which a log segment ends
 * @param retainedBytes log kept below the compacted entry, so that a short outage needs no snapshot
 * @param cachedBytes the newest entries that stay in memory; up to 8 times this until they are read
 * @param messageBytes the entries of one message end once they reach this size
 * @param catchUpBytesPerSecond the rate at which a primary sends old entries and snapshots
 */
public record ReplicationOptions(
    long idleIntervalNanos,
    long failbackDelayNanos,
    int segmentBytes,
    long retainedBytes,
    long cachedBytes,
    int messageBytes,
    long catchUpBytesPerSecond) {
  public static final ReplicationOptions DEFAULT =
      new ReplicationOptions(
          100_000_000L, 20_000_000_000L, 4 << 20, 128 << 20, 4 << 20, 1 << 20, 16 << 20);
}
