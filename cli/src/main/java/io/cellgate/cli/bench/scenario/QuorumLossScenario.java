package io.cellgate.cli.bench.scenario;

import static io.cellgate.cli.bench.scenario.ScenarioContext.FAULTED_SHARD;
import static io.cellgate.cli.bench.scenario.ScenarioOptions.FAULT_START_SECOND;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.server.config.Placement;
import io.cellgate.workload.bench.RequestStream;
import io.cellgate.workload.bench.RunControl;
import io.cellgate.workload.bench.StreamFactory;
import io.cellgate.workload.report.HealthSample;
import io.cellgate.workload.report.RequestClass;
import io.cellgate.workload.report.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One shard loses its quorum while cross-shard transactions are between PREPARE and RESOLVE. So do
 * the other shards that have replicas on all of the killed nodes.
 */
record QuorumLossScenario(ScenarioContext context) implements FaultScenario {
  /** Below the time after which a participant asks the others for the outcome. */
  private static final Duration PREPARE_PERIOD = Duration.ofMillis(600);

  @Override
  public List<RequestStream> createStreams(StreamFactory streams) {
    return context.createOtherShardReads(streams, findFaultedShards());
  }

  @Override
  public void injectFault(RunControl control) throws InterruptedException {
    List<String> ids = getKilledIds();
    List<String> faultedIds = new ArrayList<>(ids);
    findFaultedShards().forEach(shard -> faultedIds.addAll(context.config().getReplicaIds(shard)));
    context.health().setFaultedIds(faultedIds);
    // A RESOLVE that arrived during the outage would end the doubt without the lost shard.
    Duration resolveDelay =
        Duration.ofSeconds(context.options().faultEndSecond() - FAULT_START_SECOND);
    context
        .config()
        .getRouters()
        .forEach(router -> context.admin().setLag(router.id(), resolveDelay));
    Thread.sleep(PREPARE_PERIOD);
    context.launcher().killProcesses(ids);
    control.recordEvent("killed " + String.join(", ", ids));
    context.admin().healFaults();
  }

  @Override
  public List<Verdict> computeVerdicts(Window run) {
    int endSecond = context.options().faultEndSecond();
    Window otherShards = run.selectClasses(RequestClass.FILTERED_READ);
    return List.of(
        Verdict.requireAtLeast(
            "oldest transaction in doubt on the other shards",
            run.findMax(HealthSample::inDoubtMillis) / 1000,
            endSecond - FAULT_START_SECOND - 2,
            "s"),
        otherShards.requireNoErrors("reads of other shards"),
        Verdict.requireAtMost(
            "their p99 during the outage",
            otherShards.selectSeconds(FAULT_START_SECOND, endSecond).getP99Millis(),
            Window.READ_P99_LIMIT_MILLIS,
            "ms"));
  }

  private List<String> getKilledIds() {
    return getNodeIds(FAULTED_SHARD).subList(0, Placement.QUORUM_SIZE);
  }

  private Set<Integer> findFaultedShards() {
    List<String> killedIds = getKilledIds();
    return IntStream.range(0, context.getShardCount())
        .filter(shard -> getNodeIds(shard).containsAll(killedIds))
        .boxed()
        .collect(Collectors.toSet());
  }

  private List<String> getNodeIds(int shard) {
    return context.config().getReplicas(shard).stream().map(ReplicaSpec::nodeId).toList();
  }
}
