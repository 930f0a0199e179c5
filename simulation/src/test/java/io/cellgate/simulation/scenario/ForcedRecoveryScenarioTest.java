package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.core.shard.PageMeter;
import io.cellgate.node.Replica;
import io.cellgate.replication.EntryId;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.cluster.DataDirectory;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.cluster.SimulatedCluster;
import io.cellgate.simulation.cluster.SimulatedNode;
import io.cellgate.simulation.fault.CommitStep;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.runtime.SimulatedProcess;
import io.cellgate.simulation.workload.CounterProgram.Action;
import io.cellgate.simulation.workload.Gateway;
import io.cellgate.simulation.workload.ListProgram;
import io.cellgate.simulation.workload.Operation;
import io.cellgate.simulation.workload.Row;
import io.cellgate.simulation.workload.SessionPlan;
import io.cellgate.simulation.workload.SessionRecord;
import io.cellgate.simulation.workload.Statement;
import io.cellgate.transport.protocol.CutDirectory;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.PrimaryRequest;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.ReplicaRequest;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.RetentionOptions;
import io.cellgate.transport.protocol.SnapshotKind;
import io.cellgate.transport.protocol.SnapshotRequest;
import io.cellgate.transport.protocol.TransactionId;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Shard 1 loses its PREPARE in a forced recovery. Shards 0 and 2 must still agree. */
@OneReplicaPerNode
final class ForcedRecoveryScenarioTest extends Scenario {
  private static final Row Z = new Row(2, 0);
  private static final Request SCAN_CUT =
      new SnapshotRequest.ScanSnapshot(1, true, ListProgram.createFullScan(1, 100));

  private List<DataDirectory> backups;
  private TransactionId commitId;
  private long commitPosition;

  ForcedRecoveryScenarioTest() {
    super(ClusterConfig.createDefault(3));
  }

  @BeforeEach
  void backUpShard() {
    backups = cluster.getNodes(1).stream().map(node -> node.getData().createBackup()).toList();
  }

  /** The history lacks an acknowledged write by design, so only what is in doubt is checked. */
  @AfterEach
  @Override
  void checkInvariants() {
    for (int shard = 0; shard < 3; shard++) {
      assertThat(cluster.findPrimary(shard).findStatus().inDoubt()).isEmpty();
    }
  }

  @Test
  void recoveryReleasesRetainedSnapshots() {
    HostedReplica holder = getReplica(1, 4);
    retainExportCut(holder);

    recoverFromBackups();
    holder.getNode().start();
    runForMillis(10_000);

    assertThat(callDirectly(holder, SCAN_CUT))
        .isInstanceOfSatisfying(
            Reply.Failed.class,
            failed ->
                assertThat(failed.error().hasCode(ClusterError.SNAPSHOT_UNAVAILABLE)).isTrue());
  }

  /** A holder asks no peer about this cut, so only its own applied epoch can release it. */
  @Test
  void recoveryReleasesCutThatIsOfferedToNoPeer() {
    HostedReplica holder = getReplica(1, 4);
    retainCut(holder, SnapshotKind.TRANSACTION);

    recoverFromBackups();
    holder.getNode().start();
    runForMillis(10_000);

    assertThat(holder.findStatus().retainedSnapshots()).isEmpty();
    assertThat(callDirectly(holder, SCAN_CUT))
        .isInstanceOfSatisfying(
            Reply.Failed.class,
            failed -> assertThat(failed.error()).hasMessageContaining("forced recovery"));
  }

  @Test
  void restartKeepsCutRetainedAfterRecovery() {
    forceRecoveryFromBackups();
    runForMillis(2000);
    HostedReplica holder =
        cluster.getReplicas(1).stream()
            .filter(replica -> !replica.equals(cluster.findPrimary(1)))
            .findFirst()
            .orElseThrow();
    retainExportCut(holder);

    holder.getNode().crash();
    holder.getNode().start();
    runForMillis(10_000);

    assertThat(callDirectly(holder, SCAN_CUT)).isInstanceOf(Reply.Rows.class);
  }

