package io.cellgate.simulation.workload;

import io.cellgate.core.shard.Cluster;
import io.cellgate.simulation.runtime.SimulatedProcess;

/** A running router, as its clients see it. */
public record Gateway(SimulatedProcess process, Cluster cluster) {}
