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
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One replica in the faulted site falls behind. A pause or a slow disk affects its whole node. */
final class SlowReplicaScenario implements FaultScenario {
  private static final Duration APPLY_DELAY = Duration.ofSeconds(20);
  private static final Duration DISK_DELAY = Duration.ofSeconds(1);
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
  private final ClusterStatus.Replica target;

  /** The shards whose reads leave the site, because the fault hits their only follower there. */
  private final Set<Integer> detourShards;

  private double detectionMillis = Double.POSITIVE_INFINITY;

  SlowReplicaScenario(ScenarioContext context, Fault fault) {
    this.context = context;
    this.fault = fault;
    ClusterStatus status = context.admin().getStatus();
    List<ClusterStatus.Replica> followers = getLocalFollowers(status, FAULTED_SHARD);
    if (followers.isEmpty()) {
      throw new CommandException(
          "shard " + FAULTED_SHARD + " has no follower in site " + context.options().site());
    }
    // The one that routers prefer for reads.
    this.target = followers.getLast();
    this.detourShards =
        IntStream.range(0, context.getShardCount())
            .filter(shard -> {
              List<ClusterStatus.Replica> local = getLocalFollowers(status, shard);
              return local.size() == 1 && isFaulted(local.getFirst());
            })
            .boxed()
            .collect(Collectors.toSet());
  }

  private List<ClusterStatus.Replica> getLocalFollowers(ClusterStatus status, int shard) {
    return status.getReplicas(shard).stream()
        .filter(replica -> replica.site().equals(context.options().site()))
        .filter(replica -> replica.role() == ClusterStatus.Role.REPLICA)
        .toList();
  }

  private boolean isFaulted(ClusterStatus.Replica replica) {
    return fault == Fault.LAG
        ? replica.id().equals(target.id())
        : replica.node().equals(target.node());
  }

  @Override
  public List<RequestStream> createStreams(StreamFactory streams) {
    Set<Integer> faultedShards = new HashSet<>(detourShards);
    faultedShards.add(FAULTED_SHARD);
    return context.createOtherShardReads(streams, faultedShards);
  }

  @Override
  public void injectFault(RunControl control) throws InterruptedException {
    String id = target.id();
    // A paused process does not answer. The others are sampled, for their waiting reads.
    context.health().setFaultedIds(fault == Fault.PAUSE ? List.of(target.node()) : List.of());
    control.recordEvent(
        id
            + (detourShards.contains(FAULTED_SHARD) ? ", its site's only replica," : "")
            + " falls behind");
    double startSecond = control.getElapsedSeconds();
    switch (fault) {
      case LAG -> context.admin().setLag(id, APPLY_DELAY);
      case PAUSE -> context.launcher().pauseProcesses(List.of(target.node()));
      case SLOW_DISK -> context.admin().setDiskDelay(target.node(), DISK_DELAY);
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

  private boolean isAvoidedBySite(String replicaId) {
    List<String> routerIds =
        context.config().getRouters().stream()
            .filter(router -> router.site().equals(context.options().site()))
            .map(ProcessConfig::id)
            .toList();
    return context.admin().getProcessStatuses(routerIds).values().stream()
            .map(process -> requireNonNull(process.server().router()))
            .filter(router -> router.avoidedReplicaIds().contains(replicaId))
            .count()
        == routerIds.size();
  }

  @Override
  public List<Verdict> computeVerdicts(Window run) {
    int detectedSecond = FAULT_START_SECOND + DETECTION_SECONDS;
    Window localSite = run.selectSites(context.options().site()::equals);
    boolean hasDetours = !detourShards.isEmpty();
    Window unaffected =
        hasDetours
            ? localSite.selectClasses(RequestClass.FILTERED_READ)
            : localSite.selectTokenlessReads();
    String requests = hasDetours ? "the site's reads of other shards" : "the site's reads";
    // Without a local replica, a read of the shard costs one round trip to another site.
    double detourMillis =
        hasDetours ? context.config().getSettings().linkRoundTrip().toMillis() : 0;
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
