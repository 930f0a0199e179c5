package io.cellgate.simulation.runtime;

/**
 * The behavior of a network without faults.
 *
 * @param siteLatencyNanos the least one-way delay between sites
 * @param jitterNanos the bound of each message's extra delay, which reorders connections
 * @param writableBytes the bytes in flight above which a connection is not writable
 */
public record NetworkOptions(long siteLatencyNanos, long jitterNanos, int writableBytes) {}
