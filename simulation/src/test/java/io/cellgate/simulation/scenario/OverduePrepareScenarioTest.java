package io.cellgate.simulation.scenario;

import static io.cellgate.core.KnownBugException.runCheck;
import static io.cellgate.core.shard.IsolationLevel.READ_COMMITTED;
import static io.cellgate.simulation.scenario.ScriptedTransaction.COMMITTED;
import static io.cellgate.simulation.workload.CounterProgram.Action.PUT_LARGE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.KnownBugException;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.node.NodeLimits;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.cluster.Member;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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
    ClusterConfig config = ClusterConfig.createDefault(4);
    return config.withLimits(config.replication(), NodeLimits.createWithHistory(4352 << 10));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void largePrepareInDoubtLeavesTheBudgetToHealthyShards(boolean movesPrimary) {
    ScriptedTransaction transaction = writeValues(0, 2);
    cluster.getNodes(2).forEach(node -> node.losePower());
    assertThat(transaction.commit()).isEqualTo("error 9004");
    if (movesPrimary) {
      getReplica(0, 0).execute(replica -> replica.transferPrimary(2));
      runForMillis(1000);
    }

    assertThat(writeValues(1, 1).commit()).isEqualTo(COMMITTED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void commitThatStartsDuringTheOutagePreparesNothing(int survivorCount) {
    ScriptedTransaction transaction = writeValues(0, 2);
    cluster.getNodes(2).stream().skip(survivorCount).forEach(node -> node.losePower());
    runForMillis(4000);

    assertThat(transaction.commit()).isEqualTo("error 1213");
    assertThat(writeValues(0, 1).commit()).isEqualTo(COMMITTED);
  }

  /** This is also the state of a router just after its own pause. */
  @Test
  void commitSucceedsWhileItsRouterHasNoRecentReport() {
    ScriptedTransaction transaction = writeValues(0, 2);
    List<Cancellable> reportPauses =
        Stream.concat(cluster.getNodes().stream(), Stream.of(getRouter("b"), getRouter("c")))
            .map(Member::pause)
            .toList();
    runForMillis(450);
    transaction.startCommit();
    runForMillis(1);
    reportPauses.forEach(Cancellable::cancel);

    assertThat(transaction.await()).isEqualTo(COMMITTED);
  }

  @Test
  void concurrentCommitsBeforeTheOutageIsDetectedLeaveTheBudgetToHealthyShards() {
    List<ScriptedTransaction> transactions = List.of(writeValues(0, 2), writeValues(1, 2));
    cluster.getNodes(2).forEach(node -> node.losePower());
    transactions.forEach(ScriptedTransaction::startCommit);
    assertThat(transactions).map(ScriptedTransaction::await).contains("error 9004");

    assertThat(writeValues(2, 1).commit()).isEqualTo(COMMITTED);
  }

  @Test
  @ExpectedToFail(
      value = "X-nodes-prepares-in-doubt: PREPAREs in doubt stay in memory, which is limited",
      withExceptions = KnownBugException.class)
  void twoLargePreparesInDoubtLeaveTheBudgetToHealthyShards() {
    for (int shard = 2; shard <= 3; shard++) {
      ScriptedTransaction transaction = writeValues(shard, shard);
      cluster.getNodes(shard).forEach(node -> node.losePower());
      transaction.commit();
    }

    runCheck("error 9002", () -> assertThat(writeValues(0, 1).commit()).isEqualTo(COMMITTED));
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