  @Test
  void holderThatMissedRecoveryLeavesNoCopyOfItsCut() {
    HostedReplica holder = getReplica(1, 4);
    retainExportCut(holder);
    recoverFromBackups();

    // The holder can offer its cut, but applies no log entry of the new epoch.
    holder.getNode().start();
    while (holder.findStatus() == null) {
      runForMillis(1);
    }
    delayApply(holder, 60);
    callDirectly(holder, new SnapshotRequest.RenewSnapshot(1, SECONDS.toNanos(600), true));
    runForMillis(10_000);

    heal();
    runForMillis(10_000);

    for (int index : List.of(0, 1, 2, 4)) {
      assertThat(getReplica(1, index).findStatus().retainedSnapshots()).isEmpty();
    }
  }

  @Test
  void returningHolderRefusesToScanCutOfDiscardedHistory() {
    HostedReplica holder = getReplica(1, 4);
    retainExportCut(holder);
    assertThat(countCommittedWrites(Y)).containsExactly(1);
    recoverFromBackups();
    assertThat(countCommittedWrites(Y)).containsExactly(0);

    // All peers are reachable. The delay keeps the holder's applied epoch at its old value.
    holder.getNode().start();
    while (holder.findStatus() == null) {
      runForMillis(1);
    }
    delayApply(holder, 60);
    Reply reply = callDirectly(holder, SCAN_CUT);
    // The router dials a node again only 20 ms after its last refused connection.
    for (int millis = 0; millis <= 20 && reply instanceof Reply.Unavailable; millis++) {
      runForMillis(1);
      reply = callDirectly(holder, SCAN_CUT);
    }
    heal();

    assertThat(reply).isInstanceOf(Reply.Failed.class);
  }

  @Test
  void longSnapshotFailsOnAHolderThatRestartsInItsRoutersIsolatedSite() {
    runUntilSuccessful("a", planWrite(Y));
    HostedReplica holder = getReplica(1, 4);
    String site = holder.getMachine().getSite();
    Statement lateRead = Statement.create(Operation.Kind.GET, Y).withDelay(SECONDS.toNanos(20));
    SessionRecord snapshot =
        start(site, SessionPlan.create(SessionPlan.Mode.LONG_SNAPSHOT, lateRead));
    runForMillis(9000);
    addFault(
        cluster
            .getNetwork()
            .partition((sender, receiver) ->
                sender.getSite().equals(site) != receiver.getSite().equals(site)));
    recoverFromBackups();

    holder.getNode().start();
    simulation.waitForSessions();
    heal();
    runForMillis(5000);

    assertFailedWith(snapshot, ClusterError.SNAPSHOT_UNAVAILABLE);
  }

  @Test
  @ExpectedToFail(
      value = "F84: a router and a holder that are cut off together cannot learn of a recovery",
      withExceptions = DiscardedHistoryException.class)
  void longSnapshotFailsOnAHolderThatKeepsRunningInItsRoutersIsolatedSite() {
    runUntilSuccessful("a", planWrite(Y));
    String site = getReplica(1, 4).getMachine().getSite();
    Statement lateRead = Statement.create(Operation.Kind.GET, Y).withDelay(SECONDS.toNanos(20));
    SessionRecord snapshot =
        start(site, SessionPlan.create(SessionPlan.Mode.LONG_SNAPSHOT, lateRead));
    runForMillis(9000);
    addFault(
        cluster
            .getNetwork()
            .partition((sender, receiver) ->
                sender.getSite().equals(site) != receiver.getSite().equals(site)));
    for (int index = 0; index < 4; index++) {
      getNode(1, index).losePower();
    }
    startFromBackups();
    simulation.waitForSessions();
    getNode(1, 4).losePower();
    heal();
    runForMillis(5000);

    if (snapshot.isSuccessful()) {
      throw new DiscardedHistoryException();
    }
  }

  private static final class DiscardedHistoryException extends RuntimeException {}

