package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.READ_COMMITTED;
import static io.cellgate.simulation.workload.CounterProgram.Action.INCREMENT;
import static io.cellgate.simulation.workload.CounterProgram.Action.PUT_LARGE;
import static io.cellgate.simulation.workload.CounterProgram.Action.PUT_MEDIUM;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.node.NodeLimits;
import io.cellgate.simulation.cluster.ClusterConfig;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A transaction may have 8 MiB on each primary, and 16 MiB on all those of one node. */
@SharedNodes
final class OversizedTransactionScenarioTest extends Scenario {
  private static final int SHARD_COUNT = 18;

  OversizedTransactionScenarioTest() {
    super(createConfig());
  }

  private static ClusterConfig createConfig() {
    ClusterConfig config = ClusterConfig.createDefault(SHARD_COUNT);
    return config.withLimits(config.replication(), NodeLimits.createWithHistory(8 << 20));
  }

  @Test
  void oversizedTransactionIsRolledBackInsteadOfAWaitingBulkTransaction() {
    int[] shards =
        IntStream.range(0, SHARD_COUNT)
            .filter(shard ->
                cluster.findPrimary(shard).getNode().equals(cluster.findPrimary(0).getNode()))
            .limit(3)
            .toArray();
    assertThat(shards).hasSize(3);
    ScriptedTransaction oversized = beginTransaction();
    for (int key = 0; key < 5; key++) {
      assertThat(oversized.run(PUT_LARGE, key, shards)).isEqualTo("0");
    }
    ScriptedTransaction waiting = beginTransaction();
    assertThat(waiting.run(PUT_MEDIUM, 100, 0)).isEqualTo("0");
    waiting.start(INCREMENT, 0, 0);
    runForMillis(100);
    assertThat(waiting.isFinished()).isFalse();

    assertThat(oversized.run(PUT_LARGE, 5, 0)).isEqualTo("0");
    // A node measures its transactions at least every 150 ms.
    runForMillis(150);
    assertThat(oversized.run(INCREMENT, 1, 0)).isEqualTo("error 1197");
    oversized.close();

    assertThat(waiting.await()).isEqualTo("0");
    assertThat(waiting.commit()).isEqualTo(ScriptedTransaction.COMMITTED);
  }

  private ScriptedTransaction beginTransaction() {
    return new ScriptedTransaction(simulation, getRouter("a").findGateway(), READ_COMMITTED);
  }
}
