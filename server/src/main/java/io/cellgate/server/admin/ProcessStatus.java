package io.cellgate.server.admin;

import java.util.Map;

/**
 * What one process reports about itself.
 *
 * @param residentBytes 0 where the operating system has no /proc
 * @param heapAfterGcBytes the heap in use after the last collection, including any garbage that a
 *     young collection leaves in the old generation
 */
public record ProcessStatus(
    long pid,
    long cpuNanos,
    long residentBytes,
    long heapAfterGcBytes,
    int threadCount,
    boolean draining,
    Map<String, Long> counters,
    ServerStatus server) {}
