package io.cellgate.workload.report;

/** All server processes at one time. The counters start from 0 at the first sample. */
public record ServerSample(double second, int processCount, ServerUsage usage) {}
