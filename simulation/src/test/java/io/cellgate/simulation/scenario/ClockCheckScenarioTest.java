package io.cellgate.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.shard.Cluster;
import io.cellgate.router.routing.ClusterMonitor;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.workload.Gateway;
import io.cellgate.simulation.workload.Operation.Kind;
import io.cellgate.simulation.workload.Row;
import io.cellgate.simulation.workload.SessionPlan;
import io.cellgate.simulation.workload.SessionPlan.Mode;
import io.cellgate.simulation.workload.SessionRecord;
import io.cellgate.simulation.workload.Statement;
import io.cellgate.transport.Message;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.ReplicaRequest;
import io.cellgate.transport.protocol.Reply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Which replies end a router's clock check, and how many messages and round trips it costs. */
final class ClockCheckScenarioTest extends Scenario {
  private static final SessionPlan SCAN =
      SessionPlan.create(Mode.CUT, Statement.create(Kind.SCAN, X));

  private record Check(boolean isCurrent, long durationMillis) {}

  private final List<Check> checks = new ArrayList<>();

  @BeforeEach
  void openConnections() {
    runUntilSuccessful("c", SCAN);
    runChecks(10);
    checks.clear();
  }

  @Test
  void replyToAnEarlierRequestEndsNoLaterCheck() {
    delayRequests(3);
    startCheck();
    runForMillis(2);
    startCheck();
    runForMillis(100);

    assertThat(checks).containsExactly(new Check(true, 3), new Check(true, 3));
  }

  @Test
  void replyToALaterRequestEndsAnEarlierCheck() {
    addFault(cluster.getNetwork().dropMessages(ClockCheckScenarioTest::isClockRequest));
    startCheck();
    runForMillis(1);
    cancelFaults();
    startCheck();
    runForMillis(100);

    assertThat(checks).containsExactly(new Check(true, 1), new Check(true, 0));
  }

  @Test
  void replyToAReadReplacesOneClockRequest() {
    long countWithoutRead = countClockRequests(() -> runChecks(1));

    long countWithRead =
        countClockRequests(() -> {
          start("c", SCAN);
          runChecks(1);
        });

    assertThat(checks).containsExactly(new Check(true, 0), new Check(true, 0));
    assertThat(countWithRead).isEqualTo(countWithoutRead - 1);
  }

  @Test
  void readAtAClosedTokenAboveTheSiteCutReplacesOneClockRequest() {
    ClusterMonitor monitor = getRouter("c").findGateway().cluster().getClient().getMonitor();
    monitor.setResolveDelay(SECONDS.toNanos(1));
    run("c", planWrite(new Row(0, 2), new Row(1, 2)));
    runForMillis(300);
    long token = monitor.getLowestClosedPosition();
    assertThat(token).isGreaterThan(monitor.getSiteCut());
    long countWithoutRead = countClockRequests(() -> runChecks(1));

    long countWithRead =
        countClockRequests(() -> {
          start("c", planRead(Mode.CUT, X).withToken(token));
          runChecks(1);
        });

    assertThat(countWithRead).isEqualTo(countWithoutRead - 1);
    monitor.setResolveDelay(0);
  }

  @Test
  @SharedNodes
  void failedReadEndsNoCheck() {
    Machine router = getRouter("c").getMachine();
    addFault(cluster.getNetwork().partition((sender, _) -> sender.equals(router)));
    start("c", SCAN);
    startCheck();
    runForMillis(1);
    cluster.getNetwork().resetConnections((local, _) -> local.equals(router));
    runForMillis(700);

    assertThat(checks).extracting(Check::isCurrent).containsExactly(false);
  }

  @Test
  void readOnTheRoutersHostTakesOneRoundTrip() {
    cluster.shareHost(getRouter("c"), getNode(0, 4));
    runChecks(10);
    delayRequests(2);

    assertThat(getDurationMillis(run("c", SCAN))).isEqualTo(2);
  }

  @Test
  void readOnTheRoutersHostFailsWithItsCheck() {
    cluster.shareHost(getRouter("c"), getNode(0, 4));
    Machine router = getRouter("c").getMachine();
    Machine node = getNode(0, 4).getMachine();
    addFault(
        cluster
            .getNetwork()
            .partition((sender, receiver) -> sender.equals(router) && !receiver.equals(node)));

    assertFailedWith(run("c", SCAN), ClusterError.NOT_FRESH);
  }

