package io.cellgate.server.admin;

import io.cellgate.transport.netty.ClusterGeneration;
import io.cellgate.transport.netty.GenerationState;
import java.util.Collection;
import java.util.Comparator;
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
    GenerationState generation,
    Map<String, Long> counters,
    ServerStatus server) {
  /** Returns the highest cluster generation that one of {@code processes} has activated. */
  public static ClusterGeneration findNewestGeneration(Collection<ProcessStatus> processes) {
    return processes.stream()
        .map(process -> process.generation().active())
        .max(Comparator.naturalOrder())
        .orElse(ClusterGeneration.INITIAL);
  }
}
