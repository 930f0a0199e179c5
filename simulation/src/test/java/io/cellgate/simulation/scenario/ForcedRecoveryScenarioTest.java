package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.Cluster;
import io.cellgate.node.Replica;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.cluster.DataDirectory;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.cluster.SimulatedCluster;
import io.cellgate.simulation.cluster.SimulatedNode;
import io.cellgate.simulation.fault.CommitStep;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.runtime.SimulatedProcess;
import io.cellgate.simulation.workload.ListProgram;
import io.cellgate.simulation.workload.Row;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.RetentionOptions;
import io.cellgate.transport.protocol.TransactionId;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Shard 1 loses its PREPARE in a forced recovery. Shards 0 and 2 must still agree. */
@OneReplicaPerNode
final class ForcedRecoveryScenarioTest extends Scenario {
  private static final Row Z = new Row(2, 0);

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
    long position = run("a", planWrite(Y)).getPosition();
    Request scan = new Request.ScanSnapshot(1, true, ListProgram.createFullScan(1, 100));
    callDirectly(
        holder,
        new Request.RetainSnapshot(
            new Request.ReadOptions(position, Cluster.MAX_STALENESS_NANOS, SECONDS.toNanos(1)),
            RetentionOptions.createForExport(1, "test", SECONDS.toNanos(600), 1),
            true));
    assertThat(callDirectly(holder, scan)).isInstanceOf(Reply.Rows.class);

    recoverFromBackups();
    holder.getNode().start();
    runForMillis(10_000);

