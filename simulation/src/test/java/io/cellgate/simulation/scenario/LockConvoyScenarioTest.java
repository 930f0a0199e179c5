package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.REPEATABLE_READ;
import static io.cellgate.simulation.workload.CounterProgram.Action.INCREMENT;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.simulation.cluster.ClusterConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Transactions hold some rows while they wait for others. See journal/lock-convoys.md. */
@SharedNodes
final class LockConvoyScenarioTest extends Scenario {
  LockConvoyScenarioTest() {
    super(ClusterConfig.createDefault(8));
  }

  @ParameterizedTest
  @CsvSource({"200, true", "6000, false"})
  void waiterThatBlocksAnotherPassesThoseThatAreNotMuchOlder(
      int ageDifferenceMillis, boolean expectedToPass) {
    ScriptedTransaction holder = beginTransaction();
    holder.run(INCREMENT, 0, 0);
    ScriptedTransaction older = beginTransaction().start(INCREMENT, 0, 0);
    runForMillis(ageDifferenceMillis);
    ScriptedTransaction blocker = beginTransaction().start(INCREMENT, 0, 0, 1);
    runForMillis(200);
    ScriptedTransaction blocked = beginTransaction().start(INCREMENT, 0, 1);
    runForMillis(200);

    holder.commit();
    runForMillis(500);

    assertThat(blocker.isFinished()).isEqualTo(expectedToPass);
    assertThat(older.isFinished()).isEqualTo(!expectedToPass);
    older.close();
    blocker.close();
    blocked.close();
  }

  @Test
  void queuesEndWithin10SecondsOfAStallOfTheClients() {
    SkewedWriteLoad load = new SkewedWriteLoad(cluster, scheduler, 0);
    load.insertRows();
    long startTime = scheduler.getTime();
    load.runFor(10, 90);
    double latencyBefore = computeMeanLatencyNanos(load, startTime, scheduler.getTime());

    load.stallClients(3);
    load.runFor(13, 90);
    long recoveryTime = scheduler.getTime();
    load.runFor(10, 90);

    simulation.waitUntilSolved(() -> load.isIdle() ? null : "writes are still running");
    assertThat(computeMeanLatencyNanos(load, recoveryTime, Long.MAX_VALUE))
        .isLessThan(1.5 * latencyBefore);
  }

  private static double computeMeanLatencyNanos(
      SkewedWriteLoad load, long firstTime, long endTime) {
    return load.selectResults(firstTime, endTime)
        .mapToLong(SkewedWriteLoad.Result::durationNanos)
        .average()
        .orElseThrow();
  }

  private ScriptedTransaction beginTransaction() {
    return new ScriptedTransaction(
        simulation, getRouter("a").findGateway(), REPEATABLE_READ, SECONDS.toNanos(50));
  }
}
