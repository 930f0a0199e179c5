package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.router.cluster.StrongCut;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.workload.Gateway;
import io.cellgate.simulation.workload.ListProgram;
import io.cellgate.simulation.workload.Operation.Kind;
import io.cellgate.simulation.workload.SessionPlan;
import io.cellgate.simulation.workload.SessionPlan.Mode;
import io.cellgate.simulation.workload.SessionRecord;
import io.cellgate.simulation.workload.Statement;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.ReplicaRequest;
import io.cellgate.transport.protocol.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Strong cuts, and the reads and long snapshots that use them. */
final class StrongCutScenarioTest extends Scenario {
  private final List<StrongCut> cuts = new ArrayList<>();

  @Test
  void completeRoundCoversAWriteOfAnotherRouter() {
    long position = run("a", planWrite(X, Y)).getPosition();
    startRound("c");
    runForMillis(200);

    assertThat(cuts).singleElement().matches(StrongCut::isComplete);
    assertThat(cuts.getFirst().position()).isGreaterThanOrEqualTo(position);
  }

  @Test
  void roundEndsWithoutAShardWhosePrimaryIsLost() {
    cluster.getMembers("a").forEach(Member::losePower);
    startRound("c");
    runForMillis(700);

    assertThat(cuts).singleElement().matches(cut -> !cut.isComplete());
    assertThat(cuts.getFirst().getLimit(0)).isEqualTo(StrongCut.NO_ANSWER);
    assertThat(cuts.getFirst().getLimit(1)).isPositive();
  }

  @Test
  void primaryWithoutALeaseDoesNotAnswer() {
    isolateFromPeers(getReplica(0, 0));
    runForMillis(800);

    assertThat(callDirectly(getReplica(0, 0), new ReplicaRequest.GetLastPosition()))
        .isInstanceOf(Reply.Unavailable.class);
  }

  @Test
  void roundIsCompleteWhileThePrimarysTrackerIsDown() {
    getRouter("b").crash();
    runForMillis(1000);
    startRound("c");
    runForMillis(200);

    assertThat(cuts).singleElement().matches(StrongCut::isComplete);
  }

  @Test
  void readDoesNotJoinARoundThatBeganBeforeIt() {
    // The answers to router c are so slow that a write fits between a request and its answer.
    Machine router = getRouter("c").getMachine();
    addFault(
        cluster
            .getNetwork()
            .delay((_, receiver) -> receiver.equals(router), MILLISECONDS.toNanos(300)));
    for (int writeCount = 1; writeCount <= 10; writeCount++) {
      startRound("c");
      runForMillis(25);
      run("a", planWrite(X));

      assertThat(countSeenWrites(run("c", planRead(Mode.STRONG_CUT, X))))
          .containsExactly(writeCount);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"GET", "SCAN"})
  void readOfOneShardSeesAnUnresolvedWriteThatCommitsAboveItsLimit(Kind kind) {
    getRouter("a").setResolveDelay(MILLISECONDS.toNanos(500));
    for (int writeCount = 1; writeCount <= 5; writeCount++) {
      run("a", planWrite(X, Y));

      assertThat(
              countSeenWrites(
                  run("c", SessionPlan.create(Mode.STRONG_CUT, Statement.create(kind, X)))))
          .containsExactly(writeCount);
    }
  }

  @Test
  void replicaFindsAResolvedWriteThatCommitsAboveTheCut() {
    // Shard 1 is further from the router, so it prepares last.
    long position = run("a", planWrite(X, Y)).getPosition();
    runForMillis(500);
    ReadOptions options = new ReadOptions(position - 1, ReadOptions.UNCHECKED, 0, 0, position - 1);

    assertThat(
            callDirectly(
                getReplica(0, 4), new CutRequest.Read(options, ListProgram.createFullScan(0, 100))))
        .isEqualTo(new Reply.TooOld(position));
  }

