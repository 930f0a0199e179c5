package io.cellgate.simulation.scenario;

import static io.cellgate.core.KnownBugException.runCheck;
import static io.cellgate.core.shard.IsolationLevel.READ_COMMITTED;
import static io.cellgate.core.shard.IsolationLevel.REPEATABLE_READ;
import static io.cellgate.simulation.scenario.ScriptedTransaction.COMMITTED;
import static io.cellgate.simulation.workload.CounterProgram.Action.GET_FOR_SHARE;
import static io.cellgate.simulation.workload.CounterProgram.Action.INCREMENT;
import static io.cellgate.simulation.workload.CounterProgram.Action.SUM;
import static io.cellgate.simulation.workload.CounterProgram.Action.SUM_FOR_UPDATE;
import static io.cellgate.simulation.workload.CounterProgram.Action.SUM_SEMI_CONSISTENT;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.KnownBugException;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.simulation.cluster.SimulatedCluster;
import io.cellgate.simulation.workload.CounterProgram.Action;
import io.cellgate.simulation.workload.Operation.Kind;
import io.cellgate.simulation.workload.Row;
import io.cellgate.simulation.workload.SessionPlan;
import io.cellgate.simulation.workload.SessionPlan.Mode;
import io.cellgate.simulation.workload.SessionRecord;
import io.cellgate.simulation.workload.Statement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every lock wait ends, in the order of the transactions' ages. */
final class LockQueueScenarioTest extends Scenario {
  private static final long LOCK_WAIT_TIMEOUT_NANOS = SECONDS.toNanos(15);
  private static final int HOT_ROWS_PER_SHARD = 4;

  private final List<ScriptedTransaction> transactions = new ArrayList<>();

  @AfterEach
  void closeTransactions() {
    transactions.forEach(ScriptedTransaction::close);
  }

  /** The latecomer is what a deadlock victim's retry would be. */
  @ParameterizedTest
  @EnumSource(names = {"SUM_FOR_UPDATE", "SUM_FOR_SHARE", "GET_FOR_SHARE"})
  void gapLockQueuesBehindAWaitingInsert(Action guard) {
    ScriptedTransaction inserter = begin("a", REPEATABLE_READ);
    ScriptedTransaction holder = begin("b", REPEATABLE_READ);
    assertThat(inserter.run(guard, 1, 0)).isEqualTo("0");
    assertThat(holder.run(guard, 1, 0)).isEqualTo("0");
    inserter.start(INCREMENT, 1, 0);
    runForMillis(100);
    ScriptedTransaction latecomer = begin("c", REPEATABLE_READ).start(guard, 1, 0);
    runForMillis(100);
    assertThat(holder.run(guard, 1, 0)).isEqualTo("0");
    assertThat(begin("c", READ_COMMITTED).run(guard, 1, 0)).isEqualTo("0");
    holder.close();

    assertThat(inserter.await()).isEqualTo("0");
    assertThat(inserter.commit()).isEqualTo(COMMITTED);
    assertThat(latecomer.await()).isEqualTo("1");
  }

  @Test
  void scanProceedsWhenTheInsertBeforeItIsCancelled() {
    assertThat(begin("a", REPEATABLE_READ).run(SUM_FOR_UPDATE, 0, 0)).isEqualTo("0");
    ScriptedTransaction inserter = begin("a", REPEATABLE_READ).start(INCREMENT, 1, 0);
    runForMillis(100);
    ScriptedTransaction scanner = begin("b", REPEATABLE_READ).start(SUM_FOR_UPDATE, 0, 0);
    runForMillis(100);
    inserter.close();

    assertThat(scanner.await()).isEqualTo("0");
  }

