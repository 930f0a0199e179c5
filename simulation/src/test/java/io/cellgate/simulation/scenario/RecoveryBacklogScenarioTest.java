package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.READ_COMMITTED;
import static io.cellgate.simulation.workload.CounterProgram.Action.INCREMENT;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.simulation.cluster.ClusterConfig;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Wide transactions that cannot be decided, because one of their shards has no quorum. */
@OneReplicaPerNode
final class RecoveryBacklogScenarioTest extends Scenario {
  private static final int SHARD_COUNT = 4;
  private static final int BACKLOG_COUNT = 1500;

  RecoveryBacklogScenarioTest() {
    super(ClusterConfig.createDefault(SHARD_COUNT));
  }

  @Test
  void backlogDoesNotDelayTheRecoveryOfATransactionOnHealthyShards() {
    getRouter("a").setResolveDelay(SECONDS.toNanos(600));
    addFault(() -> getRouter("a").setResolveDelay(0));
    ScriptedTransaction[] backlog =
        IntStream.range(0, BACKLOG_COUNT)
            .mapToObj(counter -> startIncrement(counter, 0, 1, 2, 3))
            .toArray(ScriptedTransaction[]::new);
    Arrays.stream(backlog).forEach(ScriptedTransaction::await);
    addFault(cluster.isolate(cluster.getNodes(3).subList(1, 5)));
    Arrays.stream(backlog).forEach(ScriptedTransaction::startCommit);
    runForMillis(3000);
    assertThat(countInDoubt()).isEqualTo(BACKLOG_COUNT);

    ScriptedTransaction healthy = startIncrement(BACKLOG_COUNT, 0, 1, 2);
    assertThat(healthy.await()).isEqualTo("0");
    assertThat(healthy.commit()).isEqualTo(ScriptedTransaction.COMMITTED);
    assertThat(countInDoubt()).isEqualTo(BACKLOG_COUNT + 1);
    runForMillis(3000);

    assertThat(countInDoubt()).isEqualTo(BACKLOG_COUNT);
  }

  private int countInDoubt() {
    return getReplica(0, 0).findStatus().inDoubt().size();
  }

  private ScriptedTransaction startIncrement(int counter, int... shards) {
    return new ScriptedTransaction(simulation, getRouter("a").findGateway(), READ_COMMITTED)
        .start(INCREMENT, counter, shards);
  }
}
