package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.Cluster;
import io.cellgate.node.NodeStatus;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.cluster.SimulatedCluster;
import io.cellgate.simulation.cluster.SimulatedNode;
import io.cellgate.simulation.workload.ListProgram;
import io.cellgate.simulation.workload.Operation.Kind;
import io.cellgate.simulation.workload.Row;
import io.cellgate.simulation.workload.SessionPlan;
import io.cellgate.simulation.workload.SessionPlan.Mode;
import io.cellgate.simulation.workload.SessionRecord;
import io.cellgate.simulation.workload.Statement;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.PrimaryRequest;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.StatementOptions;
import io.cellgate.transport.protocol.TransactionId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Ways in which other databases answered from, or waited for, a replica that was not fit for it.
 */
final class ReplicaScenarioTest extends Scenario {
  @Test
  void replicaDefersReadsWhileItsConnectionToTheRouterIsFull() {
    int readCount = 60_000;
    HostedReplica replica = getReplica(0, 2);
    long position = run("a", planWrite(X)).getPosition();
    runForMillis(200);
    addFault(
        cluster
            .getNetwork()
            .delay(
                (sender, receiver) ->
                    sender.equals(replica.getMachine())
                        && receiver.equals(getRouter("a").getMachine()),
                MILLISECONDS.toNanos(500)));
    Request read =
        new CutRequest.Read(
            new ReadOptions(position, ReadOptions.UNCHECKED, 0), ListProgram.createFullScan(0, 10));
    List<Reply> replies = new ArrayList<>();
    getRouter("a").call(replica, Collections.nCopies(readCount, read), replies::add);
    runForMillis(400);
    assertThat(cluster.getCounters().getValues().get("node_reads_served_total"))
        .isBetween(1000L, readCount * 3L / 4);

    runForMillis(3000);
    assertThat(replies).hasSize(readCount).allMatch(Reply.Rows.class::isInstance);
  }

  /** CockroachDB advisory 64325. */
  @Test
  void replicaWhoseStateWasReplacedDoesNotAnswerAnOlderCut() {
    HostedReplica replica = getReplica(0, 4);
    long position = run("a", planWrite(X)).getPosition();
    runForMillis(500);
    assertThat(readDirectly(replica, position, ReadOptions.UNCHECKED))
        .isInstanceOf(Reply.Rows.class);
    isolateFromPeers(replica);
    run("a", planWrite(X));
    truncateLog();
    heal();
    simulation.waitUntilIdle();

    assertThat(cluster.getCounters().getValues().get("replication_snapshot_sent_bytes_total"))
        .isPositive();
    assertThat(readDirectly(replica, position, ReadOptions.UNCHECKED))
        .isNotInstanceOf(Reply.Rows.class);
  }

  /** yugabyte/yugabyte-db#456. */
  @Test
  void restartedReplicaAnswersNothingFromItsFlushedFilesAlone() {
    HostedReplica replica = getReplica(0, 4);
    runForMillis(10_000);
    long position = run("a", planWrite(X)).getPosition();
    runForMillis(500);
    isolateFromPeers(replica);
    replica.getNode().crash();
    replica.getNode().start();
    runForMillis(100);

    assertThat(readDirectly(replica, position, Cluster.MAX_STALENESS_NANOS))
        .isNotInstanceOf(Reply.Rows.class);
    assertThat(
            readDirectly(
                replica, replica.findStatus().closedPosition(), Cluster.MAX_STALENESS_NANOS))
        .isNotInstanceOf(Reply.Rows.class);
  }

  /** yugabyte/yugabyte-db#4868. */
  @Test
  void replicaThatHearsItsPrimaryButAppliesLateIsNotFresh() {
    HostedReplica replica = getReplica(0, 4);
    delayApply(replica, 20);
    run("a", planWrite(X));
    runForMillis(6000);

    assertThat(
            readDirectly(
                replica, replica.findStatus().closedPosition(), Cluster.MAX_STALENESS_NANOS))
        .isNotInstanceOf(Reply.Rows.class);
  }

  /** yugabyte/yugabyte-db#11593. */
  @Test
  void cutOffSiteRefusesReadsInsteadOfHanging() {
    addFault(cluster.isolate(cluster.getMembers("c")));
    runForMillis(5000);
    SessionRecord read = run("c", planRead(Mode.CUT, X));

    assertFailedWith(read, ClusterError.NOT_FRESH);
    assertThat(getDurationMillis(read)).isLessThan(5000);
  }