  @Test
  void longSnapshotFailsIfItsRouterLearnsOfTheRecoveryDuringARead() {
    runUntilSuccessful("a", planWrite(Y));
    HostedReplica holder = getReplica(1, 4);
    Machine machine = holder.getMachine();
    Statement lateRead = Statement.create(Operation.Kind.GET, Y).withDelay(SECONDS.toNanos(10));
    SessionRecord snapshot =
        start(machine.getSite(), SessionPlan.create(SessionPlan.Mode.LONG_SNAPSHOT, lateRead));
    runForMillis(9000);
    isolateFromPeers(holder);
    for (int index = 0; index < 4; index++) {
      getNode(1, index).losePower();
    }
    // The read starts as the replicas accept the loss, and its reply follows their election.
    startFromBackups();
    addFault(
        cluster
            .getNetwork()
            .addLatency((sender, _) -> sender.equals(machine), () -> MILLISECONDS.toNanos(1500)));
    simulation.waitForSessions();
    heal();
    runForMillis(5000);

    assertFailedWith(snapshot, ClusterError.SNAPSHOT_UNAVAILABLE);
  }

  @Test
  void routerReadsNoNamedCutFromAHolderThatMissedTheRecovery() {
    ScriptedNamedCut cut =
        new ScriptedNamedCut(this, runUntilSuccessful("a", planWrite(Y)).getPosition());
    HostedReplica holder = getReplica(1, 4);
    assertThat(cut.scanShard(1, PageMeter.NONE)).isCompleted();
    isolateFromPeers(holder);
    for (int index = 0; index < 4; index++) {
      getNode(1, index).losePower();
    }
    startFromBackups();
    runForMillis(5000);

    assertThat(cut.scanShard(1, PageMeter.NONE).exceptionNow())
        .hasMessageContaining("forced recovery");
    Reply.SnapshotList list = listSnapshots(holder);
    Reply.SnapshotList recoveredList = listSnapshots(cluster.findPrimary(1));
    assertThat(CutDirectory.createForShard(List.of(list), 0).getLiveCuts()).hasSize(1);
    assertThat(CutDirectory.createForShard(List.of(list, recoveredList), 0).getLiveCuts())
        .isEmpty();
  }

  private Reply.SnapshotList listSnapshots(HostedReplica replica) {
    return (Reply.SnapshotList) callAfterReboot(replica, new SnapshotRequest.ListSnapshots());
  }

  /** Repeats {@code request} if it met the router's idle connection to the previous process. */
  private Reply callAfterReboot(HostedReplica replica, Request request) {
    Reply reply = callDirectly(replica, request);
    return reply instanceof Reply.Unavailable ? callDirectly(replica, request) : reply;
  }

  /** The survivor never restarts, so only the recovery epoch shows that the history has changed. */
  @Test
  void readerOfADiscardedWriteDoesNotContinueOnTheRecoveredPrimary() {
    Gateway gateway = getRouter("a").findGateway();
    HostedReplica survivor = getReplica(1, 3);
    isolateFromPeers(survivor);
    new ScriptedTransaction(simulation, gateway, IsolationLevel.REPEATABLE_READ)
        .startAutocommit(Action.INCREMENT, 0, 1)
        .await();
    ScriptedTransaction reader =
        new ScriptedTransaction(simulation, gateway, IsolationLevel.REPEATABLE_READ);
    assertThat(reader.run(Action.SUM, 0, 1)).isEqualTo("1");
    runForMillis(2500);
    List.of(0, 1, 2, 4).forEach(index -> getNode(1, index).losePower());
    cancelFaults();
    startFromBackups();
    runForMillis(5000);
    cluster.findPrimary(1).execute(replica -> replica.transferPrimary(3));
    runForMillis(1000);

    assertThat(cluster.findPrimary(1)).isEqualTo(survivor);
    assertThat(reader.run(Action.SUM, 0, 1)).isEqualTo("error 1213");
  }

  private void retainExportCut(HostedReplica holder) {
    retainCut(holder, SnapshotKind.EXPORT);
  }

