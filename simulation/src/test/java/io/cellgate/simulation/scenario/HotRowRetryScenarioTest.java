package io.cellgate.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.simulation.workload.CounterProgram.Action;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** In each attempt of a transaction, another client updates a row between its read and update. */
final class HotRowRetryScenarioTest extends Scenario {
  private static final int MAX_ATTEMPT_COUNT = 100;

  private static final class RetriesExhaustedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    RetriesExhaustedException() {
      super("all " + MAX_ATTEMPT_COUNT + " attempts got error 1213");
    }
  }

  @Test
  @ExpectedToFail(
      value = "F146: a retry has no priority over the writers of the row that it has read",
      withExceptions = RetriesExhaustedException.class)
  void retryCommitsAtRepeatableRead() {
    retryUntilCommitted(IsolationLevel.REPEATABLE_READ);
  }

  @Test
  void firstAttemptCommitsAtReadCommitted() {
    assertThat(retryUntilCommitted(IsolationLevel.READ_COMMITTED)).isOne();
  }

  /** Returns the number of attempts. */
  private int retryUntilCommitted(IsolationLevel level) {
    for (int attempt = 1; attempt <= MAX_ATTEMPT_COUNT; attempt++) {
      ScriptedTransaction transaction = beginTransaction(level);
      assertThat(transaction.run(Action.SUM, 0, 0)).containsOnlyDigits();
      ScriptedTransaction writer = beginTransaction(level);
      assertThat(writer.startAutocommit(Action.INCREMENT, 0, 0).await()).containsOnlyDigits();
      String result = transaction.run(Action.INCREMENT, 0, 0);
      if (!result.startsWith("error")) {
        result = transaction.commit();
      }
      writer.close();
      transaction.close();
      if (result.equals(ScriptedTransaction.COMMITTED)) {
        return attempt;
      }
      assertThat(result).isEqualTo("error 1213");
    }
    throw new RetriesExhaustedException();
  }

  private ScriptedTransaction beginTransaction(IsolationLevel level) {
    return new ScriptedTransaction(simulation, getRouter("a").findGateway(), level);
  }
}
