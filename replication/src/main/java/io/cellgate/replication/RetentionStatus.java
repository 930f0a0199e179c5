package io.cellgate.replication;

import java.util.Map;

/**
 * The log that a node keeps for its peers, for operators.
 *
 * @param logBytesPerSecond the growth of the log over about the last minute
 * @param remainingDowntimeSeconds by id, how much longer each peer that is down can stay down at
 *     that rate, and still catch up from this node's log; 0 if it needs a copy
 * @param backupLagNanos how far a continuous backup is behind; not positive if none has reported
 */
public record RetentionStatus(
    long archiveBytes,
    long archiveLimitBytes,
    long logBytesPerSecond,
    Map<String, Long> remainingDowntimeSeconds,
    long backupLagNanos) {}