  /** vitessio/vitess#18685. */
  @Test
  void primaryStepsDownWithoutAnyReplica() {
    cluster.getNodes(0).subList(1, SimulatedCluster.REPLICA_COUNT).forEach(Member::losePower);
    start("a", planWrite(X));
    runForMillis(2000);

    assertThat(getReplica(0, 0).findStatus().role()).isEqualTo(NodeStatus.Role.REPLICA);
  }

  /** tikv/tikv#15999. */
  @Test
  void slowOnlyReplicaOfASiteStallsNoRead() {
    delayApply(getReplica(0, 4), 20);
    for (int round = 0; round < 20; round++) {
      run("a", planWrite(X, Y));
      SessionRecord read = run("c", planRead(Mode.CUT, X, Y));
      assertThat(read.getError()).isNull();
      assertThat(getDurationMillis(read)).isLessThan(500);
      runForMillis(300);
    }
  }

  /** pingcap/tidb#57874. */
  @Test
  void longSnapshotThatStartsSlowlyOutlivesTheHistory() {
    long token = run("a", planWrite(X, Y)).getPosition();
    Statement lateRead = Statement.create(Kind.GET, X, Y).withDelay(SECONDS.toNanos(25));
    SessionRecord snapshot =
        start("c", SessionPlan.create(Mode.LONG_SNAPSHOT, lateRead).withToken(token));
    runForMillis(1000);
    run("a", planWrite(X, Y));
    simulation.waitForSessions();

    assertThat(countSeenWrites(snapshot)).containsExactly(1, 1);
  }

  @Test
  void longSnapshotOutlivesLostConnectionsToAllHolders() {
    long token = run("a", planWrite(X, Y)).getPosition();
    Statement lateRead = Statement.create(Kind.GET, X, Y).withDelay(SECONDS.toNanos(10));
    SessionRecord snapshot =
        start("c", SessionPlan.create(Mode.LONG_SNAPSHOT, lateRead).withToken(token));
    runForMillis(9500);
    cluster.getNodes(0).forEach(Member::crash);
    runForMillis(1000);
    heal();
    simulation.waitForSessions();

    assertThat(snapshot.getError()).isNull();
    assertThat(countSeenWrites(snapshot)).containsExactly(1, 1);
  }

  @ParameterizedTest
  @CsvSource({"a, b", "a, c", "b, a", "b, c", "c, a", "c, b"})
  void longSnapshotOutlivesTheHoldersOfTwoSites(String routerSite, String survivingSite) {
    run("a", planWrite(X, Y));
    Statement lateRead = Statement.create(Kind.GET, X, Y).withDelay(SECONDS.toNanos(2));
    SessionRecord snapshot = start(routerSite, SessionPlan.create(Mode.LONG_SNAPSHOT, lateRead));
    runForMillis(1000);
    cluster.getReplicas().stream()
        .filter(replica -> !replica.getMachine().getSite().equals(survivingSite))
        .forEach(replica -> replica.getNode().crash());
    simulation.waitForSessions();

    assertThat(countSeenWrites(snapshot)).containsExactly(1, 1);
  }

  @Test
  void longSnapshotIsCopiedToTheSitesThatLaggedAtItsStart() {
    List.of(1, 3, 4).forEach(replicaIndex -> delayApply(getReplica(0, replicaIndex), 20));
    runForMillis(6000);
    run("a", planWrite(X));
    Statement lateRead = Statement.create(Kind.GET, X).withDelay(SECONDS.toNanos(25));
    SessionRecord snapshot = start("a", SessionPlan.create(Mode.LONG_SNAPSHOT, lateRead));
    runForMillis(6000);
    heal();
    runForMillis(15_000);
    List.of(0, 2).forEach(replicaIndex -> getNode(0, replicaIndex).crash());
    simulation.waitForSessions();

    assertThat(countSeenWrites(snapshot)).containsExactly(1);
  }

