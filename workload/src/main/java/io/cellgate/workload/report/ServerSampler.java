package io.cellgate.workload.report;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Sums the processes' counters over a run, in which processes may stop and restart. */
public final class ServerSampler {
  private final Map<String, ServerUsage> lastUsageByProcess = new HashMap<>();
  private final List<ServerSample> samples = new ArrayList<>();

  /** Adds a sample of the reachable processes. A restarted process must have a new key. */
  public void addSample(double second, Map<String, ServerUsage> usageByProcess) {
    ServerUsage total =
        samples.isEmpty() ? ServerUsage.ZERO : samples.getLast().usage().withoutMemory();
    for (Map.Entry<String, ServerUsage> entry : usageByProcess.entrySet()) {
      ServerUsage current = entry.getValue();
      ServerUsage previous = lastUsageByProcess.put(entry.getKey(), current);
      if (previous == null) {
        previous = samples.isEmpty() ? current : ServerUsage.ZERO;
      }
      total = total.addProcess(current, previous);
    }
    samples.add(new ServerSample(second, usageByProcess.size(), total));
  }

  public List<ServerSample> getSamples() {
    return List.copyOf(samples);
  }
}