  private void retainCut(HostedReplica holder, SnapshotKind kind) {
    long position = runUntilSuccessful("a", planWrite(Y)).getPosition();
    callAfterReboot(
        holder,
        new CutRequest.RetainSnapshot(
            new ReadOptions(position, Cluster.MAX_STALENESS_NANOS, SECONDS.toNanos(1)),
            new RetentionOptions(1, kind, "", "test", SECONDS.toNanos(600), 1 << 30),
            true));
    assertThat(callDirectly(holder, SCAN_CUT)).isInstanceOf(Reply.Rows.class);
  }

  private void recoverFromBackups() {
    forceRecoveryFromBackups();
    runForMillis(5000);
    assertThat(cluster.findPrimary(1)).isNotNull();
  }

  private void forceRecoveryFromBackups() {
    cluster.getNodes(1).forEach(Member::losePower);
    startFromBackups();
  }

  /** Restores the first three replicas, and makes all running ones accept the loss. */
  private void startFromBackups() {
    for (int index = 0; index < 3; index++) {
      SimulatedNode node = getNode(1, index);
      node.replaceData(backups.get(index));
      node.start();
    }
    runForMillis(1000);
    cluster
        .getReplicas(1)
        .forEach(replica -> replica.execute(node -> node.acceptDataLoss(EntryId.NONE, 1)));
  }

  /** Blocks all traffic between the replicas of two shards. */
  private Cancellable separateShards(int first, int second) {
    Set<Machine> left = SimulatedCluster.getMachines(cluster.getNodes(first));
    Set<Machine> right = SimulatedCluster.getMachines(cluster.getNodes(second));
    return cluster
        .getNetwork()
        .partition((sender, receiver) ->
            (left.contains(sender) && right.contains(receiver))
                || (right.contains(sender) && left.contains(receiver)));
  }

  @Test
  void participantInDoubtCommitsWhatAnotherHasCommitted() {
    Cancellable partition = separateShards(0, 2);
    resolveOnlyOnShardZero();
    recoverFromBackups();
    assertThat(cluster.findPrimary(2).findStatus().inDoubt()).hasSize(1);
    partition.cancel();
    runForMillis(5000);

    assertThat(countCommittedWrites(X, Y, Z)).containsExactly(1, 0, 1);
  }

  @Test
  @ExpectedToFail(
      value = "N7: a forced recovery discards one shard's part of a committed transaction",
      withExceptions = PartialTransactionException.class)
  void recoveryKeepsAllOrNoneOfATransaction() {
    runUntilSuccessful("a", planWrite(X, Y, Z));
    recoverFromBackups();

    if (Set.copyOf(countCommittedWrites(X, Y, Z)).size() > 1) {
      throw new PartialTransactionException();
    }
  }

  private static final class PartialTransactionException extends RuntimeException {}

  @Test
  void voteFromBeforeTheRecoveryDecidesNothing() {
    Cancellable partition = separateShards(0, 2);
    separateShards(1, 2);
    injectFaultAt(CommitStep.PREPARE, 3, SimulatedProcess::kill);
    start("a", planWrite(X, Y, Z));
    runForMillis(3000);
    assertThat(cluster.findPrimary(1).findStatus().inDoubt()).hasSize(1);
    recoverFromBackups();
    partition.cancel();
    runForMillis(10_000);

    assertThat(countCommittedWrites(X, Y, Z)).containsExactly(0, 0, 0);
  }

  /** Leaves a write in doubt on all shards. The caller has separated some of them. */
  private void prepareOnAllShards(Consumer<SimulatedProcess> routerFault) {
    cluster
        .getNetwork()
        .addSendListener((_, _, message) -> {
          if (message instanceof NodeLink.Frame frame
              && frame.body() instanceof PrimaryRequest.GetTransactionStatus request) {
            commitId = request.commitId();
          }
        });
    injectFaultAt(CommitStep.PREPARE, 3, routerFault);
    start("a", planWrite(X, Y, Z));
    runForMillis(3000);
    commitPosition = cluster.findPrimary(0).findStatus().closedPosition();
    assertThat(countInDoubt(0)).isOne();
  }

