package io.cellgate.cli.bench.scenario;

import static io.cellgate.cli.bench.scenario.ScenarioOptions.FAULT_START_SECOND;

import io.cellgate.core.position.PositionToken;
import io.cellgate.node.NodeStatus;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.workload.bench.RequestStream;
import io.cellgate.workload.bench.StreamFactory;
import io.cellgate.workload.report.HealthSample;
import io.cellgate.workload.report.Verdict;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** 10,000 connections to one router read with a token that the cluster does not reach. */
final class TokenWaitScenario implements FaultScenario {
  private static final int CONNECTION_COUNT = 10_000;

  /** A read is refused after 4 s, so this rate keeps every connection waiting. */
  private static final double READ_RATE = CONNECTION_COUNT / 3.8;

  private static final Duration TOKEN_LEAD = Duration.ofDays(1);
  private static final double MIN_WAITING_SHARE = 0.95;
  private static final double MAX_KIBIBYTES_PER_CONNECTION = 32;

  private final ScenarioContext context;
  private final HealthSample beforeConnecting;
  private final String token;

  TokenWaitScenario(ScenarioContext context) {
    this.context = context;
    this.beforeConnecting = context.health().takeSample(0);
    long clusterId = context.config().getSettings().clusterId();
    long position =
        context.admin().getStatus().replicas().stream()
            .map(ClusterStatus.Replica::state)
            .filter(Objects::nonNull)
            .mapToLong(NodeStatus::closedPosition)
            .reduce(0, Math::max);
    token = PositionToken.encode(clusterId, position + TOKEN_LEAD.toNanos());
  }

  @Override
  public List<RequestStream> createStreams(StreamFactory streams) {
    return List.of(
        streams
            .withPeriod(FAULT_START_SECOND, context.options().faultEndSecond())
            .createWaitingReads(context.options().site(), READ_RATE, CONNECTION_COUNT, token));
  }

  @Override
  public List<Verdict> computeVerdicts(Window run) {
    Window otherReads = run.selectSites(context.options().site()::equals).selectTokenlessReads();
    return List.of(
        Verdict.requireAtLeast(
            "waiting reads",
            run.findMax(HealthSample::waitingReadCount),
            MIN_WAITING_SHARE * CONNECTION_COUNT,
            ""),
        Verdict.requireAtMost(
            "router threads",
            run.findMax(HealthSample::routerThreadCount),
            (double) beforeConnecting.routerThreadCount(),
            ""),
        Verdict.requireAtMost(
            "router memory growth per connection",
            (run.findMax(HealthSample::routerResidentMebibytes)
                    - (double) beforeConnecting.routerResidentMebibytes())
                * 1024
                / CONNECTION_COUNT,
            MAX_KIBIBYTES_PER_CONNECTION,
            "KiB"),
        run.selectReads().requireNoErrors("other reads"),
        Verdict.requireAtMost(
            "p99 of that router's other reads",
            otherReads
                .selectSeconds(FAULT_START_SECOND, context.options().faultEndSecond())
                .getP99Millis(),
            Window.READ_P99_LIMIT_MILLIS,
            "ms"));
  }
}
