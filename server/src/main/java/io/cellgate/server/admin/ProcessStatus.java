package io.cellgate.server.admin;

import java.util.List;
import java.util.Map;

/**
 * What one process reports about itself.
 *
 * @param residentBytes 0 where the operating system has no /proc
 * @param heapAfterGcBytes the heap in use after the last collection, including any garbage that a
 *     young collection leaves in the old generation
 * @param replacements the addresses that it has for the processes of a generation above 0
 */
public record ProcessStatus(
    long pid,
    long cpuNanos,
    long residentBytes,
    long heapAfterGcBytes,
    int threadCount,
    boolean draining,
    List<ProcessAddress> replacements,
    Map<String, Long> counters,
    ServerStatus server) {}