  private int countInDoubt(int shard) {
    return cluster.findPrimary(shard).findStatus().inDoubt().size();
  }

  private void sendFromRouter(Request decision, HostedReplica replica) {
    getRouter("b").call(replica, List.of(decision), _ -> {});
    runForMillis(500);
  }

  private void sendResolve(int shard) {
    sendFromRouter(
        new PrimaryRequest.Resolve(commitId, commitPosition), cluster.findPrimary(shard));
  }

  private void isolateShardOne() {
    addFault(separateShards(0, 1));
    addFault(separateShards(1, 2));
  }

  private void assertCommittedWritesAfterHealing(Integer... counts) {
    heal();
    runForMillis(5000);
    assertThat(countCommittedWrites(X, Y, Z)).containsExactly(counts);
  }

  @Test
  void oldVoteDoesNotAbortWhatARouterHasCommittedElsewhere() {
    isolateShardOne();
    prepareOnAllShards(SimulatedProcess::kill);
    sendResolve(2);
    recoverFromBackups();

    assertCommittedWritesAfterHealing(1, 0, 1);
  }

  @Test
  void oldVoteDoesNotAbortWhatAnotherShardHasCommittedOnVotes() {
    addFault(separateShards(0, 1));
    Cancellable partition = separateShards(1, 2);
    Set<Machine> shardOne = SimulatedCluster.getMachines(cluster.getNodes(1));
    Machine router = getRouter("a").getMachine();
    prepareOnAllShards(_ ->
        addFault(
            cluster
                .getNetwork()
                .partition(
                    (sender, receiver) -> shardOne.contains(sender) && receiver.equals(router))));
    partition.cancel();
    simulation.waitUntilSolved(() -> countInDoubt(2) > 0 ? "shard 2 is in doubt" : null);
    recoverFromBackups();

    assertCommittedWritesAfterHealing(1, 0, 1);
  }

  @Test
  void oldVoteOfAnUnreachableShardCommitsNothing() {
    Cancellable partition = separateShards(0, 2);
    addFault(separateShards(1, 2));
    prepareOnAllShards(SimulatedProcess::kill);
    addFault(separateShards(0, 1));
    recoverFromBackups();
    partition.cancel();
    runForMillis(3000);

    assertCommittedWritesAfterHealing(0, 0, 0);
  }

  @Test
  void deciderLearnsACommitFromTheOtherWhileAShardIsUnreachable() {
    addFault(separateShards(0, 2));
    addFault(separateShards(1, 2));
    prepareOnAllShards(SimulatedProcess::kill);
    sendResolve(1);
    runForMillis(2000);

    assertThat(countInDoubt(0)).isZero();
    assertCommittedWritesAfterHealing(1, 1, 1);
  }

  /** Shard 2 learns of the recovery and aborts. Shard 0 stays in doubt until {@link #heal}. */
  private void abortOnlyOnShardTwo(Runnable beforeAbort) {
    addFault(separateShards(0, 1));
    Cancellable partition = separateShards(1, 2);
    prepareOnAllShards(SimulatedProcess::kill);
    recoverFromBackups();
    beforeAbort.run();
    partition.cancel();
    simulation.waitUntilSolved(() -> countInDoubt(2) > 0 ? "shard 2 is in doubt" : null);
    addFault(separateShards(0, 2));
    runForMillis(500);
    assertThat(countInDoubt(0)).isOne();
  }

  @Test
  void delayedResolveIsIgnoredAfterAnotherShardAborted() {
    abortOnlyOnShardTwo(() -> {});
    sendResolve(0);

    assertCommittedWritesAfterHealing(0, 0, 0);
  }

