package io.cellgate.core.topology;

/** One of a shard's five replicas, and the node process that hosts it. */
public record ReplicaSpec(String id, String site, int shard, String nodeId) {}
