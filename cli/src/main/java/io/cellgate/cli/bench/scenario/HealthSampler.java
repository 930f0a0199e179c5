package io.cellgate.cli.bench.scenario;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.NodeStatus;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.admin.ProcessStatus;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.workload.bench.RunControl;
import io.cellgate.workload.report.HealthSample;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Samples the processes and replicas that have no injected fault. */
final class HealthSampler {
  static final Duration INTERVAL = Duration.ofMillis(500);

  private static final int MEBIBYTE_SHIFT = 20;

  private final ClusterConfig config;
  private final ClusterAdmin admin;
  private final List<HealthSample> samples = new ArrayList<>();
  private final long[] termByShard;
  private Map<Long, Long> cpuNanosByPid = Map.of();
  private double lastSecond;
  private volatile Set<String> faultedIds = Set.of();

  HealthSampler(ClusterConfig config, ClusterAdmin admin) {
    this.config = config;
    this.admin = admin;
    this.termByShard = new long[config.getTopology().getShardCount()];
  }

  void setFaultedIds(Collection<String> ids) {
    faultedIds = Set.copyOf(ids);
  }

  /** Samples from the start of the warmup, which also warms the status code up, to the end. */
  void sampleUntil(RunControl control, int endSecond) throws InterruptedException {
    while (control.getElapsedSeconds() < endSecond) {
      HealthSample sample = takeSample(control.getElapsedSeconds());
      if (sample.second() >= 0) {
        samples.add(sample);
      }
      Thread.sleep(INTERVAL);
    }
  }

  List<HealthSample> getSamples() {
    return List.copyOf(samples);
  }

  HealthSample takeSample(double second) {
    List<String> ids =
        config.getProcessIds().stream().filter(id -> !faultedIds.contains(id)).toList();
    Map<String, ProcessStatus> processes = admin.getProcessStatuses(ids);
    List<ProcessStatus> routers =
        processes.values().stream().filter(process -> process.server().router() != null).toList();
    List<NodeStatus> replicas = new ArrayList<>();
    for (ReplicaSpec spec : config.getTopology().getReplicas()) {
      ProcessStatus node = processes.get(spec.nodeId());
      NodeStatus replica = node == null ? null : node.server().replicas().get(spec.id());
      if (replica != null && !faultedIds.contains(spec.id())) {
        replicas.add(replica);
        termByShard[spec.shard()] =
            Math.max(termByShard[spec.shard()], replica.replication().term());
      }
    }
    return new HealthSample(
        second,
        findMaxMillis(replicas, NodeStatus::lagNanos),
        findMaxMillis(routers, router -> requireNonNull(router.server().router()).cutAgeNanos()),
        findMaxMillis(
            replicas.stream().flatMap(replica -> replica.inDoubt().stream()).toList(),
            NodeStatus.InDoubt::ageNanos),
        replicas.stream().mapToLong(NodeStatus::waitingReadCount).sum(),
        Arrays.stream(termByShard).sum(),
        findMax(routers, ProcessStatus::threadCount),
        findMax(routers, ProcessStatus::residentBytes) >> MEBIBYTE_SHIFT,
        measureBusyCores(processes.values(), second));
  }

  private double measureBusyCores(Collection<ProcessStatus> processes, double second) {
    long usedNanos =
        processes.stream()
            .mapToLong(process ->
                process.cpuNanos() - cpuNanosByPid.getOrDefault(process.pid(), process.cpuNanos()))
            .sum();
    double elapsedSeconds = second - lastSecond;
    cpuNanosByPid =
        processes.stream().collect(Collectors.toMap(ProcessStatus::pid, ProcessStatus::cpuNanos));
    lastSecond = second;
    return elapsedSeconds > 0 ? usedNanos / 1e9 / elapsedSeconds : 0;
  }

  private static <T> long findMaxMillis(List<T> items, ToLongFunction<T> getNanos) {
    return TimeUnit.NANOSECONDS.toMillis(findMax(items, getNanos));
  }

  private static <T> long findMax(List<T> items, ToLongFunction<T> getValue) {
    return items.stream().mapToLong(getValue).reduce(0, Math::max);
  }
}
