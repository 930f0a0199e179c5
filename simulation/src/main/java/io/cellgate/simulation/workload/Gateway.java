package io.cellgate.simulation.workload;

import io.cellgate.router.cluster.ClusterClient;
import io.cellgate.simulation.runtime.SimulatedProcess;

/** A running router, as its clients see it. */
public record Gateway(SimulatedProcess process, ClusterClient cluster) {}
