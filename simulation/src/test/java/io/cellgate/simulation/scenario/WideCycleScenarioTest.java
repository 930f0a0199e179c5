package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.REPEATABLE_READ;
import static io.cellgate.simulation.workload.CounterProgram.Action.GET_FOR_SHARE;
import static io.cellgate.simulation.workload.CounterProgram.Action.INCREMENT;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each member of a long cycle waits for a row that has 20 more shared holders. */
final class WideCycleScenarioTest extends Scenario {
  private static final int CYCLE_LENGTH = 30;

  @Test
  void cycleIsFoundWithoutQueueingForEachStep() {
    ScriptedTransaction creator = beginTransaction();
    for (int row = 0; row < CYCLE_LENGTH; row++) {
      assertThat(creator.run(INCREMENT, row, row % 2)).isEqualTo("0");
    }
    assertThat(creator.commit()).isEqualTo(ScriptedTransaction.COMMITTED);
    List<ScriptedTransaction> holders = Stream.generate(this::beginTransaction).limit(20).toList();
    List<ScriptedTransaction> members =
        Stream.generate(this::beginTransaction).limit(CYCLE_LENGTH).toList();
    for (int row = 0; row < CYCLE_LENGTH; row++) {
      for (ScriptedTransaction holder : holders) {
        holder.start(GET_FOR_SHARE, row, row % 2);
      }
      assertThat(holders).allMatch(holder -> holder.await().equals("1"));
      assertThat(members.get(row).run(GET_FOR_SHARE, row, row % 2)).isEqualTo("1");
    }
    for (int index = 0; index < CYCLE_LENGTH; index++) {
      int row = (index + 1) % CYCLE_LENGTH;
      members.get(index).start(INCREMENT, row, row % 2);
    }
    runForMillis(3000);

    assertThat(members)
        .filteredOn(ScriptedTransaction::isFinished)
        .map(ScriptedTransaction::await)
        .containsExactly("error 1213");
    members.forEach(ScriptedTransaction::close);
    holders.forEach(ScriptedTransaction::close);
  }

  private ScriptedTransaction beginTransaction() {
    return new ScriptedTransaction(
        simulation, getRouter("a").findGateway(), REPEATABLE_READ, SECONDS.toNanos(50));
  }
}
