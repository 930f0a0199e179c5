package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.REPEATABLE_READ;
import static io.cellgate.simulation.workload.CounterProgram.Action.INCREMENT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.node.NodeStatus;
import io.cellgate.simulation.cluster.DataDirectory;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.cluster.SimulatedNode;
import io.cellgate.simulation.workload.Row;
import io.cellgate.simulation.workload.SessionPlan.Mode;
import io.cellgate.simulation.workload.SessionRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Twelve shards on six nodes. Shards 0 and 3 share all five nodes, and their primary's too. */
@SharedNodes
final class SharedNodeScenarioTest extends Scenario {
  private static final int SHARD_COUNT = 12;
  private static final int NEIGHBOR_SHARD = 3;
  private static final Row NEIGHBOR_ROW = new Row(NEIGHBOR_SHARD, 0);
  private static final int ROUND_MILLIS = 25;

  private enum DiskLoss {
    OLD,
    EMPTY
  }

  SharedNodeScenarioTest() {
    super(createConfig(SHARD_COUNT, 256 << 10, 1 << 20));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failoverOfOneShardEndsNoTransactionOfAnotherOnTheSameConnection(boolean isCausedByLag) {
    HostedReplica oldPrimary = getReplica(0, 0);
    assertThat(cluster.findPrimary(NEIGHBOR_SHARD).getNode()).isSameAs(oldPrimary.getNode());
    ScriptedTransaction affected = beginIncrement(0);
    ScriptedTransaction neighbor = beginIncrement(NEIGHBOR_SHARD);

    if (isCausedByLag) {
      delayApply(oldPrimary, 20);
    } else {
      oldPrimary.execute(replica -> replica.transferPrimary(1));
    }
    runForMillis(4000);
    assertThat(cluster.findPrimary(0)).isNotNull().isNotSameAs(oldPrimary);
    assertThat(run("c", planWrite(X)).getError()).isNull();

    assertThat(affected.commit()).isEqualTo("error 1213");
    assertThat(neighbor.run(INCREMENT, 0, NEIGHBOR_SHARD)).isEqualTo("1");
    assertThat(neighbor.commit()).isEqualTo(ScriptedTransaction.COMMITTED);
  }

  @Test
  void rebuildOfOneReplicaEndsNoTransactionOfAnother() {
    HostedReplica corrupted = getReplica(0, 0);
    ScriptedTransaction neighbor = beginIncrement(NEIGHBOR_SHARD);
    corrupted.corruptEngine(0);
    runUntilSuccessful("c", planWrite(new Row(0, 1)));
    simulation.waitUntilSolved(() -> corrupted.isMissingData() ? "it is not rebuilt" : null);

    assertThat(cluster.getCounters().getValues().get("simulation_replica_rebuilds_total")).isOne();
    assertThat(neighbor.commit()).isEqualTo(ScriptedTransaction.COMMITTED);
  }

  @ParameterizedTest
  @EnumSource
  void nodeRebuildsAllItsReplicasUnderLoad(DiskLoss loss) {
    SimulatedNode node = getNode(0, 0);
    assertThat(node.getReplicas()).hasSize(10);
    DataDirectory backup = node.getData().createBackup();
    List<SessionRecord> reads = new ArrayList<>();
    List<SessionRecord> writes = new ArrayList<>();
    runRounds(
        600,
        round -> {
          if (round == 400) {
            restartAfterLoss(loss, node, backup);
          }
          Row row = new Row(round % SHARD_COUNT, round / SHARD_COUNT % 16);
          writes.add(start("c", planWrite(row)));
          reads.add(start("a", planRead(Mode.CUT, row)));
        });

    assertThat(reads).allMatch(SessionRecord::isSuccessful);
    assertThat(writes).allMatch(write -> write.isSuccessful() && getDurationMillis(write) < 3000);
    assertThat(node.getReplicas()).noneMatch(HostedReplica::isMissingData);
  }

  @ParameterizedTest
  @EnumSource
  void nodeThatLostItsDiskGivesNoneOfItsShardsAQuorum(DiskLoss loss) {
    List<SimulatedNode> nodes = cluster.getNodes(0);
    DataDirectory backup = nodes.get(2).getData().createBackup();
    addFault(cluster.isolate(nodes.subList(3, 5)));
    runForMillis(3000);
    assertThat(run("a", planWrite(X, NEIGHBOR_ROW)).getError()).isNull();
    heal();
    addFault(cluster.isolate(nodes.subList(0, 2)));
    restartAfterLoss(loss, nodes.get(2), backup);
    runForMillis(10_000);

    for (int shard : List.of(0, NEIGHBOR_SHARD)) {
      assertThat(cluster.findPrimary(shard)).isNull();
      assertThat(getReplica(shard, 2).findStatus().role()).isEqualTo(NodeStatus.Role.RECOVERING);
    }
    heal();
    assertThat(countCommittedWrites(X, NEIGHBOR_ROW)).containsExactly(1, 1);
  }

  @Test
  void laggingReplicaDelaysNoOtherReplicaOfItsNode() {
    HostedReplica lagging = getReplica(0, 4);
    delayApply(lagging, 20);
    runForMillis(3000);
    List<SessionRecord> reads = new ArrayList<>();
    runRounds(
        400,
        round -> {
          start("a", planWrite(new Row(round % SHARD_COUNT, 1 + round % 16)));
          reads.add(start("c", planRead(Mode.CUT, NEIGHBOR_ROW)));
          assertThat(lagging.getNode().getReplicas())
              .filteredOn(replica -> !replica.equals(lagging))
              .allMatch(replica -> replica.findStatus().lagNanos() < MILLISECONDS.toNanos(200));
        });

    assertThat(lagging.findStatus().lagNanos()).isGreaterThan(MILLISECONDS.toNanos(10_000));
    assertThat(reads).allMatch(read -> read.isSuccessful() && getDurationMillis(read) <= 2);
  }

  @Test
  void laggingReplicaDoesNotPinTheSharedLog() {
    HostedReplica lagging = getReplica(0, 4);
    delayApply(lagging, 1000);
    run("a", planWrite(X));
    runRounds(2400, round -> start("a", planWrite(new Row(1 + round % 11, round % 16))));

    assertThat(lagging.getNode().getData().log().getSizeBytes())
        .isLessThan(2 * getNode(0, 0).getData().log().getSizeBytes());
    // The checks after the test need the entries that were copied forward.
    lagging.getNode().losePower();
  }

  private ScriptedTransaction beginIncrement(int shard) {
    ScriptedTransaction transaction =
        new ScriptedTransaction(simulation, getRouter("c").findGateway(), REPEATABLE_READ);
    assertThat(transaction.run(INCREMENT, 0, shard)).isEqualTo("0");
    return transaction;
  }

  private static void restartAfterLoss(DiskLoss loss, SimulatedNode node, DataDirectory backup) {
    if (loss == DiskLoss.OLD) {
      node.replaceData(backup);
    } else {
      node.wipeData();
    }
    node.start();
  }

  private void runRounds(int roundCount, IntConsumer startRound) {
    for (int round = 0; round < roundCount; round++) {
      startRound.accept(round);
      runForMillis(ROUND_MILLIS);
    }
    simulation.waitForSessions();
  }
}
