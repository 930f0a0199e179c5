package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.REPEATABLE_READ;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Footprint;
import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.RetryState;
import io.cellgate.core.shard.Transaction;
import io.cellgate.core.shard.TransactionOptions;
import io.cellgate.simulation.cluster.SimulatedCluster;
import io.cellgate.simulation.workload.CounterProgram.Action;
import io.cellgate.simulation.workload.Gateway;
import io.cellgate.simulation.workload.Operation.Kind;
import io.cellgate.simulation.workload.Row;
import io.cellgate.simulation.workload.SessionPlan;
import io.cellgate.simulation.workload.SessionPlan.Mode;
import io.cellgate.simulation.workload.SessionRecord;
import io.cellgate.simulation.workload.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Many transactions on a few rows. */
final class ContentionScenarioTest extends Scenario {
  private static final int HOT_ROWS_PER_SHARD = 4;

  /** Nearly every lock that is granted closes a cycle, so deadlock detection sets the pace. */
  @Test
  void backlogOfDeadlockingTransactionsDrains() {
    SplittableRandom random = new SplittableRandom(1);
    List<SessionRecord> sessions = new ArrayList<>();
    long startTime = scheduler.getTime();
    for (int index = 0; index < 300; index++) {
      sessions.add(start(SimulatedCluster.SITES.get(index % 3), drawTransaction(random)));
      runForMillis(5);
    }
    simulation.waitForSessions();

    assertThat(scheduler.getTime() - startTime).isLessThan(SECONDS.toNanos(21));
    assertThat(sessions)
        .allMatch(session ->
            session.getError() == null || session.getError().hasCode(ClusterError.CONFLICT));
    assertThat(sessions).filteredOn(SessionRecord::isSuccessful).hasSizeGreaterThan(100);
  }

  /** The primary is in site a, whose client has the shortest time from its read to its write. */
  @ParameterizedTest
  @CsvSource({"SUM, 1", "SUM, 8", "GET_FOR_SHARE, 1", "GET_FOR_SHARE, 8"})
  void everySiteCommitsOnAHotRow(Action read, int clientsPerSite) {
    int[] commitCounts = new int[SimulatedCluster.SITES.size()];
    long endTime = scheduler.getTime() + SECONDS.toNanos(15);
    for (int client = 0; client < clientsPerSite * commitCounts.length; client++) {
      int siteIndex = client % commitCounts.length;
      Gateway gateway = getRouter(SimulatedCluster.SITES.get(siteIndex)).findGateway();
      gateway
          .process()
          .execute(
              () -> repeatIncrement(gateway, read, null, endTime, () -> commitCounts[siteIndex]++));
    }
    runForMillis(20_000);

    int commitCount = IntStream.of(commitCounts).sum();
    assertThat(IntStream.of(commitCounts))
        .allMatch(count -> count >= Math.max(20, commitCount / 6));
    Gateway gateway = getRouter("a").findGateway();
    ScriptedTransaction audit = new ScriptedTransaction(simulation, gateway, REPEATABLE_READ);
    assertThat(audit.run(Action.SUM, 0, 0)).isEqualTo(String.valueOf(commitCount));
    audit.close();
  }

  /** Reads and then increments a counter in one transaction after another, as a connection does. */
  private void repeatIncrement(
      Gateway gateway, Action read, RetryState retryState, long endTime, Runnable onCommit) {
    if (scheduler.getTime() >= endTime) {
      return;
    }
    Transaction transaction =
        gateway
            .cluster()
            .beginTransaction(
                new TransactionOptions(0, SECONDS.toNanos(50), REPEATABLE_READ, retryState));
    Runnable repeat =
        () -> repeatIncrement(gateway, read, transaction.getRetryState(), endTime, onCommit);
    Callback<Long> onCommitted =
        Callback.of(
            _ -> {
              onCommit.run();
              repeat.run();
            },
            _ -> repeat.run());
    Callback<List<Page>> onRead =
        Callback.of(
            _ -> {
              transaction.beginStatement(Footprint.LOCK);
              transaction.execute(
                  List.of(Action.INCREMENT.createRequest(0, 0)),
                  Callback.of(_ -> transaction.commit(onCommitted), _ -> repeat.run()));
            },
            _ -> repeat.run());
    transaction.beginStatement(read == Action.SUM ? Footprint.READ : Footprint.LOCK);
    transaction.execute(List.of(read.createRequest(0, 0)), onRead);
  }

  private static SessionPlan drawTransaction(SplittableRandom random) {
    Kind firstKind = List.of(Kind.GET, Kind.SHARE, Kind.LOCK, Kind.APPEND).get(random.nextInt(4));
    return SessionPlan.create(
            Mode.COMMIT, drawStatement(random, firstKind), drawStatement(random, Kind.APPEND))
        .withLimit(SECONDS.toNanos(50))
        .withIsolation(IsolationLevel.values()[random.nextInt(IsolationLevel.values().length)]);
  }

  private static Statement drawStatement(SplittableRandom random, Kind kind) {
    Row[] rows = new Row[random.nextInt(1, 4)];
    Arrays.setAll(rows, _ -> new Row(random.nextInt(2), random.nextInt(HOT_ROWS_PER_SHARD)));
    return Statement.create(kind, rows);
  }
}
