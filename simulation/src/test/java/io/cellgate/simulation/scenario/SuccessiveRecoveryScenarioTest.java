package io.cellgate.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.node.Replica;
import io.cellgate.replication.EntryId;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.cluster.DataDirectory;
import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.fault.CommitStep;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.runtime.SimulatedProcess;
import io.cellgate.simulation.workload.Row;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.PrimaryRequest;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.TransactionId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Shard 1 loses its PREPARE, and later shard 3 its commit. Shards 0 and 2 must still agree. */
@OneReplicaPerNode
final class SuccessiveRecoveryScenarioTest extends Scenario {
  private static final Row[] ROWS = {X, Y, new Row(2, 0), new Row(3, 0)};

  private final Set<Set<Integer>> connectedShards = new HashSet<>();
  private TransactionId commitId;

  SuccessiveRecoveryScenarioTest() {
    super(ClusterConfig.createDefault(ROWS.length));
  }

  /** The history has a partial transaction by design, so only what is in doubt is checked. */
  @AfterEach
  @Override
  void checkInvariants() {
    assertThat(ROWS).noneMatch(row -> isInDoubt(row.shard()));
  }

  @Test
  void answerFromBeforeTheSecondRecoveryAbortsNothing() {
    List<DataDirectory> firstBackups = createBackups(1);
    List<DataDirectory> secondBackups = createBackups(3);
    prepareOnSeparatedShards();
    Request resolve =
        new PrimaryRequest.Resolve(commitId, cluster.findPrimary(0).findStatus().closedPosition());
    getRouter("b").call(cluster.findPrimary(3), List.of(resolve), _ -> {});
    forceRecovery(1, firstBackups);
    connectShards(0, 1);
    connectShards(0, 2);
    connectShards(2, 3);
    assertThat(isInDoubt(2)).as("shard 2 is in doubt").isFalse();
    assertThat(isInDoubt(0)).as("shard 0 is in doubt").isTrue();

    forceRecovery(3, secondBackups);
    heal();
    runForMillis(5000);

    assertThat(countCommittedWrites(ROWS)).containsExactly(1, 0, 1, 0);
  }

  private void prepareOnSeparatedShards() {
    Map<Machine, Integer> shardsByMachine = new HashMap<>();
    for (Row row : ROWS) {
      cluster
          .getNodes(row.shard())
          .forEach(node -> shardsByMachine.put(node.getMachine(), row.shard()));
    }
    addFault(
        cluster
            .getNetwork()
            .partition((sender, receiver) -> {
              Integer first = shardsByMachine.get(sender);
              Integer second = shardsByMachine.get(receiver);
              return first != null
                  && second != null
                  && !first.equals(second)
                  && !connectedShards.contains(Set.of(first, second));
            }));
    cluster
        .getNetwork()
        .addSendListener((_, _, message) -> {
          if (message instanceof NodeLink.Frame frame
              && frame.body() instanceof PrimaryRequest.GetTransactionStatus request) {
            commitId = request.commitId();
          }
        });
    injectFaultAt(CommitStep.PREPARE, ROWS.length, SimulatedProcess::kill);
    start("a", planWrite(ROWS));
    runForMillis(3000);
  }

  private void connectShards(int first, int second) {
    connectedShards.add(Set.of(first, second));
    runForMillis(5000);
  }

  private boolean isInDoubt(int shard) {
    return !cluster.findPrimary(shard).findStatus().inDoubt().isEmpty();
  }

  private List<DataDirectory> createBackups(int shard) {
    return cluster.getNodes(shard).stream().map(node -> node.getData().createBackup()).toList();
  }

  /** Restores three replicas, and sends the requests of {@code cluster force-recovery}. */
  private void forceRecovery(int shard, List<DataDirectory> backups) {
    cluster.getNodes(shard).forEach(Member::losePower);
    for (int index = 0; index < 3; index++) {
      getNode(shard, index).replaceData(backups.get(index));
      getNode(shard, index).start();
    }
    runForMillis(1000);
    for (Row row : ROWS) {
      cluster
          .getReplicas(row.shard())
          .forEach(hosted -> hosted.execute(Replica::discardCommitVotes));
    }
    cluster
        .getReplicas(shard)
        .forEach(hosted -> hosted.execute(replica -> replica.acceptDataLoss(EntryId.NONE, 1)));
    runForMillis(5000);
  }
}
