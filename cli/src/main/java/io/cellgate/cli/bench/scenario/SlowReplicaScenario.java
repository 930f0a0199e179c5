package io.cellgate.cli.bench.scenario;

import static io.cellgate.cli.bench.scenario.ScenarioContext.FAULTED_SHARD;
import static io.cellgate.cli.bench.scenario.ScenarioOptions.FAULT_START_SECOND;

import io.cellgate.cli.CommandException;
import io.cellgate.cli.admin.ClusterStatus;
import io.cellgate.workload.bench.RequestStream;
import io.cellgate.workload.bench.RunControl;
import io.cellgate.workload.bench.StreamFactory;
import io.cellgate.workload.report.HealthSample;
import io.cellgate.workload.report.RequestClass;
import io.cellgate.workload.report.Verdict;
import java.time.Duration;
import java.util.List;

/** One replica in the faulted site falls behind. */
final class SlowReplicaScenario implements FaultScenario {
  private static final Duration APPLY_DELAY = Duration.ofSeconds(20);
  private static final Duration SYNC_DELAY = Duration.ofSeconds(1);
  private static final int DETECTION_SECONDS = 1;
  private static final double P99_LIMIT_FACTOR = 1.2;

  enum Fault {
    LAG,
    PAUSE,
    SLOW_DISK
  }

  private final ScenarioContext context;
  private final Fault fault;
  private boolean isOnlyLocalReplica;

  SlowReplicaScenario(ScenarioContext context, Fault fault) {
    this.context = context;
    this.fault = fault;
  }

  @Override
  public List<RequestStream> createStreams(StreamFactory streams) {
    return context.createOtherShardReads(streams);
  }

  @Override
  public void injectFault(RunControl control) {
    List<ClusterStatus.Node> replicas =
        context.admin().getStatus().getCopies(FAULTED_SHARD).stream()
            .filter(copy -> copy.site().equals(context.options().site()))
            .filter(copy -> copy.role() == ClusterStatus.Role.REPLICA)
            .toList();
    if (replicas.isEmpty()) {
      throw new CommandException(
          "shard " + FAULTED_SHARD + " has no replica in site " + context.options().site());
    }
    isOnlyLocalReplica = replicas.size() == 1;
    String id = replicas.getFirst().id();
    // A paused process does not answer. The others are sampled, for their waiting reads.
    context.health().setFaultedIds(fault == Fault.PAUSE ? List.of(id) : List.of());
    control.recordEvent(
        id + (isOnlyLocalReplica ? ", its site's only replica," : "") + " falls behind");
    switch (fault) {
      case LAG -> context.admin().setLag(id, APPLY_DELAY);
      case PAUSE -> context.launcher().pauseProcesses(List.of(id));
      case SLOW_DISK -> context.admin().setSyncDelay(id, SYNC_DELAY);
    }
  }

  @Override
  public List<Verdict> computeVerdicts(Window run) {
    int detectedSecond = FAULT_START_SECOND + DETECTION_SECONDS;
    Window localSite = run.selectSites(context.options().site()::equals);
    Window unaffected =
        isOnlyLocalReplica
            ? localSite.selectClasses(RequestClass.FILTERED_READ)
            : localSite.selectTokenlessReads();
    String requests = isOnlyLocalReplica ? "the site's reads of other shards" : "the site's reads";
    // Without a local replica, a read of the shard costs one round trip to another site.
    double detourMillis =
        isOnlyLocalReplica ? context.config().getSettings().linkRoundTrip().toMillis() : 0;
    return List.of(
        run.selectReads().requireNoErrors("reads"),
        Verdict.requireAtMost(
            "p99 of " + requests + " from " + DETECTION_SECONDS + " s after the fault",
            unaffected
                .selectSeconds(detectedSecond, context.options().faultEndSecond())
                .getP99Millis(),
            P99_LIMIT_FACTOR * unaffected.selectBeforeFault().getP99Millis(),
            "ms"),
        Verdict.requireAtMost(
            "detection: p99 of the site's point reads from 1 to 2 s after the fault",
            localSite
                .selectClasses(RequestClass.POINT_READ)
                .selectSeconds(detectedSecond, detectedSecond + 1)
                .getP99Millis(),
            Window.READ_P99_LIMIT_MILLIS + detourMillis,
            "ms"),
        Verdict.requireAtMost(
            "waiting reads",
            run.findMax(HealthSample::waitingReadCount),
            Math.ceil(context.benchmark().readRate() / 10),
            ""));
  }
}