  @Test
  void longSnapshotFailsWhenAllHoldersStayDown() {
    Statement lateRead = Statement.create(Kind.GET, X).withDelay(SECONDS.toNanos(2));
    SessionRecord snapshot = start("c", SessionPlan.create(Mode.LONG_SNAPSHOT, lateRead));
    runForMillis(1500);
    cluster.getNodes(0).forEach(Member::crash);
    runForMillis(5000);

    assertThat(snapshot.getError())
        .matches(error -> error.hasCode(ClusterError.SNAPSHOT_UNAVAILABLE));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void retainedSnapshotIsReleasedOnTheReplicaThatLostAHedge(int slowReplicaIndex) {
    Cancellable pause = getNode(0, slowReplicaIndex).pause();
    for (int count = 0; count < 8; count++) {
      start("b", planRead(Mode.LONG_SNAPSHOT, X));
    }
    runForMillis(300);
    pause.cancel();
    simulation.waitForSessions();
    runForMillis(1000);

    assertThat(cluster.getReplicas())
        .allMatch(replica -> replica.findStatus().retainedSnapshots().isEmpty());
  }

  @Test
  void retainedSnapshotOfADeadRouterExpires() {
    start(
        "c",
        SessionPlan.create(
            Mode.LONG_SNAPSHOT, Statement.create(Kind.GET, X).withDelay(SECONDS.toNanos(5))));
    runForMillis(1000);
    assertThat(cluster.getReplicas())
        .anyMatch(replica -> !replica.findStatus().retainedSnapshots().isEmpty());
    getRouter("c").losePower();
    runForMillis(31_000);

    assertThat(cluster.getReplicas())
        .allMatch(replica -> replica.getEngineFiles().getOpenReaderCount() == 0);
  }

  @Test
  void replicaCatchesUpBySnapshotOnceItsDiskHasSpace() {
    HostedReplica replica = getReplica(0, 4);
    truncateLog();
    replica.getNode().wipeData();
    replica.getEngineFiles().setFull(true);
    addFault(() -> replica.getEngineFiles().setFull(false));
    replica.getNode().start();
    runForMillis(5000);

    assertThat(replica.findStatus().role()).isEqualTo(NodeStatus.Role.RECOVERING);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void noReadIsRefusedThroughASiteLoss(String lostSite) {
    List<SessionRecord> reads = new ArrayList<>();
    for (int round = 0; round < 400; round++) {
      if (round == 40) {
        cluster.getMembers(lostSite).forEach(Member::losePower);
      }
      reads.add(start("c", planRead(Mode.CUT, X, Y)));
      start("c", planWrite(new Row(0, round % 16), new Row(1, round % 16)));
      runForMillis(25);
    }
    simulation.waitForSessions();

    assertThat(reads).allMatch(SessionRecord::isSuccessful);
  }

  /** camunda/camunda#30290. */
  @Test
  void emptyDiskGivesReplicasThatMissedAWriteNoQuorum() {
    List<SimulatedNode> nodes = cluster.getNodes(0);
    addFault(cluster.isolate(nodes.subList(3, 5)));
    runForMillis(3000);
    assertThat(run("a", planWrite(X)).getError()).isNull();
    heal();
    addFault(cluster.isolate(nodes.subList(0, 2)));
    nodes.get(2).wipeData();
    nodes.get(2).start();
    runForMillis(10_000);

    assertThat(cluster.findPrimary(0)).isNull();
    heal();
    assertThat(countCommittedWrites(X)).containsExactly(1);
  }

  @Test
  void deposedPrimaryAnswersNoPrimaryRead() {
    HostedReplica oldPrimary = getReplica(0, 0);
    long snapshot = oldPrimary.findStatus().closedPosition();
    isolateFromPeers(oldPrimary);
    Cancellable pause = oldPrimary.getNode().pause();
    runUntilSuccessful("b", planWrite(X));
    // It reads the request from its socket before any timer tells it to step down.
    scheduler.schedule(MILLISECONDS.toNanos(100), pause::cancel);

    assertThat(callDirectly(oldPrimary, createPrimaryRead(snapshot)))
        .isInstanceOf(Reply.Unavailable.class);
  }

  @Test
  void primaryWithoutALeaseAnswersNoPrimaryRead() {
    HostedReplica primary = getReplica(0, 0);
    long snapshot = primary.findStatus().closedPosition();
    isolateFromPeers(primary);
    // Its lease has expired by then, but it has not stepped down.
    runForMillis(800);
    assertThat(cluster.findPrimary(0)).isEqualTo(primary);

    assertThat(callDirectly(primary, createPrimaryRead(snapshot)))
        .isInstanceOf(Reply.Unavailable.class);
  }

  private static Request createPrimaryRead(long snapshot) {
    return new PrimaryRequest.Execute(
        new TransactionId(snapshot, 1),
        true,
        null,
        0,
        Integer.MAX_VALUE,
        snapshot,
        StatementOptions.FIRST,
        SECONDS.toNanos(1),
        false,
        null,
        List.of(ListProgram.createFullScan(0, Integer.MAX_VALUE)));
  }
}
