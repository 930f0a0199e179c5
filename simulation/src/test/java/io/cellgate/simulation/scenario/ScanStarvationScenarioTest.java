package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.READ_COMMITTED;
import static io.cellgate.simulation.scenario.ScriptedTransaction.COMMITTED;
import static io.cellgate.simulation.workload.CounterProgram.Action.INCREMENT;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.simulation.workload.CounterProgram.Action;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A locking read at READ COMMITTED runs beside updates of rows that it does not match. */
final class ScanStarvationScenarioTest extends Scenario {
  private static final int ROW_COUNT = 100;

  private final List<ScriptedTransaction> transactions = new ArrayList<>();

  @AfterEach
  void closeTransactions() {
    transactions.forEach(ScriptedTransaction::close);
  }

  /** Each update is of the row before the last one's, which the reader has passed. */
  @ParameterizedTest
  @EnumSource(names = {"SCAN_WITHOUT_MATCH", "GET_WITHOUT_MATCH"})
  void readFinishesBesideOpenUpdatesAndKeepsNoLock(Action action) {
    ScriptedTransaction loader = beginTransaction(50);
    for (int row = 0; row < ROW_COUNT; row++) {
      assertThat(loader.run(INCREMENT, row, 0)).isEqualTo("0");
    }
    assertThat(loader.commit()).isEqualTo(COMMITTED);
    ScriptedTransaction reader = beginTransaction(5);
    Deque<ScriptedTransaction> updaters = new ArrayDeque<>();
    for (int row = ROW_COUNT - 1; row >= 0; row--) {
      updaters.add(beginTransaction(50).start(INCREMENT, row, 0));
      runForMillis(100);
      if (row == ROW_COUNT - 1) {
        reader.start(action, ROW_COUNT, 0);
      } else {
        ScriptedTransaction updater = updaters.remove();
        assertThat(updater.await()).isEqualTo("1");
        updater.startCommit();
      }
      runForMillis(100);
    }
    updaters.remove().close();

    assertThat(reader.await()).isEqualTo(String.valueOf(ROW_COUNT));
    ScriptedTransaction writer = beginTransaction(1);
    for (int row = 1; row < ROW_COUNT; row++) {
      assertThat(writer.run(INCREMENT, row, 0)).isEqualTo("2");
    }
  }

  private ScriptedTransaction beginTransaction(long timeoutSeconds) {
    transactions.add(
        new ScriptedTransaction(
            simulation,
            getRouter("a").findGateway(),
            READ_COMMITTED,
            SECONDS.toNanos(timeoutSeconds)));
    return transactions.getLast();
  }
}
