package io.cellgate.cli.bench.scenario;

import static io.cellgate.cli.bench.scenario.ScenarioOptions.FAULT_START_SECOND;

import io.cellgate.server.CommandException;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.workload.bench.RunControl;
import io.cellgate.workload.report.Verdict;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Every disk read and sync of a node with primaries becomes slow. */
final class SlowDiskScenario implements FaultScenario {
  private static final Duration DISK_DELAY = Duration.ofMillis(200);
  private static final int DETECTION_SECONDS = 5;
  private static final double NORMAL_LIMIT_FACTOR = 2;

  private final ScenarioContext context;
  private final String nodeId;
  private double handoverSeconds = Double.POSITIVE_INFINITY;

  SlowDiskScenario(ScenarioContext context) {
    this.context = context;
    String site = context.options().site();
    this.nodeId =
        findPrimaries()
            .filter(primary -> primary.site().equals(site))
            .map(ClusterStatus.Replica::node)
            .findFirst()
            .orElseThrow(() -> new CommandException("site " + site + " has no primary"));
  }

  @Override
  public void injectFault(RunControl control) throws InterruptedException {
    double startSecond = control.getElapsedSeconds();
    control.recordEvent("the disk of " + nodeId + " becomes slow");
    context.admin().setDiskDelay(nodeId, DISK_DELAY);
    handoverSeconds =
        context.waitDuringFault(
                control, () -> findPrimaries().noneMatch(primary -> primary.node().equals(nodeId)))
            - startSecond;
  }

  @Override
  public List<Verdict> computeVerdicts(Window run) {
    int settledSecond = FAULT_START_SECOND + DETECTION_SECONDS;
    int endSecond = context.options().faultEndSecond();
    Window before = run.selectBeforeFault();
    Window settled = run.selectSeconds(settledSecond, endSecond);
    String period = " from " + DETECTION_SECONDS + " s after the fault";
    return List.of(
        Verdict.requireAtMost(
            "time until the node has no primary", handoverSeconds, DETECTION_SECONDS, "s"),
        run.selectReads().requireNoErrors("reads"),
        Verdict.requireAtMost(
            "write p99" + period,
            settled.selectWrites().getP99Millis(),
            NORMAL_LIMIT_FACTOR * before.selectWrites().getP99Millis(),
            "ms"),
        Verdict.requireAtMost(
            "staleness p99" + period,
            run.getStalenessP99Millis(settledSecond, endSecond),
            NORMAL_LIMIT_FACTOR * run.getStalenessP99Millis(0, FAULT_START_SECOND),
            "ms"),
        Verdict.requireAtMost(
            "read p99" + period,
            settled.selectTokenlessReads().getP99Millis(),
            before.selectTokenlessReads().getP99Millis()
                + context.config().getSettings().linkRoundTrip().toMillis(),
            "ms"),
        settled.requireNoElection());
  }

  private Stream<ClusterStatus.Replica> findPrimaries() {
    return context.admin().getStatus().replicas().stream()
        .filter(replica -> replica.role() == ClusterStatus.Role.PRIMARY);
  }
}
