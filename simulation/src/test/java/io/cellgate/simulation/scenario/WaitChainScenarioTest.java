package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.REPEATABLE_READ;
import static io.cellgate.simulation.workload.CounterProgram.Action.INCREMENT;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each transaction waits for the one before it. */
final class WaitChainScenarioTest extends Scenario {
  private static final int CHAIN_LENGTH = 300;
  private static final int MAX_PROBE_DELAY_MILLIS = 800;

  private final List<ScriptedTransaction> transactions = new ArrayList<>();

  @AfterEach
  void closeTransactions() {
    transactions.forEach(ScriptedTransaction::close);
  }

  /** Probes that each reach the chain's end take {@code CHAIN_LENGTH / 2} steps on average. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void probesOfAnAcyclicChainTakeFewStepsPerWaiter(int shardCount) {
    createChain(shardCount);
    runForMillis(2 * MAX_PROBE_DELAY_MILLIS);
    long startEventCount = scheduler.getEventCount();
    runForMillis(MAX_PROBE_DELAY_MILLIS);

    assertThat((scheduler.getEventCount() - startEventCount) / CHAIN_LENGTH).isLessThan(50);
    transactions.getFirst().close();
    assertThat(transactions.get(1).await()).isEqualTo("0");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void chainThatBecomesACycleRollsBackOnlyItsYoungestMember(int shardCount) {
    createChain(shardCount);
    runForMillis(2 * MAX_PROBE_DELAY_MILLIS);
    transactions.getFirst().start(INCREMENT, CHAIN_LENGTH - 1, (CHAIN_LENGTH - 1) % shardCount);

    assertThat(transactions.getLast().await()).isEqualTo("error 1213");
    for (ScriptedTransaction survivor : transactions.subList(0, CHAIN_LENGTH - 1)) {
      assertThat(survivor.await()).isEqualTo("0");
      survivor.close();
    }
  }

  private void createChain(int shardCount) {
    for (int index = 0; index < CHAIN_LENGTH; index++) {
      transactions.add(
          new ScriptedTransaction(
              simulation, getRouter("a").findGateway(), REPEATABLE_READ, SECONDS.toNanos(50)));
      assertThat(transactions.getLast().run(INCREMENT, index, index % shardCount)).isEqualTo("0");
      runForMillis(1);
    }
    for (int index = 1; index < CHAIN_LENGTH; index++) {
      transactions.get(index).start(INCREMENT, index - 1, (index - 1) % shardCount);
    }
  }
}
