package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.router.cluster.StrongCut;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.cluster.SimulatedCluster;
import io.cellgate.simulation.cluster.SimulatedNode;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.workload.Gateway;
import io.cellgate.simulation.workload.Operation.Kind;
import io.cellgate.simulation.workload.SessionPlan;
import io.cellgate.simulation.workload.SessionPlan.Mode;
import io.cellgate.simulation.workload.SessionRecord;
import io.cellgate.simulation.workload.Statement;
import io.cellgate.transport.protocol.ReplicaRequest;
import io.cellgate.transport.protocol.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client reads from a host that has just resumed, before any message shows the missed time. */
final class SuspendedHostScenarioTest extends Scenario {
  private static final int SUSPENSION_MILLIS = 9000;
  private static final int FAILOVER_MILLIS = 3500;
  private static final SessionPlan SCAN =
      SessionPlan.create(Mode.CUT, Statement.create(Kind.SCAN, X));

  /** Why the wall clock does not show the suspension. */
  enum WallClock {
    /** W1. */
    SET_BACK,
    /** W1, with the step after the machine resumes, but before its paused process continues. */
    SET_BACK_DURING_PAUSE,
    /** W2. */
    STOPPED
  }

  /** The only failure that the tests of open bugs accept. */
  static final class StaleReadException extends RuntimeException {
    private static final long serialVersionUID = 1;

    StaleReadException(String read) {
      super(read + " misses a write that was acknowledged before it began");
    }
  }

  @ParameterizedTest
  @EnumSource
  void cacheOfAResumedRouterGivesNoStaleRow(WallClock wallClock) {
    fillCache();
    isolateMembers(getRouter("c"));
    writeDuringSuspension(wallClock, getRouter("c"));

    assertReadSeesWrite("c", planRead(Mode.CUT, X));
  }

  @ParameterizedTest
  @EnumSource
  void replicaOnTheRoutersHostGivesNoStaleRow(WallClock wallClock) {
    suspendSharedHost(wallClock, "c", getNode(0, 4));

    assertReadSeesWrite("c", SCAN);
  }

  /** The stale reply is there first, and the check that shows the suspension does not time out. */
  @Test
  void readBesideAClockCheckIsRepeatedAfterASuspension() {
    suspendSharedHost(WallClock.STOPPED, "c", getNode(0, 4));

    assertReadSeesWrite("c", SCAN, 1);
  }

  @ParameterizedTest
  @CsvSource({
    "STOPPED, AUTOCOMMIT",
    "SET_BACK, AUTOCOMMIT",
    "SET_BACK_DURING_PAUSE, AUTOCOMMIT",
    "STOPPED, STRONG_CUT"
  })
  void replacedPrimaryOnTheRoutersHostGivesNoStaleRow(WallClock wallClock, Mode mode) {
    suspendSharedHost(wallClock, "a", getNode(0, 0));

    assertReadSeesWrite("a", planRead(mode, X));
  }

  @Test
  void resumedHostThatReachesNoOtherRefusesReads() {
    fillCache();
    suspendSharedHost(WallClock.STOPPED, "c", getNode(0, 4));

    assertFailedWith(run("c", planRead(Mode.CUT, X)), ClusterError.NOT_FRESH);
  }

  @Test
  void newRouterDoesNotTakeItsClockFromOneResumedPrimary() {
    getRouter("a").crash();
    isolateMembers(getRouter("a"), getNode(0, 0));
    writeDuringSuspension(WallClock.STOPPED, getNode(0, 0));
    getRouter("a").start();
    runForMillis(1);

    assertReadSeesWrite("a", planRead(Mode.AUTOCOMMIT, X));
  }

  @Test
  void routerThatMissedAPositionJumpDoesNotTrustOneResumedPrimary() {
    suspendPrimaryAfterPositionJump(List.of(getRouter("a")));

    assertReadSeesWrite("a", planRead(Mode.AUTOCOMMIT, X));
  }

  @Test
  void secondHostThatMissedAPositionJumpConfirmsNoReplacedPrimary() {
    suspendPrimaryAfterPositionJump(listRoutersAndSecondHost());
    List<StrongCut> cuts = new ArrayList<>();
    Gateway gateway = getRouter("a").findGateway();
    for (int round = 0; round < 35; round++) {
      gateway
          .process()
          .execute(() ->
              gateway.cluster().getClient().getStrongCuts().startRound(List.of(0), cuts::add));
      runForMillis(20);
    }

    runForMillis(1500);
    assertThat(cuts).isNotEmpty().allMatch(cut -> cut.getLimit(0) == StrongCut.NO_ANSWER);
  }