    assertThat(callDirectly(holder, scan))
        .isInstanceOfSatisfying(
            Reply.Failed.class,
            failed ->
                assertThat(failed.error().hasCode(ClusterError.SNAPSHOT_UNAVAILABLE)).isTrue());
  }

  private void recoverFromBackups() {
    cluster.getNodes(1).forEach(Member::losePower);
    for (int index = 0; index < 3; index++) {
      SimulatedNode node = getNode(1, index);
      node.replaceData(backups.get(index));
      node.start();
    }
    runForMillis(1000);
    long position = cluster.findPrimary(0).findStatus().closedPosition();
    cluster
        .getReplicas(1)
        .forEach(hosted -> hosted.execute(replica -> replica.raiseClock(position)));
    cluster.getReplicas(1).forEach(replica -> replica.execute(Replica::acceptDataLoss));
    runForMillis(5000);
    assertThat(cluster.findPrimary(1)).isNotNull();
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
    injectFaultAt(
        CommitStep.RESOLVE,
        1,
        router -> {
          cluster.getNodes(1).forEach(Member::losePower);
          router.kill();
        });
    start("a", planWrite(X, Y, Z));
    runForMillis(2000);
    recoverFromBackups();
    assertThat(cluster.findPrimary(2).findStatus().inDoubt()).hasSize(1);
    partition.cancel();
    runForMillis(5000);

    assertThat(countCommittedWrites(X, Y, Z)).containsExactly(1, 0, 1);
  }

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

  /**
   * Prepares on all shards and discards the PREPARE of shard 1. Shard 2 learns that and aborts,
   * while shard 0 stays in doubt until {@link #heal}.
   */
  private void abortOnlyOnShardTwo(Runnable beforeAbort) {
    addFault(separateShards(0, 1));
    Cancellable partition = separateShards(1, 2);
    cluster
        .getNetwork()
        .addSendListener((_, _, message) -> {
          if (message instanceof NodeLink.Frame frame
              && frame.body() instanceof Request.GetTransactionStatus request) {
            commitId = request.commitId();
          }
        });
    injectFaultAt(CommitStep.PREPARE, 3, SimulatedProcess::kill);
    start("a", planWrite(X, Y, Z));
    runForMillis(3000);
    commitPosition = cluster.findPrimary(0).findStatus().closedPosition();
    recoverFromBackups();
    beforeAbort.run();
    partition.cancel();
    for (int millis = 0; !cluster.findPrimary(2).findStatus().inDoubt().isEmpty(); millis++) {
      assertThat(millis).as("the time until shard 2 aborts").isLessThan(5000);
      runForMillis(1);
    }
    addFault(separateShards(0, 2));
    runForMillis(500);
    assertThat(cluster.findPrimary(0).findStatus().inDoubt()).hasSize(1);
  }

  private void sendCommitDecision(Request decision, HostedReplica replica) {
    getRouter("b").call(replica, List.of(decision), _ -> {});
    runForMillis(500);
  }

  @Test
  void delayedCommitOfARouterIsIgnoredAfterAnotherShardAborted() {
    abortOnlyOnShardTwo(() -> {});
    sendCommitDecision(new Request.Resolve(commitId, commitPosition), cluster.findPrimary(0));
    heal();
    runForMillis(5000);

    assertThat(countCommittedWrites(X, Y, Z)).containsExactly(0, 0, 0);
  }

  @Test
  void withdrawnVoteOutlastsAFailover() {
    abortOnlyOnShardTwo(() -> {});
    getNode(0, 0).losePower();
    simulation.waitUntilSolved(() -> cluster.findPrimary(0) == null ? "no primary" : null);
    sendCommitDecision(new Request.Resolve(commitId, commitPosition), cluster.findPrimary(0));
    heal();
    runForMillis(5000);

    assertThat(countCommittedWrites(X, Y, Z)).containsExactly(0, 0, 0);
  }

  @Test
  void followerForgetsACommitThatARouterLookedUp() {
    HostedReplica follower = getReplica(0, 4);
    Runnable sendLookupResult =
        () -> sendCommitDecision(new Request.Committed(commitId, commitPosition), follower);
    abortOnlyOnShardTwo(() -> {
      sendLookupResult.run();
      assertThat(readAtClosedPosition(follower)).isInstanceOf(Reply.Rows.class);
    });
    assertThat(readAtClosedPosition(follower)).isNotInstanceOf(Reply.Rows.class);
    sendLookupResult.run();
    assertThat(readAtClosedPosition(follower)).isNotInstanceOf(Reply.Rows.class);

    long cachedPosition = follower.findStatus().closedPosition();
    heal();
    runForMillis(3000);
    assertThat(follower.findStatus().inDoubt()).isEmpty();
    assertThat(
            callDirectly(
                follower,
                new Request.GetChanges(
                    cachedPosition,
                    Cluster.MAX_STALENESS_NANOS,
                    List.of(new Request.GetChanges.Cursor(0, cachedPosition)))))
        .isInstanceOfSatisfying(
            Reply.ChangeBatch.class,
            batch -> assertThat(batch.shards().getFirst().start()).isGreaterThan(cachedPosition));
  }

  private Reply readAtClosedPosition(HostedReplica replica) {
    return readDirectly(
        replica, replica.findStatus().closedPosition(), Request.ReadOptions.UNCHECKED);
  }

  @Test
  void shardThatRecoversInIsolationDoesNotFenceACommittedTransaction() {
    runForMillis(15_000);
    Cancellable partition = separateShards(0, 2);
    Set<Machine> recovering = SimulatedCluster.getMachines(cluster.getNodes(1));
    injectFaultAt(
        CommitStep.RESOLVE,
        1,
        router -> {
          cluster.getNodes(1).forEach(Member::losePower);
          router.kill();
        });
    start("a", planWrite(X, Y, Z));
    runForMillis(2000);
    Cancellable isolation =
        cluster
            .getNetwork()
            .partition(
                (sender, receiver) -> recovering.contains(sender) != recovering.contains(receiver));
    recoverFromBackups();
    isolation.cancel();
    runForMillis(5000);
    partition.cancel();
    runForMillis(5000);

    assertThat(countCommittedWrites(X, Y, Z)).containsExactly(1, 0, 1);
  }
}