  @Test
  @Tag("oldestClusterVersion")
  void readFollowsItsCheckAtVersion8() {
    cluster.shareHost(getRouter("c"), getNode(0, 4));
    runChecks(10);
    delayRequests(2);

    assertThat(getDurationMillis(run("c", SCAN))).isGreaterThanOrEqualTo(4);
  }

  @Test
  void readWithATighterBoundFollowsItsCheck() {
    cluster.shareHost(getRouter("c"), getNode(0, 4));
    runChecks(10);
    delayRequests(2);

    SessionRecord read = run("c", SCAN.withLimit(SECONDS.toNanos(3)));

    assertThat(read.getError()).isNull();
    assertThat(getDurationMillis(read)).isGreaterThanOrEqualTo(4);
  }

  @Test
  void replicaAllowsForTheLagOfARequestsPosition() {
    HostedReplica replica = getReplica(0, 4);
    isolateFromPeers(replica);
    runForMillis(100);
    long position = fetchChanges(replica, 0, 0).end();
    CutRequest request =
        new CutRequest.WaitUntilResolved(new ReadOptions(position, Cluster.MAX_STALENESS_NANOS, 0));
    Map<Class<?>, Long> lastTimesByReply = new HashMap<>();
    for (int millis = 0; millis < 5000; millis += 2) {
      long sendTime = scheduler.getTime();
      getRouter("c")
          .call(
              replica,
              List.of(request, new ReplicaRequest.GetClock()),
              reply -> lastTimesByReply.put(reply.getClass(), sendTime));
      runForMillis(2);
    }

    long lagNanos =
        requireNonNull(lastTimesByReply.get(Reply.CurrentClock.class))
            - requireNonNull(lastTimesByReply.get(Reply.Reached.class));
    assertThat(lagNanos)
        .isCloseTo(ReadOptions.MAX_POSITION_LAG_NANOS, within(MILLISECONDS.toNanos(4)));
  }

  @Test
  void slowHostsGetNoMoreRequestsThanFastOnes() {
    long fastCount = countClockRequests(() -> runChecks(500));
    delayRequests(15);
    runChecks(200);

    assertThat(countClockRequests(() -> runChecks(500))).isEqualTo(fastCount);
    assertThat(checks).allMatch(Check::isCurrent);
  }

  @Test
  void slowChecksRepeatOnlyTheFirstRead() {
    cluster.shareHost(getRouter("c"), getNode(0, 4));
    delayRequests(60);
    for (int round = 0; round < 5; round++) {
      assertThat(run("c", SCAN).getError()).isNull();
    }

    assertThat(getCounter("router_clock_repeated_reads_total")).isOne();
  }

  private static boolean isClockRequest(Message message) {
    return message instanceof NodeLink.Frame frame
        && frame.body() instanceof ReplicaRequest.GetClock;
  }

  private void delayRequests(long millis) {
    Machine router = getRouter("c").getMachine();
    addFault(
        cluster
            .getNetwork()
            .addLatency((sender, _) -> sender.equals(router), () -> MILLISECONDS.toNanos(millis)));
  }

  /** Starts one check per millisecond. */
  private void runChecks(int checkCount) {
    for (int index = 0; index < checkCount; index++) {
      startCheck();
      runForMillis(1);
    }
  }

  private void startCheck() {
    long startTime = scheduler.getTime();
    Gateway gateway = getRouter("c").findGateway();
    gateway
        .process()
        .execute(() ->
            gateway
                .cluster()
                .checkClock(isCurrent ->
                    checks.add(
                        new Check(
                            isCurrent, NANOSECONDS.toMillis(scheduler.getTime() - startTime)))));
  }

  private long countClockRequests(Runnable action) {
    long initialCount = getCounter("router_clock_requests_total");
    action.run();
    return getCounter("router_clock_requests_total") - initialCount;
  }

  private long getCounter(String name) {
    return cluster.getCounters().getCounter(name).sum();
  }
}
