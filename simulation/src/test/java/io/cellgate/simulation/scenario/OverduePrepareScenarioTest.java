package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.READ_COMMITTED;
import static io.cellgate.simulation.scenario.ScriptedTransaction.COMMITTED;
import static io.cellgate.simulation.workload.CounterProgram.Action.PUT_LARGE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.node.NodeLimits;
import io.cellgate.simulation.cluster.ClusterConfig;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Shard 2 loses its quorum under open transactions, whose PREPAREs on shard 0 then stay in doubt. A
 * node may prepare 5 MiB, and each transaction writes 4 MiB on shard 0.
 */
@OneReplicaPerNode
final class OverduePrepareScenarioTest extends Scenario {
  private static final int VALUE_COUNT = 4;

  OverduePrepareScenarioTest() {
    super(createConfig());
  }

  private static ClusterConfig createConfig() {
    ClusterConfig config = ClusterConfig.createDefault(3);
    return config.withLimits(config.replication(), NodeLimits.createDefault(34 << 20));
  }

  @Test
  void oneLargePrepareInDoubtLeavesTheBudgetToHealthyShards() {
    assertThat(commitBesidePreparesInDoubt(1)).isEqualTo(COMMITTED);
  }

  @Test
  @ExpectedToFail(
      value = "X-nodes-prepares-in-doubt: PREPAREs in doubt stay in memory, which is limited",
      withExceptions = AssertionError.class)
  void twoLargePreparesInDoubtLeaveTheBudgetToHealthyShards() {
    assertThat(commitBesidePreparesInDoubt(2)).isEqualTo(COMMITTED);
  }

  private String commitBesidePreparesInDoubt(int count) {
    List<ScriptedTransaction> transactions =
        IntStream.range(0, count).mapToObj(index -> writeValues(index, 2)).toList();
    cluster.getNodes(2).forEach(node -> node.losePower());
    for (ScriptedTransaction transaction : transactions) {
      assertThat(transaction.commit()).isEqualTo("error 9004");
    }
    runForMillis(10_000);
    return writeValues(count, 1).commit();
  }

  private ScriptedTransaction writeValues(int index, int otherShard) {
    ScriptedTransaction transaction =
        new ScriptedTransaction(simulation, getRouter("a").findGateway(), READ_COMMITTED);
    assertThat(transaction.run(PUT_LARGE, index, otherShard)).isEqualTo("0");
    for (int key = 0; key < VALUE_COUNT; key++) {
      assertThat(transaction.run(PUT_LARGE, index * VALUE_COUNT + key, 0)).isEqualTo("0");
    }
    return transaction;
  }
}
