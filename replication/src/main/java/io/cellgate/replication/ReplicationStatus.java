package io.cellgate.replication;

/**
 * A replica's view of its shard, for operators.
 *
 * @param primaryIndex an index into the shard's replicas, or -1
 * @param problem why this replica or its shard cannot make progress; empty if nothing is wrong
 * @param slowness why this replica's node leads no shard; empty unless it is slow
 */
public record ReplicationStatus(
    long term,
    int primaryIndex,
    boolean verified,
    boolean draining,
    long committedIndex,
    long lastIndex,
    String problem,
    String slowness) {}