  @Test
  void tightStalenessBoundHoldsForARouterThatMissedAPositionJump() {
    long position = run("a", planRead(Mode.CUT, X)).getPosition();
    suspendPrimaryAfterPositionJump(listRoutersAndSecondHost());
    assertThat(readDirectly(getReplica(0, 0), position, MILLISECONDS.toNanos(1500)))
        .isInstanceOf(Reply.Failed.class);
  }

  private List<Member> listRoutersAndSecondHost() {
    SimulatedNode secondHost = getNode(1, getNode(1, 1).equals(getNode(0, 4)) ? 3 : 1);
    return List.of(getRouter("a"), getRouter("c"), secondHost);
  }

  @Test
  void nodeThatHasJustStartedConfirmsNoClock() {
    HostedReplica replica = getReplica(0, 4);
    assertThat(callDirectly(replica, new ReplicaRequest.GetClock()))
        .isEqualTo(new Reply.CurrentClock());
    isolateFromPeers(replica);
    replica.getNode().crash();
    replica.getNode().start();
    runForMillis(500);

    assertThat(callDirectly(replica, new ReplicaRequest.GetClock()))
        .isEqualTo(new Reply.Unavailable(false));
  }

  @ParameterizedTest
  @EnumSource
  @OneReplicaPerNode
  void twoHostsThatResumeTogetherGiveNoStaleRow(WallClock wallClock) {
    isolateMembers(getRouter("c"), getNode(0, 4));
    writeDuringSuspension(wallClock, getRouter("c"), getNode(0, 4));
    assertReadSeesWrite("c", SCAN);
  }

  @Test
  @OneReplicaPerNode
  void hostThatResumesWithTheRouterConfirmsNoCachedRow() {
    fillCache();
    isolateMembers(getRouter("c"), getNode(0, 4));
    writeDuringSuspension(WallClock.STOPPED, getRouter("c"), getNode(0, 4));
    assertReadSeesWrite("c", planRead(Mode.CUT, X));
  }

  @Test
  @OneReplicaPerNode
  void newRouterDoesNotTakeItsClockFromTwoResumedHosts() {
    getRouter("a").crash();
    isolateMembers(getRouter("a"), getNode(0, 0), getNode(0, 2));
    writeDuringSuspension(WallClock.STOPPED, getNode(0, 0), getNode(0, 2));
    getRouter("a").start();
    runForMillis(1);
    assertReadSeesWrite("a", planRead(Mode.AUTOCOMMIT, X));
  }

  @Test
  @OneReplicaPerNode
  void onePausedHostOfThreeSendsNoReadToAnotherSite() {
    addFault(getNode(1, 1).pause());
    for (int round = 0; round < 20; round++) {
      assertThat(getDurationMillis(run("c", planRead(Mode.CUT, X)))).isLessThan(10);
    }
  }

  @Test
  @SharedNodes
  @ExpectedToFail(
      value =
          "W1, W2: in a small site, two hosts that are suspended together confirm each other's clocks",
      withExceptions = StaleReadException.class)
  void twoHostsOfASmallSiteThatResumeTogetherGiveNoStaleRow() {
    isolateMembers(getRouter("c"), getNode(0, 4));
    writeDuringSuspension(WallClock.STOPPED, getRouter("c"), getNode(0, 4));
    assertReadSeesWrite("c", SCAN);
  }

  @Test
  @OneReplicaPerNode
  @ExpectedToFail(
      value = "W1, W2: three hosts that are suspended together confirm each other's clocks",
      withExceptions = StaleReadException.class)
  void threeHostsThatResumeTogetherGiveNoStaleRow() {
    isolateMembers(getRouter("c"), getNode(0, 4), getNode(1, 3));
    writeDuringSuspension(WallClock.STOPPED, getRouter("c"), getNode(0, 4), getNode(1, 3));
    assertReadSeesWrite("c", SCAN);
  }

  @Test
  void readWaitsForAnotherSiteOnlyWhileItsOwnHasNoSecondHost() {
    SimulatedNode node = getNode(0, 4);
    cluster.shareHost(getRouter("c"), node);
    assertThat(getDurationMillis(run("c", SCAN))).isLessThan(3);
    List<Member> others =
        cluster.getMembers("c").stream()
            .filter(member -> !cluster.getHostMembers(node).contains(member))
            .toList();
    others.forEach(member -> addFault(member.pause()));
    // The first check waits 12 ms for the paused hosts, and may have to open a connection.
    assertThat(getDurationMillis(runUntilSuccessful("c", SCAN))).isBetween(52L, 75L);
    assertThat(getDurationMillis(runUntilSuccessful("c", SCAN))).isBetween(40L, 45L);

    heal();
    assertThat(getDurationMillis(runUntilSuccessful("c", SCAN))).isLessThan(3);
  }

