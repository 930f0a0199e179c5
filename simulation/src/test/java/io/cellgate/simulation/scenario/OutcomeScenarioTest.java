package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.cluster.Liveness;
import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.cluster.SimulatedCluster;
import io.cellgate.simulation.fault.CommitStep;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.runtime.SimulatedProcess;
import io.cellgate.simulation.workload.ListProgram;
import io.cellgate.simulation.workload.Row;
import io.cellgate.simulation.workload.SessionRecord;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.PrimaryRequest;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Reply.Outcome;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.TransactionId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The deletion of commit outcomes, on three shards that keep them for at least 2 s. */
final class OutcomeScenarioTest extends Scenario {
  private static final Row Z = new Row(2, 0);

  private final List<TransactionId> commitIds = new ArrayList<>();

  private long lastNonce;

  OutcomeScenarioTest() {
    super(createConfig(3, 256 << 10, 1 << 20));
  }

  @BeforeEach
  void recordCommitIds() {
    cluster
        .getNetwork()
        .addSendListener((_, _, message) -> {
          if (message instanceof NodeLink.Frame frame
              && frame.body() instanceof PrimaryRequest.Commit commit) {
            commitIds.add(commit.commitId());
          }
        });
    waitUntilOutcomesAreDeleted();
  }

  @Test
  @OneReplicaPerNode
  void outcomesDoNotAccumulateWhileAThirdShardIsDownWithATransactionInDoubt() {
    injectFaultAt(CommitStep.PREPARE, 2, _ -> cluster.getNodes(2).forEach(Member::losePower));
    start("a", planWrite(new Row(0, 2), Z));
    runForMillis(1000);

    for (int round = 0; round < 100; round++) {
      assertThat(run("a", planWrite(X, Y)).getError()).isNull();
      runForMillis(200);
      assertThat(List.of(countOutcomes(0), countOutcomes(1))).allMatch(count -> count < 20);
    }
    runForMillis(5000);

    assertThat(getPrimary(0).findStatus().inDoubt()).hasSize(1);
    assertThat(List.of(countOutcomes(0), countOutcomes(1))).containsOnly(0);
  }

  @Test
  @OneReplicaPerNode
  void commitIsKeptForAParticipantWhoseLastReportIsOlder() {
    run("a", planWrite(X, Y));
    waitUntilOutcomesAreDeleted();
    injectFaultAt(CommitStep.RESOLVE, 1, _ -> cluster.getNodes(1).forEach(Member::losePower));
    assertThat(run("a", planWrite(X, Y)).getError()).isNull();
    runForMillis(8000);
    heal();

    assertThat(countCommittedWrites(X, Y)).containsExactly(2, 2);
    waitUntilOutcomesAreDeleted();
  }

  @Test
  @OneReplicaPerNode
  void commitIsKeptWhileARelayedReportListsItAsInDoubt() {
    separateShards(0, 1);
    assertThat(run("b", planWrite(X, Y)).getError()).isNull();
    runForMillis(500);
    injectFaultAt(CommitStep.RESOLVE, 1, SimulatedProcess::kill);
    start("a", planWrite(X, Y));
    // Otherwise the router of site c can send the first RESOLVE.
    runForMillis(200);
    for (int round = 0; round < 20; round++) {
      run("c", planWrite(new Row(0, 2), Z));
      run("c", planWrite(new Row(1, 2), Z));
    }
    runForMillis(5000);

    assertThat(getPrimary(1).findStatus().inDoubt()).hasSize(1);
    assertThat(countOutcomes(0)).as("only the first commit is confirmed").isEqualTo(1);
    heal();
    assertThat(countCommittedWrites(X, Y)).containsExactly(2, 2);
  }

  @Test
  @OneReplicaPerNode
  void appendedResolveIsNotReported() {
    separateShards(0, 1);
    getRouter("a").setResolveDelay(SECONDS.toNanos(60));
    long commitPosition = run("a", planWrite(X, Y)).getPosition();
    runForMillis(2000);
    HostedReplica primary = getPrimary(1);
    isolateFromPeers(primary);
    TransactionId id = commitIds.getLast();
    getRouter("b").call(primary, List.of(new PrimaryRequest.Resolve(id, commitPosition)), _ -> {});
    runForMillis(50);

    assertThat(callDirectly(primary, new PrimaryRequest.GetResolveReports()))
        .isInstanceOfSatisfying(
            Reply.ResolveReports.class,
            reply -> assertThat(reply.reports().getFirst().inDoubt()).containsExactly(id));
  }

  @Test
  void reportEndsAtACommittedEntry() {
    HostedReplica primary = getPrimary(1);
    long lastPosition = run("a", planWrite(Y)).getPosition();
    isolateFromPeers(primary);
    runForMillis(700);

    long delayNanos = cluster.getConfig().nodeLimits().outcomeRetentionNanos() / 4;
    assertThat(callDirectly(primary, new PrimaryRequest.GetResolveReports()))
        .isInstanceOfSatisfying(
            Reply.ResolveReports.class,
            reply ->
                assertThat(reply.reports().getFirst().position())
                    .isEqualTo(lastPosition - delayNanos));
  }

  @Test
  void commitIsNeverFencedAfterItsOutcomeIsDeleted() {
    run("a", planWrite(X, Y));
    TransactionId id = commitIds.getLast();

    assertThat(collectAnswers(new PrimaryRequest.GetTransactionStatus(id, true)))
        .containsExactly(Outcome.State.COMMITTED, Outcome.State.EXPIRED);
  }

