package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.REPEATABLE_READ;
import static io.cellgate.simulation.workload.CounterProgram.Action.GET_FOR_SHARE;
import static io.cellgate.simulation.workload.CounterProgram.Action.INCREMENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.simulation.cluster.ClusterConfig;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One router gets a burst of statements that each lock rows on all shards. */
@SharedNodes
final class WideBurstScenarioTest extends Scenario {
  private static final int SHARD_COUNT = 64;

  WideBurstScenarioTest() {
    super(ClusterConfig.createDefault(SHARD_COUNT));
  }

  @Test
  void burstIsPacedAndItsExcessIsRefused() {
    int[] shards = IntStream.range(0, SHARD_COUNT).toArray();
    List<ScriptedTransaction> burst =
        IntStream.range(0, 200)
            .mapToObj(_ -> beginTransaction().start(GET_FOR_SHARE, 0, shards))
            .toList();
    ScriptedTransaction narrow = beginTransaction().startAutocommit(INCREMENT, 1, 0);
    runForMillis(500);

    assertThat(narrow.findResult()).isEqualTo("0");
    assertThat(burst)
        .filteredOn(statement -> "0".equals(statement.findResult()))
        .hasSizeBetween(8, 40);
    assertThat(burst).map(ScriptedTransaction::await).containsOnly("0", "error 9002");
    burst.forEach(ScriptedTransaction::close);
  }

  @Test
  void burstIsPacedIfItsFirstBatchesAreNarrow() {
    int[] shards = IntStream.range(0, SHARD_COUNT).toArray();
    List<ScriptedTransaction> burst =
        IntStream.range(0, 200)
            .mapToObj(_ -> beginTransaction().start(GET_FOR_SHARE, 0, 0))
            .toList();
    assertThat(burst).map(ScriptedTransaction::await).containsOnly("0");

    burst.forEach(statement -> statement.startNextBatch(GET_FOR_SHARE, 0, shards));
    runForMillis(500);
    long earlyCount =
        burst.stream().filter(statement -> "0".equals(statement.findResult())).count();
    List<String> results = burst.stream().map(ScriptedTransaction::await).toList();
    burst.forEach(ScriptedTransaction::close);

    assertThat(earlyCount).isBetween(8L, 40L);
    assertThat(results).containsOnly("0", "error 9002");
  }

  @Test
  void cancelledStatementFailsBeforeItsTurnAndKeepsItsTransaction() {
    int[] shards = IntStream.range(0, SHARD_COUNT).toArray();
    List<ScriptedTransaction> burst =
        IntStream.range(0, 60)
            .mapToObj(_ -> beginTransaction().start(GET_FOR_SHARE, 0, shards))
            .toList();
    ScriptedTransaction cancelled = beginTransaction().start(GET_FOR_SHARE, 0, shards);
    runForMillis(50);
    cancelled.cancelStatement();
    runForMillis(50);

    assertThat(cancelled.findResult()).isEqualTo("error 1317");
    assertThat(cancelled.run(INCREMENT, 2, 0)).isEqualTo("0");
    assertThat(burst).map(ScriptedTransaction::await).containsOnly("0");
    assertThat(cancelled.commit()).isEqualTo(ScriptedTransaction.COMMITTED);
    burst.forEach(ScriptedTransaction::close);
  }

  private ScriptedTransaction beginTransaction() {
    return new ScriptedTransaction(simulation, getRouter("a").findGateway(), REPEATABLE_READ);
  }
}
