package io.cellgate.node.service;

import io.cellgate.core.position.PositionClock;
import io.cellgate.core.runtime.Counters;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.NodeLimits;
import io.cellgate.node.state.ShardState;
import io.cellgate.replication.ReplicatedLog;

/** What the services of one replica share. */
public record NodeContext(
    ReplicaSpec spec,
    ReplicaScope loop,
    PositionClock clock,
    ReplicatedLog log,
    ShardState state,
    MemoryBudget.Account historyMemory,
    LoggedOutcomeMemory loggedOutcomeMemory,
    MemoryBudget.Account probeVisitMemory,
    GrowthLimit transactionGrowth,
    ProgramRunner programs,
    SliceQueue primaryQueue,
    NodeLimits limits,
    Counters counters) {}
