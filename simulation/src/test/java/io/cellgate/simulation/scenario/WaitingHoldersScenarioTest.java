package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.REPEATABLE_READ;
import static io.cellgate.simulation.workload.CounterProgram.Action.GET_FOR_SHARE;
import static io.cellgate.simulation.workload.CounterProgram.Action.INCREMENT;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Each member of a long cycle waits for a row whose other shared holders wait outside the cycle.
 */
final class WaitingHoldersScenarioTest extends Scenario {
  private static final int CYCLE_LENGTH = 30;

  @ParameterizedTest
  @CsvSource({"40, 1", "100, 1", "100, 2"})
  void cycleRollsBackOneMemberAndNoHolder(int holderCount, int shardCount) {
    ScriptedTransaction creator = beginTransaction();
    for (int row = 0; row < CYCLE_LENGTH; row++) {
      assertThat(creator.run(INCREMENT, row, row % shardCount)).isEqualTo("0");
    }
    assertThat(creator.commit()).isEqualTo(ScriptedTransaction.COMMITTED);
    List<ScriptedTransaction> holders =
        Stream.generate(this::beginTransaction).limit(holderCount).toList();
    List<ScriptedTransaction> members =
        Stream.generate(this::beginTransaction).limit(CYCLE_LENGTH).toList();
    for (int row = 0; row < CYCLE_LENGTH; row++) {
      for (ScriptedTransaction holder : holders) {
        holder.start(GET_FOR_SHARE, row, row % shardCount);
      }
      assertThat(holders).allMatch(holder -> holder.await().equals("1"));
      assertThat(members.get(row).run(GET_FOR_SHARE, row, row % shardCount)).isEqualTo("1");
    }
    ScriptedTransaction idleWriter = beginTransaction();
    assertThat(idleWriter.run(INCREMENT, CYCLE_LENGTH, 0)).isEqualTo("0");
    holders.forEach(holder -> holder.start(INCREMENT, CYCLE_LENGTH, 0));
    for (int index = 0; index < CYCLE_LENGTH; index++) {
      int row = (index + 1) % CYCLE_LENGTH;
      members.get(index).start(INCREMENT, row, row % shardCount);
    }
    runForMillis(5000);

    assertThat(members)
        .filteredOn(ScriptedTransaction::isFinished)
        .map(ScriptedTransaction::await)
        .containsExactly("error 1213");
    assertThat(holders).noneMatch(ScriptedTransaction::isFinished);
    members.forEach(ScriptedTransaction::close);
    holders.forEach(ScriptedTransaction::close);
    idleWriter.close();
  }

  private ScriptedTransaction beginTransaction() {
    return new ScriptedTransaction(
        simulation, getRouter("a").findGateway(), REPEATABLE_READ, SECONDS.toNanos(50));
  }
}
