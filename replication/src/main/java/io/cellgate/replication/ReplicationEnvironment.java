package io.cellgate.replication;

import io.cellgate.core.position.PositionClock;
import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.PartitionedLoop;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.peer.ClosedPositionExchange;
import io.cellgate.transport.Network;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * What one replica's log needs from its process, besides {@link NodeReplication}.
 *
 * @param knownVoters the configuration until the replica's data has one
 * @param generationEpoch see {@link NodeReplication.Environment#generationEpoch}
 */
public record ReplicationEnvironment(
    ReplicaSpec spec,
    List<ReplicaSpec> knownVoters,
    PartitionedLoop loop,
    Network network,
    PositionClock clock,
    ClosedPositionExchange closedPositions,
    Counters counters,
    LongSupplier generationEpoch) {}