  /** The oldest transaction closes the cycle, so another's probe must find the victim. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void cycleOfAnyLengthRollsBackOnlyItsYoungestMember(int shardCount) {
    int cycleLength = 70;
    for (int index = 0; index < cycleLength; index++) {
      assertThat(begin("a", REPEATABLE_READ).run(INCREMENT, index, index % shardCount))
          .isEqualTo("0");
      runForMillis(1);
    }
    for (int index = cycleLength - 1; index >= 0; index--) {
      int next = (index + 1) % cycleLength;
      transactions.get(index).start(INCREMENT, next, next % shardCount);
      runForMillis(10);
    }

    assertThat(transactions.getLast().await()).isEqualTo("error 1213");
    for (ScriptedTransaction survivor : transactions.subList(0, cycleLength - 1).reversed()) {
      assertThat(survivor.await()).isEqualTo("0");
      survivor.close();
    }
  }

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

  /** Some insert is always uncommitted: behind the scan, or ahead of it. */
  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void readCommittedScanFinishesBesideOpenInserts(int keyStep) {
    ScriptedTransaction scanner = begin("a", READ_COMMITTED);
    Deque<ScriptedTransaction> inserters = new ArrayDeque<>();
    for (int round = 0; round < 200; round++) {
      inserters.add(begin("a", READ_COMMITTED).start(INCREMENT, 1000 + keyStep * round, 0));
      runForMillis(100);
      if (round == 1) {
        scanner.start(SUM_FOR_UPDATE, 0, 0);
      }
      if (round >= 1) {
        ScriptedTransaction inserter = inserters.remove();
        assertThat(inserter.await()).isEqualTo("0");
        inserter.startCommit();
      }
    }
    inserters.remove().close();

    assertThat(scanner.await()).doesNotContain("error");
  }

  @Test
  void semiConsistentScanPassesAnUncommittedInsert() {
    increment(0, 0);
    assertThat(begin("a", READ_COMMITTED).run(INCREMENT, 1, 0)).isEqualTo("0");

    assertThat(begin("b", READ_COMMITTED).run(SUM_SEMI_CONSISTENT, 0, 0)).isEqualTo("1");
  }

  /** The watermark passes the commit id that the waiter's request carries. */
  @Test
  void autocommitWriteKeepsItsTurnAfterALongWait() {
    ScriptedTransaction holder = begin("a", REPEATABLE_READ);
    assertThat(holder.run(INCREMENT, 0, 0)).isEqualTo("0");
    ScriptedTransaction older = begin("b", REPEATABLE_READ).startAutocommit(INCREMENT, 0, 0);
    for (int second = 0; second < 10; second++) {
      increment(1, 0, 1);
      runForMillis(1000);
    }
    ScriptedTransaction younger = begin("c", REPEATABLE_READ).startAutocommit(INCREMENT, 0, 0);
    runForMillis(100);
    assertThat(holder.commit()).isEqualTo(COMMITTED);

    assertThat(older.await()).isEqualTo("1");
    assertThat(younger.await()).isEqualTo("2");
    assertThat(begin("c", REPEATABLE_READ).run(GET_FOR_SHARE, 0, 0)).isEqualTo("3");
  }

  @Test
  void expiryOfAnIdleSnapshotKeepsTheHistoryOfYoungerOnes() {
    // This starts the router's announcements, so that the idle snapshot expires between two.
    assertThat(begin("c", READ_COMMITTED).run(SUM, 0, 0)).isEqualTo("0");
    runForMillis(200);
    assertThat(begin("c", REPEATABLE_READ).run(SUM, 0, 0)).isEqualTo("0");
    runForMillis(45_500);
    increment(0, 0, 1);
    ScriptedTransaction reader = begin("c", REPEATABLE_READ);
    assertThat(reader.run(SUM, 0, 0)).isEqualTo("1");
    for (int second = 0; second < 20; second++) {
      increment(0, 0, 1);
      runForMillis(1000);
    }

    assertThat(reader.run(SUM, 0, 1)).isEqualTo("1");
  }

  @Test
  @ExpectedToFail(
      value = "R224: a snapshot's lease expires 4 s after its router's last announcement",
      withExceptions = KnownBugException.class)
  void snapshotOutlivesAPauseOfItsRouter() {
    ScriptedTransaction reader = begin("c", REPEATABLE_READ);
    assertThat(reader.run(SUM, 0, 0)).isEqualTo("0");
    runForMillis(2000);
    Cancellable pause = getRouter("c").pause();
    for (int second = 0; second < 12; second++) {
      increment(0, 0, 1);
      runForMillis(1000);
    }
    pause.cancel();
    runForMillis(1000);

    String sum = reader.run(SUM, 0, 1);
    assertThat(sum).isIn("0", "error 1213");
    runCheck("snapshot's sum", () -> assertThat(sum).as("snapshot's sum").isEqualTo("0"));
  }

  private ScriptedTransaction begin(String site, IsolationLevel level) {
    transactions.add(
        new ScriptedTransaction(
            simulation, getRouter(site).findGateway(), level, LOCK_WAIT_TIMEOUT_NANOS));
    return transactions.getLast();
  }

  private void increment(int counter, int... shards) {
    ScriptedTransaction writer = begin("a", REPEATABLE_READ);
    assertThat(writer.run(INCREMENT, counter, shards)).doesNotContain("error");
    assertThat(writer.commit()).isEqualTo(COMMITTED);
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
