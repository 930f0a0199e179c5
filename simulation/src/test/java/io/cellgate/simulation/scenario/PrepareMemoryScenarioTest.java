package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.READ_COMMITTED;
import static io.cellgate.simulation.workload.CounterProgram.Action.INCREMENT;
import static io.cellgate.simulation.workload.CounterProgram.Action.SUM;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.node.NodeLimits;
import io.cellgate.simulation.cluster.ClusterConfig;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Eighteen shards on nodes that can hold 60 KiB of PREPAREs. One counter takes about 170 bytes.
 * With 15 replicas, a node's primaries may prepare 12 KiB, and have 96 KiB of open transactions.
 */
final class PrepareMemoryScenarioTest extends Scenario {
  private static final int SHARD_COUNT = 18;
  private static final int[] ALL_SHARDS = IntStream.range(0, SHARD_COUNT).toArray();

  PrepareMemoryScenarioTest() {
    super(createConfig());
  }

  private static ClusterConfig createConfig() {
    ClusterConfig config = ClusterConfig.createDefault(SHARD_COUNT);
    return config.withLimits(config.replication(), NodeLimits.createWithHistory(48 << 10));
  }

  @Test
  @SharedNodes
  void transactionThatNoFollowerCouldHoldIsRefusedAsTooLarge() {
    assertThat(incrementCounters(0, 30).commit()).isEqualTo("error 1197");

    assertThat(incrementCounters(0, 14).commit()).isEqualTo(ScriptedTransaction.COMMITTED);
    assertThat(sumCounters(ALL_SHARDS)).isEqualTo(String.valueOf(14 * SHARD_COUNT));
  }

  @Test
  @SharedNodes
  void transactionThatFitsAloneIsRefusedAsOverloadUntilTheOtherIsResolved() {
    ScriptedTransaction first = incrementCounters(0, 14);
    ScriptedTransaction second = incrementCounters(14, 28);
    first.startCommit();
    assertThat(second.commit()).isEqualTo("error 9002");
    assertThat(first.await()).isEqualTo(ScriptedTransaction.COMMITTED);

    runForMillis(1000);
    assertThat(incrementCounters(14, 28).commit()).isEqualTo(ScriptedTransaction.COMMITTED);
  }

  @Test
  @SharedNodes
  void openTransactionAboveTheLimitOfANodeIsRefusedAsTooLarge() {
    ScriptedTransaction transaction = begin();
    String result = "0";
    for (int counter = 0; counter < 300 && result.equals("0"); counter++) {
      result = transaction.run(INCREMENT, counter, ALL_SHARDS);
      runForMillis(200);
    }
    transaction.close();

    assertThat(result).isEqualTo("error 1197");
  }

  @Test
  @OneReplicaPerNode
  void newPrimaryResolvesPreparesWhoseValuesAreNotInMemory() {
    getRouter("c").setResolveDelay(SECONDS.toNanos(600));
    List<ScriptedTransaction> writers =
        IntStream.range(0, 400).mapToObj(key -> begin().start(INCREMENT, key, 0, 1)).toList();
    assertThat(writers).allMatch(writer -> writer.await().equals("0"));
    writers.forEach(ScriptedTransaction::startCommit);
    assertThat(writers).allMatch(writer -> writer.await().equals(ScriptedTransaction.COMMITTED));
    getRouter("c").setResolveDelay(0);
    assertThat(getReplica(0, 1).findStatus().inDoubt()).hasSize(400);

    getNode(0, 0).losePower();
    ScriptedTransaction next = begin();
    assertThat(next.run(INCREMENT, 399, 0)).isEqualTo("1");
    assertThat(next.commit()).isEqualTo(ScriptedTransaction.COMMITTED);
    assertThat(sumCounters(0)).isEqualTo("401");
  }

  private ScriptedTransaction incrementCounters(int firstCounter, int endCounter) {
    ScriptedTransaction transaction = begin();
    for (int counter = firstCounter; counter < endCounter; counter++) {
      assertThat(transaction.run(INCREMENT, counter, ALL_SHARDS)).isEqualTo("0");
    }
    return transaction;
  }

  private String sumCounters(int... shards) {
    ScriptedTransaction transaction = begin();
    String sum = transaction.run(SUM, 0, shards);
    transaction.close();
    return sum;
  }

  private ScriptedTransaction begin() {
    return new ScriptedTransaction(simulation, getRouter("c").findGateway(), READ_COMMITTED);
  }
}