  @Test
  void prepareIsRefusedBeforeAndAfterItsFenceIsDeletedAndAfterAFailover() {
    TransactionId id = createId(0);
    queryStatus(0, id);
    assertThat(collectAnswers(createPrepare(id))).containsExactly(Outcome.State.ABORTED);
    assertThat(countOutcomes(0)).isZero();

    getPrimary(0).getNode().losePower();
    runForMillis(5000);

    assertThat(callDirectly(getPrimary(0), createPrepare(id))).isInstanceOf(Reply.Failed.class);
  }

  @Test
  void prepareIsAbortedIfItReadsARowThatIsNewerThanItsSnapshot() {
    Request prepare = createPrepare(createId(0));
    runUntilSuccessful("a", planWrite(X));

    assertThat(((Outcome) callDirectly(getPrimary(0), prepare)).state())
        .isEqualTo(Outcome.State.ABORTED);
  }

  @Test
  void prepareIsRefusedBelowAWatermarkThatIsOnlyAppended() {
    TransactionId id = createId(0);
    queryStatus(0, createId(0));
    long watermarkCount = countWatermarks();
    while (countWatermarks() == watermarkCount) {
      runForMillis(1);
    }

    assertThat(callDirectly(getPrimary(0), createPrepare(id))).isInstanceOf(Reply.Failed.class);
  }

  @Test
  void fenceIsNotReportedBeforeItCommits() {
    isolateFromPeers(getPrimary(0));

    assertThat(queryStatus(0, createId(0))).isInstanceOf(Reply.Unavailable.class);
  }

  @Test
  @OneReplicaPerNode
  void participantAbortsWhenTheMissingPrepareHasExpired() {
    separateShards(0, 1);
    injectFaultAt(CommitStep.PREPARE, 1, SimulatedProcess::kill);
    start("a", planWrite(X, Y));
    runForMillis(500);
    queryStatus(1, createId(1));
    runForMillis(4000);
    assertThat(getPrimary(0).findStatus().inDoubt()).hasSize(1);
    assertThat(queryStatus(1, commitIds.getFirst()))
        .extracting("state")
        .isEqualTo(Outcome.State.EXPIRED);
    heal();

    assertThat(countCommittedWrites(X, Y)).containsExactly(0, 0);
    waitUntilOutcomesAreDeleted();
  }

  @Test
  void routerReportsAnExpiredCommitAsUnknown() {
    Machine router = getRouter("a").getMachine();
    List<Cancellable> partitions = new ArrayList<>();
    injectFaultAt(
        CommitStep.PREPARE,
        2,
        _ -> partitions.add(cluster.getNetwork().partition((_, to) -> to.equals(router))));
    SessionRecord write = start("a", planWrite(X, Y));
    runForMillis(6000);
    partitions.forEach(Cancellable::cancel);
    simulation.waitForSessions();

    assertFailedWith(write, ClusterError.OUTCOME_UNKNOWN);
    assertThat(getDurationMillis(write)).as("below the router's timeout").isLessThan(10_000);
    assertThat(countCommittedWrites(X, Y)).containsExactly(1, 1);
  }

  @Test
  void followerThatMissedTheResolveDoesNotReadPastAnExpiredCommit() {
    getRouter("a").setResolveDelay(SECONDS.toNanos(7));
    long commitPosition = run("a", planWrite(X, Y)).getPosition();
    runForMillis(300);
    HostedReplica follower = getReplica(0, 2);
    isolateFromPeers(follower);
    runForMillis(5000);

    assertThat(List.of(countOutcomes(0), countOutcomes(1))).containsOnly(0);
    assertThat(follower.findStatus().inDoubt()).hasSize(1);
    assertThat(readDirectly(follower, commitPosition, ReadOptions.UNCHECKED))
        .isInstanceOf(Reply.Failed.class);
  }

  /** Repeats {@code request} on shard 0 for 5 s, and returns each change of the answer. */
  private List<Outcome.State> collectAnswers(Request request) {
    List<Outcome.State> states = new ArrayList<>();
    for (int round = 0; round < 25; round++) {
      runForMillis(200);
      Reply reply = callDirectly(getPrimary(0), request);
      if (reply instanceof Outcome outcome
          && (states.isEmpty() || states.getLast() != outcome.state())) {
        states.add(outcome.state());
      }
    }
    return states;
  }

  private Request createPrepare(TransactionId id) {
    return new PrimaryRequest.ExecuteAndPrepare(
        id,
        getPrimary(0).findStatus().closedPosition(),
        List.of(0, 1),
        List.of(ListProgram.createFullScan(0, Integer.MAX_VALUE)));
  }

  private TransactionId createId(int shard) {
    return new TransactionId(getPrimary(shard).findStatus().closedPosition(), ++lastNonce);
  }

  private Reply queryStatus(int shard, TransactionId id) {
    return callDirectly(getPrimary(shard), new PrimaryRequest.GetTransactionStatus(id, true));
  }

  private void separateShards(int first, int second) {
    Set<Machine> left = SimulatedCluster.getMachines(cluster.getNodes(first));
    Set<Machine> right = SimulatedCluster.getMachines(cluster.getNodes(second));
    addFault(
        cluster
            .getNetwork()
            .partition((sender, receiver) ->
                (left.contains(sender) && right.contains(receiver))
                    || (right.contains(sender) && left.contains(receiver))));
  }

  private void waitUntilOutcomesAreDeleted() {
    simulation.waitUntilSolved(() -> Liveness.findKeptOutcome(cluster));
  }

  private long countWatermarks() {
    return cluster.getCounters().getValues().getOrDefault("node_outcome_horizons_total", 0L);
  }

  private int countOutcomes(int shard) {
    return getPrimary(shard).findStatus().outcomeCount();
  }

  private HostedReplica getPrimary(int shard) {
    return cluster.findPrimary(shard);
  }
}
