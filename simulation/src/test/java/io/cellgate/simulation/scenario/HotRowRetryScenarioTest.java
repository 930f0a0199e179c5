package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.READ_COMMITTED;
import static io.cellgate.core.shard.IsolationLevel.REPEATABLE_READ;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.simulation.workload.CounterProgram.Action;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In each attempt of a transaction, another client updates a row between its read and update. */
final class HotRowRetryScenarioTest extends Scenario {
  private static final int MAX_ATTEMPT_COUNT = 100;

  private ScriptedTransaction transaction;
  private ScriptedTransaction writer;
  private int writeCount;

  @ParameterizedTest
  @CsvSource({"200, 3", "1000, 5", "5000, 7"})
  void retryCommitsAtRepeatableRead(long thinkMillis, int expectedAttemptCount) {
    assertThat(retryUntilCommitted(REPEATABLE_READ, thinkMillis)).isEqualTo(expectedAttemptCount);
    assertThat(beginTransaction(REPEATABLE_READ).startAutocommit(Action.SUM, 0, 0).await())
        .isEqualTo(Integer.toString(writeCount + 1));
  }

  @Test
  void firstAttemptCommitsAtReadCommitted() {
    assertThat(retryUntilCommitted(READ_COMMITTED, 1000)).isOne();
  }

  @Test
  void reservationEndsWithItsTransaction() {
    transaction = beginTransaction(REPEATABLE_READ);
    for (int attempt = 1; attempt <= 6; attempt++) {
      assertThat(runAttempt(5000)).isEqualTo("error 1213");
      transaction = transaction.beginRetry(REPEATABLE_READ);
    }
    readBesideWriter(1000);
    assertThat(writer.isFinished()).isFalse();

    transaction.close();
    scheduler.runFor(MILLISECONDS.toNanos(500));

    assertThat(writer.findResult()).containsOnlyDigits();
  }

  @Test
  void cancellationEndsTheWaitForAReservation() {
    transaction = beginTransaction(REPEATABLE_READ);
    for (int attempt = 1; attempt <= 6; attempt++) {
      assertThat(runAttempt(5000)).isEqualTo("error 1213");
      transaction = transaction.beginRetry(REPEATABLE_READ);
    }
    ScriptedTransaction holder = beginTransaction(READ_COMMITTED);
    holder.run(Action.INCREMENT, 0, 0);
    transaction.start(Action.SUM, 0, 0);
    runForMillis(500);
    assertThat(transaction.isFinished()).isFalse();

    transaction.cancelStatement();
    runForMillis(100);

    assertThat(transaction.findResult()).isEqualTo("error 1317");
    assertThat(holder.commit()).isEqualTo(ScriptedTransaction.COMMITTED);
    assertThat(transaction.run(Action.INCREMENT, 0, 0)).containsOnlyDigits();
    assertThat(transaction.commit()).isEqualTo(ScriptedTransaction.COMMITTED);
  }

  /** Returns the number of attempts. */
  private int retryUntilCommitted(IsolationLevel level, long thinkMillis) {
    transaction = beginTransaction(level);
    for (int attempt = 1; attempt <= MAX_ATTEMPT_COUNT; attempt++) {
      String result = runAttempt(thinkMillis);
      if (result.equals(ScriptedTransaction.COMMITTED)) {
        return attempt;
      }
      assertThat(result).isEqualTo("error 1213");
      transaction = transaction.beginRetry(level);
    }
    throw new AssertionError("all " + MAX_ATTEMPT_COUNT + " attempts got error 1213");
  }

  private String runAttempt(long thinkMillis) {
    readBesideWriter(thinkMillis);
    String result = transaction.run(Action.INCREMENT, 0, 0);
    if (!result.startsWith("error")) {
      result = transaction.commit();
    }
    assertThat(writer.await()).containsOnlyDigits();
    return result;
  }

  private void readBesideWriter(long thinkMillis) {
    assertThat(transaction.run(Action.SUM, 0, 0)).containsOnlyDigits();
    writer = beginTransaction(READ_COMMITTED).startAutocommit(Action.INCREMENT, 0, 0);
    writeCount++;
    scheduler.runFor(MILLISECONDS.toNanos(thinkMillis));
  }

  private ScriptedTransaction beginTransaction(IsolationLevel level) {
    return new ScriptedTransaction(
        simulation, getRouter("a").findGateway(), level, SECONDS.toNanos(50));
  }
}