  @Test
  @SharedNodes
  void readFromAnotherHostOfASmallSiteNeedsNoCheck() {
    long requestCount = getCounter("router_clock_requests_total");
    assertThat(run("c", SCAN).getError()).isNull();
    assertThat(run("c", planWrite(X)).getError()).isNull();

    assertThat(getCounter("router_clock_requests_total")).isEqualTo(requestCount);
  }

  private long getCounter(String name) {
    return cluster.getCounters().getCounter(name).sum();
  }

  private void fillCache() {
    for (int round = 0; round < 100; round++) {
      start("c", planRead(Mode.CUT, X));
      runForMillis(2);
    }
    long hitCount = getCounter("router_reads_cached_total");
    start("c", planRead(Mode.CUT, X));
    runForMillis(2);
    assertThat(getCounter("router_reads_cached_total")).isEqualTo(hitCount + 1);
  }

  private void suspendSharedHost(WallClock wallClock, String site, SimulatedNode node) {
    cluster.shareHost(getRouter(site), node);
    isolateMembers(getRouter(site), node);
    writeDuringSuspension(wallClock, getRouter(site), node);
  }

  /**
   * The position of the primary of {@link #X} jumps while {@code cutOffMembers} hear nothing. It is
   * suspended for as long as that jump, and replaced. When it resumes, they reach only its host.
   */
  private void suspendPrimaryAfterPositionJump(List<Member> cutOffMembers) {
    SimulatedNode primary = getNode(0, 0);
    Cancellable partition = createPartition(cutOffMembers);
    long jumpNanos = MILLISECONDS.toNanos(FAILOVER_MILLIS);
    primary.advanceClock(jumpNanos);
    addFault(primary.getMachine().declareUnsharedJump(jumpNanos));
    runForMillis(500);
    addFault(createPartition(Stream.concat(cutOffMembers.stream(), Stream.of(primary)).toList()));
    Cancellable suspension = primary.getMachine().suspend(/* keepsWallClock= */ false);
    writeThroughFailover();
    suspension.cancel();
    partition.cancel();
    runForMillis(100);
  }

  private void isolateMembers(Member... members) {
    addFault(createPartition(List.of(members)));
  }

  private Cancellable createPartition(List<Member> members) {
    Set<Machine> machines = SimulatedCluster.getMachines(members);
    return cluster
        .getNetwork()
        .partition((sender, receiver) -> machines.contains(sender) != machines.contains(receiver));
  }

  private void writeThroughFailover() {
    SessionRecord write = start("b", planWrite(X));
    runForMillis(FAILOVER_MILLIS);
    assertThat(write.isSuccessful()).isTrue();
  }

  /** Returns as {@code members} resume, more than 5 s after a write of {@link #X}. */
  private void writeDuringSuspension(WallClock wallClock, Member... members) {
    List<Machine> machines = Stream.of(members).map(Member::getMachine).toList();
    List<Cancellable> suspensions =
        machines.stream().map(machine -> machine.suspend(wallClock != WallClock.STOPPED)).toList();
    writeThroughFailover();
    runForMillis(SUSPENSION_MILLIS - FAILOVER_MILLIS);
    List<Cancellable> pauses = List.of();
    if (wallClock == WallClock.SET_BACK_DURING_PAUSE) {
      pauses = Stream.of(members).map(Member::pause).toList();
      suspensions.forEach(Cancellable::cancel);
    }
    if (wallClock != WallClock.STOPPED) {
      machines.forEach(machine -> machine.stepWallClock(-MILLISECONDS.toNanos(SUSPENSION_MILLIS)));
    }
    (pauses.isEmpty() ? suspensions : pauses).forEach(Cancellable::cancel);
  }

  private void assertReadSeesWrite(String site, SessionPlan plan) {
    assertReadSeesWrite(site, plan, 400);
  }

  /** The other hosts become reachable {@code isolationMillis} after the read has begun. */
  private void assertReadSeesWrite(String site, SessionPlan plan, int isolationMillis) {
    SessionRecord read = start(site, plan);
    runForMillis(isolationMillis);
    heal();
    simulation.waitForSessions();
    int writeCount = countSeenWrites(read).getFirst();
    if (writeCount == 0) {
      throw new StaleReadException(read.toString());
    }
    assertThat(writeCount).isOne();
  }
}
