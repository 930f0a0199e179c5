package io.cellgate.node;

import io.cellgate.core.position.PositionClock;
import io.cellgate.core.runtime.CoalescedTimer;
import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.topology.Topology;
import io.cellgate.node.primary.RecoveryBudget;
import io.cellgate.node.read.ChangeService;
import io.cellgate.node.service.GrowthLimit;
import io.cellgate.node.service.NodeBudgets;
import io.cellgate.node.service.ProgramRunner;
import java.util.function.Supplier;

/** What all replicas of a node share, so that no cost or limit multiplies by their number. */
record NodeResources(
    Supplier<Topology> topology,
    EventLoop loop,
    PositionClock clock,
    ProgramRunner programs,
    ChangeService changeService,
    NodeBudgets budgets,
    GrowthLimit transactionGrowth,
    RecoveryBudget recoveryBudget,
    NodeReporter reporter,
    CoalescedTimer maintenanceTimer,
    NodeLimits limits,
    Counters counters) {}