  @Test
  void shardThatMissedTheRoundIsAskedWhenItIsRead() {
    run("c", planRead(Mode.STRONG_CUT, X, Y));
    // Its replicas have not applied the write when the late answer arrives.
    Stream.of(1, 3, 4).forEach(index -> addFault(delayApplyMillis(getReplica(1, index), 300)));
    runForMillis(50);
    run("b", planWrite(Y));
    disconnectFromPrimaryOfY();

    assertThat(countSeenWrites(run("c", planRead(Mode.STRONG_CUT, X, Y)))).containsExactly(0, 1);
  }

  @Test
  void transactionThatHasReturnedRowsIsRefusedRatherThanMoved() {
    run("c", planRead(Mode.STRONG_CUT, X, Y));
    disconnectFromPrimaryOfY();
    SessionRecord reader = start("c", planReadOfXThenY());
    runForMillis(300);
    run("a", planWrite(X, Y));
    simulation.waitForSessions();

    assertFailedWith(reader, ClusterError.NOT_FRESH);
  }

  @Test
  void transactionAfterACompleteRoundIgnoresLaterWrites() {
    SessionRecord reader = start("c", planReadOfXThenY());
    runForMillis(300);
    run("a", planWrite(X, Y));
    simulation.waitForSessions();

    assertThat(countSeenWrites(reader)).containsExactly(0, 0);
  }

  @ParameterizedTest
  @EnumSource(names = {"STRONG_CUT", "LONG_SNAPSHOT"})
  void sessionStartsDuringASiteLoss(Mode mode) {
    run("a", planWrite(X, Y));
    cluster.getMembers("a").forEach(Member::losePower);

    assertThat(countSeenWrites(run("c", planRead(mode, X, Y)))).containsExactly(1, 1);
  }

  @Test
  @OneReplicaPerNode
  void longSnapshotWaitsForFreshnessProofsAfterAnIncompleteRound() {
    cutRouterFromPrimaryOfY();
    // Without a quorum, shard 0 holds the site cut back, and cannot prove that it is current.
    cluster.getReplicas(0).forEach(this::isolateFromPeers);
    runForMillis(30);
    run("b", planWrite(Y));
    SessionRecord snapshot = start("c", planRead(Mode.LONG_SNAPSHOT, Y));
    runForMillis(3500);
    assertThat(snapshot.isFinished()).isFalse();
    heal();
    simulation.waitForSessions();

    assertThat(countSeenWrites(snapshot)).containsExactly(1);
  }

  @Test
  void longSnapshotStartsWhileItsRouterCannotReachAPrimary() {
    cutRouterFromPrimaryOfY();
    run("b", planWrite(Y));

    assertThat(countSeenWrites(run("c", planRead(Mode.LONG_SNAPSHOT, Y)))).containsExactly(1);
  }

  private void cutRouterFromPrimaryOfY() {
    addFault(cluster.getNetwork().partition(this::isLinkToPrimaryOfY));
  }

  private boolean isLinkToPrimaryOfY(Machine sender, Machine receiver) {
    Set<Machine> ends = Set.of(getRouter("c").getMachine(), getReplica(1, 0).getMachine());
    return ends.contains(sender) && ends.contains(receiver);
  }

  private static SessionPlan planReadOfXThenY() {
    return SessionPlan.create(
        Mode.STRONG_CUT,
        Statement.create(Kind.GET, X),
        Statement.create(Kind.GET, Y).withDelay(SECONDS.toNanos(1)));
  }

  /** The link then backs off for long enough to miss one round. */
  private void disconnectFromPrimaryOfY() {
    cluster.getNetwork().resetConnections(this::isLinkToPrimaryOfY);
  }

  private static Cancellable delayApplyMillis(HostedReplica replica, long millis) {
    replica.execute(node -> node.setApplyDelay(MILLISECONDS.toNanos(millis)));
    return () -> replica.execute(node -> node.setApplyDelay(0));
  }

  private void startRound(String site) {
    Gateway gateway = getRouter(site).findGateway();
    gateway
        .process()
        .execute(() -> gateway.cluster().getClient().getStrongCuts().startRound(cuts::add));
  }
}
