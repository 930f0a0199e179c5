package io.cellgate.simulation.workload;

import io.cellgate.router.client.RoutedCluster;
import io.cellgate.simulation.runtime.SimulatedProcess;
import java.util.function.LongSupplier;

/**
 * A running router, as its clients see it.
 *
 * @param undetectableNanos the time for which two hosts were suspended, which a process does not
 *     know of, and which this router's requests cannot show it
 */
public record Gateway(
    SimulatedProcess process, RoutedCluster cluster, LongSupplier undetectableNanos) {}
