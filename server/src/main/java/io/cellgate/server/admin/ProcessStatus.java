package io.cellgate.server.admin;

import io.cellgate.core.version.VersionState;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.transport.netty.ClusterGeneration;
import io.cellgate.transport.netty.GenerationState;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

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
    VersionState versions,
    Map<String, Long> counters,
    ServerStatus server) {
  /** Returns the highest cluster generation of the topology file and of {@code processes}. */
  public static ClusterGeneration findNewestGeneration(
      ClusterConfig config, Collection<ProcessStatus> processes) {
    return processes.stream()
        .map(process -> process.generation().active())
        .reduce(config.getSettings().generation(), BinaryOperator.maxBy(Comparator.naturalOrder()));
  }
}
