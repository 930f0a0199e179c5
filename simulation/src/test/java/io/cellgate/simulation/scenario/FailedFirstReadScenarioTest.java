package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.REPEATABLE_READ;
import static io.cellgate.simulation.workload.CounterProgram.Action.INCREMENT;
import static io.cellgate.simulation.workload.CounterProgram.Action.SUM;
import static io.cellgate.simulation.workload.CounterProgram.Action.SUM_AND_FAIL;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The first read of a transaction fails on a near shard, before a distant one has answered. */
final class FailedFirstReadScenarioTest extends Scenario {
  @Test
  void failedReadTakesSnapshotOfAllShards() {
    ScriptedTransaction reader = beginTransaction();
    assertThat(reader.run(SUM_AND_FAIL, 0, 0)).isEqualTo("error 1690");
    assertThat(reader.run(SUM, 0, 0)).isEqualTo("0");
    ScriptedTransaction writer = beginTransaction();
    assertThat(writer.run(INCREMENT, 0, 0, 1)).isEqualTo("0");
    assertThat(writer.commit()).isEqualTo(ScriptedTransaction.COMMITTED);

    assertThat(reader.run(SUM, 0, 0, 1)).isEqualTo("0");
    assertThat(reader.commit()).isEqualTo(ScriptedTransaction.COMMITTED);
  }

  /** The clock of shard 1 raises the strong cut above a write that follows the first attempt. */
  @Test
  void failedReadHoldsAtStrongCut() {
    ScriptedTransaction reader = beginTransaction().start(SUM_AND_FAIL, 0, 0);
    getNode(1, 0).advanceClock(MILLISECONDS.toNanos(500));
    new ScriptedTransaction(simulation, getRouter("b").findGateway(), REPEATABLE_READ)
        .startAutocommit(INCREMENT, 0, 1);
    runForMillis(1);
    assertThat(beginTransaction().startAutocommit(INCREMENT, 0, 0).await()).isEqualTo("0");

    assertThat(reader.await()).isEqualTo("error 1690");
    assertThat(reader.run(SUM, 0, 0)).isEqualTo("1");
    assertThat(reader.commit()).isEqualTo(ScriptedTransaction.COMMITTED);
  }

  private ScriptedTransaction beginTransaction() {
    return new ScriptedTransaction(simulation, getRouter("a").findGateway(), REPEATABLE_READ);
  }
}
