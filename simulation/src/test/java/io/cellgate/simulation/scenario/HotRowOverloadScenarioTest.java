package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.REPEATABLE_READ;
import static io.cellgate.simulation.workload.CounterProgram.Action.INCREMENT;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.simulation.workload.CounterProgram.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** Transactions lock one row for 100 ms each, so the row serves at most ten a second. */
@SharedNodes
final class HotRowOverloadScenarioTest extends Scenario {
  private static final int STEP_MILLIS = 50;
  private static final String REFUSED = "error 9002";

  private final List<ScriptedTransaction> waiting = new ArrayList<>();
  private final List<ScriptedTransaction> holding = new ArrayList<>();
  private int committedCount;
  private int refusedCount;

  @Test
  void excessIsRefusedAndTheQueueEndsWithTheOverload() {
    runSteps(400, _ -> 1);

    assertThat(refusedCount).isGreaterThan(100);
    assertThat(committedCount).isGreaterThan(100);
    assertThat(waiting).hasSizeLessThan(100);

    runSteps(300, step -> step % 5 == 0 ? 1 : 0);
    refusedCount = 0;
    runSteps(100, step -> step % 5 == 0 ? 1 : 0);

    assertThat(refusedCount).isZero();
    assertThat(waiting).hasSizeLessThan(3);
    finishTransactions();
  }

  @Test
  void fixedNumberOfClientsWaits() {
    runSteps(400, _ -> 100 - waiting.size());
    finishTransactions();

    assertThat(refusedCount).isZero();
  }

  @Test
  void smallPoolThatStartsSlowlyWaits() {
    runSteps(400, step -> Math.min(30, step) - waiting.size());
    finishTransactions();
    assertThat(refusedCount).isZero();
  }

  @Test
  void refusalsOfALargePoolEndOnceItHasStarted() {
    runSteps(300, step -> Math.min(100, step) - waiting.size());
    assertThat(refusedCount).isPositive();

    refusedCount = 0;
    runSteps(200, _ -> 100 - waiting.size());
    finishTransactions();
    assertThat(refusedCount).isZero();
  }

  @Test
  void waitersBehindALongHolderWait() {
    ScriptedTransaction holder = beginTransaction();
    holder.run(INCREMENT, 0, 0);
    runSteps(100, _ -> 1);
    assertThat(holder.commit()).isEqualTo(ScriptedTransaction.COMMITTED);
    committedCount++;
    finishTransactions();

    assertThat(refusedCount).isZero();
  }

  @Test
  void waiterThatWouldTimeOutIsRefusedAtOnceAndKeepsItsTransaction() {
    runSteps(100, _ -> 50 - waiting.size());
    ScriptedTransaction refused =
        new ScriptedTransaction(
            simulation, getRouter("a").findGateway(), REPEATABLE_READ, SECONDS.toNanos(2));

    refused.start(INCREMENT, 0, 0);
    runSteps(1, _ -> 0);

    assertThat(refused.findResult()).isEqualTo("error 1205");
    assertThat(refused.start(INCREMENT, 0, 1).await()).doesNotStartWith("error");
    assertThat(refused.commit()).isEqualTo(ScriptedTransaction.COMMITTED);
    finishTransactions();
  }

  /** {@code countArrivals} returns the number of transactions that start in a step. */
  private void runSteps(int stepCount, IntUnaryOperator countArrivals) {
    for (int step = 0; step < stepCount; step++) {
      holding.forEach(ScriptedTransaction::startCommit);
      committedCount += holding.size();
      holding.clear();
      for (ScriptedTransaction transaction : List.copyOf(waiting)) {
        if (REFUSED.equals(transaction.findResult())) {
          refusedCount++;
          transaction.close();
        } else if (transaction.isFinished()) {
          holding.add(transaction);
        }
      }
      waiting.removeIf(ScriptedTransaction::isFinished);
      for (int count = countArrivals.applyAsInt(step); count > 0; count--) {
        waiting.add(beginTransaction().start(INCREMENT, 0, 0));
      }
      runForMillis(STEP_MILLIS);
    }
  }

  private void finishTransactions() {
    runSteps(400, _ -> 0);
    assertThat(waiting).isEmpty();
    ScriptedTransaction reader = beginTransaction();
    assertThat(reader.run(Action.SUM, 0, 0)).isEqualTo(String.valueOf(committedCount));
    reader.close();
  }

  private ScriptedTransaction beginTransaction() {
    return new ScriptedTransaction(
        simulation, getRouter("a").findGateway(), REPEATABLE_READ, SECONDS.toNanos(50));
  }
}
