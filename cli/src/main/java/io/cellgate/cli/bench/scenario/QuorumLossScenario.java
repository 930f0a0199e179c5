package io.cellgate.cli.bench.scenario;

import static io.cellgate.cli.bench.scenario.ScenarioContext.FAULTED_SHARD;
import static io.cellgate.cli.bench.scenario.ScenarioOptions.FAULT_START_SECOND;

import io.cellgate.server.config.Placement;
import io.cellgate.workload.bench.RequestStream;
import io.cellgate.workload.bench.RunControl;
import io.cellgate.workload.bench.StreamFactory;
import io.cellgate.workload.report.HealthSample;
import io.cellgate.workload.report.RequestClass;
import io.cellgate.workload.report.Verdict;
import java.time.Duration;
import java.util.List;

/** One shard loses its quorum while cross-shard transactions are between PREPARE and RESOLVE. */
record QuorumLossScenario(ScenarioContext context) implements FaultScenario {
  /** Below the time after which a participant asks the others for the outcome. */
  private static final Duration PREPARE_PERIOD = Duration.ofMillis(600);

  @Override
  public List<RequestStream> createStreams(StreamFactory streams) {
    return context.createOtherShardReads(streams);
  }

  @Override
  public void injectFault(RunControl control) throws InterruptedException {
    List<String> ids =
        context.config().getReplicaIds(FAULTED_SHARD).subList(0, Placement.QUORUM_SIZE);
    context.health().setFaultedIds(context.config().getReplicaIds(FAULTED_SHARD));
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
}
