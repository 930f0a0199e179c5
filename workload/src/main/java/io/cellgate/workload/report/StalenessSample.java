package io.cellgate.workload.report;

/**
 * The encoded staleness histogram of one client machine, from its previous sample to {@code
 * second}.
 */
public record StalenessSample(double second, byte[] micros) {}
