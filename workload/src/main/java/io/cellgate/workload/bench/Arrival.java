package io.cellgate.workload.bench;

/**
 * A request of {@code stream} with its intended start.
 *
 * @param retryCount the number of earlier attempts, each of which got error 9002
 */
record Arrival(RequestStream stream, PoolSpec poolSpec, long startNanos, int retryCount) {}
