package io.cellgate.replication;

import java.util.Map;

/**
 * A replica's view of its shard, for operators.
 *
 * @param primaryIndex an index into the shard's replicas, or -1
 * @param emptyDisk whether the replica started on an empty disk, and has not been verified since
 * @param lastTerm the term of the entry {@code lastIndex}
 * @param problem why this replica or its shard cannot make progress; empty if nothing is wrong
 * @param slowness why this replica's node leads no shard; empty unless it is slow
 * @param historyComparisons by replica id, how this log relates to the commits of its connected
 *     peers; empty while the shard has a primary
 */
public record ReplicationStatus(
    long term,
    int primaryIndex,
    boolean verified,
    boolean emptyDisk,
    boolean draining,
    long committedIndex,
    long lastTerm,
    long lastIndex,
    String problem,
    String slowness,
    Map<String, HistoryComparison> historyComparisons) {}