  @Test
  void sealOutlastsOutcomeCollectionAndAFailover() {
    abortOnlyOnShardTwo(() -> {});
    runForMillis(40_000);
    getNode(0, 0).losePower();
    simulation.waitUntilSolved(() -> cluster.findPrimary(0) == null ? "no primary" : null);
    sendResolve(0);

    assertThat(
            callDirectly(
                cluster.findPrimary(0), new PrimaryRequest.GetTransactionStatus(commitId, true)))
        .isInstanceOfSatisfying(
            Reply.Outcome.class,
            outcome -> assertThat(outcome.state()).isEqualTo(Reply.Outcome.State.EXPIRED));
    assertCommittedWritesAfterHealing(0, 0, 0);
  }

  @Test
  void followerForgetsACommitThatARouterLookedUp() {
    HostedReplica follower = getReplica(0, 4);
    Runnable sendLookupResult =
        () -> sendFromRouter(new ReplicaRequest.Committed(commitId, commitPosition), follower);
    long[] cachedPosition = new long[1];
    abortOnlyOnShardTwo(() -> {
      sendLookupResult.run();
      cachedPosition[0] = follower.findStatus().closedPosition();
      assertThat(readAtClosedPosition(follower)).isInstanceOf(Reply.Rows.class);
    });
    assertThat(fetchChanges(follower, cachedPosition[0], cachedPosition[0]).isComplete()).isFalse();
    assertThat(readAtClosedPosition(follower)).isNotInstanceOf(Reply.Rows.class);
    sendLookupResult.run();
    assertThat(readAtClosedPosition(follower)).isNotInstanceOf(Reply.Rows.class);

    assertCommittedWritesAfterHealing(0, 0, 0);
  }

  @Test
  void followerThatMissesTheSealShowsNoCommitThatARouterLookedUpBeforeTheRecovery() {
    HostedReplica follower = getReplica(0, 4);
    addFault(separateShards(0, 1));
    Cancellable partition = separateShards(1, 2);
    prepareOnAllShards(SimulatedProcess::kill);
    sendFromRouter(new ReplicaRequest.Committed(commitId, commitPosition), follower);
    assertThat(readAtClosedPosition(follower)).isInstanceOf(Reply.Rows.class);
    cluster.getNodes(1).forEach(Member::losePower);
    // The request of force-recovery that precedes the acceptance of data loss.
    Stream.of(0, 2)
        .flatMap(shard -> cluster.getReplicas(shard).stream())
        .forEach(hosted -> hosted.execute(Replica::discardCommitVotes));
    recoverFromBackups();

    isolateFromPeers(follower);
    partition.cancel();
    simulation.waitUntilSolved(() -> countInDoubt(2) > 0 ? "shard 2 is in doubt" : null);

    assertThat(
            readDirectly(
                follower, follower.findStatus().closedPosition(), Cluster.MAX_STALENESS_NANOS))
        .isNotInstanceOf(Reply.Rows.class);
    assertCommittedWritesAfterHealing(0, 0, 0);
  }

  private Reply readAtClosedPosition(HostedReplica replica) {
    return readDirectly(replica, replica.findStatus().closedPosition(), ReadOptions.UNCHECKED);
  }

  @Test
  void shardThatRecoversInIsolationDoesNotFenceACommittedTransaction() {
    runForMillis(15_000);
    addFault(separateShards(0, 2));
    Set<Machine> recovering = SimulatedCluster.getMachines(cluster.getNodes(1));
    resolveOnlyOnShardZero();
    Cancellable isolation =
        cluster
            .getNetwork()
            .partition(
                (sender, receiver) -> recovering.contains(sender) != recovering.contains(receiver));
    recoverFromBackups();
    isolation.cancel();
    runForMillis(5000);

    assertCommittedWritesAfterHealing(1, 0, 1);
  }

  /** Shard 1 loses power as the router sends its only RESOLVE. */
  private void resolveOnlyOnShardZero() {
    injectFaultAt(
        CommitStep.RESOLVE,
        1,
        router -> {
          cluster.getNodes(1).forEach(Member::losePower);
          router.kill();
        });
    start("a", planWrite(X, Y, Z));
    runForMillis(2000);
  }
}
