package io.cellgate.workload.bench;

/** A request that is due, with its intended start on the {@link RunClock}. */
record Arrival(RequestStream stream, PoolSpec poolSpec, long startNanos) {}
