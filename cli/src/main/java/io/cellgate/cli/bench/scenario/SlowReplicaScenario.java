package io.cellgate.cli.bench.scenario;

import static io.cellgate.cli.bench.scenario.ScenarioContext.FAULTED_SHARD;
import static io.cellgate.cli.bench.scenario.ScenarioOptions.FAULT_START_SECOND;
import static java.util.Objects.requireNonNull;

import io.cellgate.server.CommandException;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.workload.bench.RequestStream;
import io.cellgate.workload.bench.RunControl;
import io.cellgate.workload.bench.StreamFactory;
import io.cellgate.workload.report.HealthSample;
import io.cellgate.workload.report.RequestClass;
import io.cellgate.workload.report.Verdict;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;

/** One replica in the faulted site falls behind. */
final class SlowReplicaScenario implements FaultScenario {
  private static final Duration APPLY_DELAY = Duration.ofSeconds(20);
  private static final Duration SYNC_DELAY = Duration.ofSeconds(1);
  private static final int DETECTION_SECONDS = 1;
  private static final int DETECTION_TIMEOUT_SECONDS = 5;
  private static final Duration DETECTION_POLL_INTERVAL = Duration.ofMillis(25);
  private static final double P99_LIMIT_FACTOR = 1.2;

  enum Fault {
    LAG,
    PAUSE,
    SLOW_DISK
  }

  private final ScenarioContext context;
  private final Fault fault;
  private boolean isOnlyLocalReplica;
  private double detectionMillis = Double.POSITIVE_INFINITY;

  SlowReplicaScenario(ScenarioContext context, Fault fault) {
    this.context = context;
    this.fault = fault;
  }

  @Override
  public List<RequestStream> createStreams(StreamFactory streams) {
    return context.createOtherShardReads(streams);
  }

  @Override
  public void injectFault(RunControl control) throws InterruptedException {
    List<ClusterStatus.Node> replicas =
        context.admin().getStatus().getReplicas(FAULTED_SHARD).stream()
            .filter(replica -> replica.site().equals(context.options().site()))
            .filter(replica -> replica.role() == ClusterStatus.Role.REPLICA)
            .toList();
    if (replicas.isEmpty()) {
      throw new CommandException(
          "shard " + FAULTED_SHARD + " has no replica in site " + context.options().site());
    }
    isOnlyLocalReplica = replicas.size() == 1;
    // The one that routers prefer for reads.
    List<String> replicaIds = context.config().getReplicaIds(FAULTED_SHARD);
    String id =
        replicas.stream()
            .map(ClusterStatus.Node::id)
            .max(Comparator.comparingInt(replicaIds::indexOf))
            .orElseThrow();
    // A paused process does not answer. The others are sampled, for their waiting reads.
    context.health().setFaultedIds(fault == Fault.PAUSE ? List.of(id) : List.of());
    control.recordEvent(
        id + (isOnlyLocalReplica ? ", its site's only replica," : "") + " falls behind");
    double startSecond = control.getElapsedSeconds();
    switch (fault) {
      case LAG -> context.admin().setLag(id, APPLY_DELAY);
      case PAUSE -> context.launcher().pauseProcesses(List.of(id));
      case SLOW_DISK -> context.admin().setSyncDelay(id, SYNC_DELAY);
    }
    while (control.getElapsedSeconds() < startSecond + DETECTION_TIMEOUT_SECONDS) {
      if (isAvoidedBySite(id)) {
        detectionMillis = 1000 * (control.getElapsedSeconds() - startSecond);
        control.recordEvent("its site's routers avoid " + id);
        return;
      }
      Thread.sleep(DETECTION_POLL_INTERVAL);
    }
  }

  private boolean isAvoidedBySite(String nodeId) {
    List<String> routerIds =
        context.config().getRouters().stream()
            .filter(router -> router.site().equals(context.options().site()))
            .map(ProcessConfig::id)
            .toList();
    return context.admin().getProcessStatuses(routerIds).values().stream()
            .map(process -> requireNonNull(process.server().router()))
            .filter(router -> router.avoidedReplicaIds().contains(nodeId))
            .count()
        == routerIds.size();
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
        computeDetectionVerdict(run),
        Verdict.requireAtMost(
            "p99 of " + requests + " from " + DETECTION_SECONDS + " s after the fault",
            unaffected
                .selectSeconds(detectedSecond, context.options().faultEndSecond())
                .getP99Millis(),
            P99_LIMIT_FACTOR * unaffected.selectBeforeFault().getP99Millis(),
            "ms"),
        Verdict.requireAtMost(
            "p99 of the site's point reads from 1 to 2 s after the fault",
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

  /**
   * A replica applies what a quorum has committed without its own fsync, so a slow disk needs no
   * detection.
   */
  private Verdict computeDetectionVerdict(Window run) {
    double limitMillis = 1000.0 * DETECTION_SECONDS;
    return fault == Fault.SLOW_DISK && Double.isInfinite(detectionMillis)
        ? Verdict.requireAtMost(
            "replica lag", run.findMax(HealthSample::lagMillis), limitMillis, "ms")
        : Verdict.requireAtMost(
            "time until the site's routers avoid the replica", detectionMillis, limitMillis, "ms");
  }
}
