package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.READ_COMMITTED;
import static io.cellgate.core.shard.IsolationLevel.REPEATABLE_READ;
import static io.cellgate.core.shard.IsolationLevel.SERIALIZABLE;
import static io.cellgate.simulation.scenario.ScriptedTransaction.COMMITTED;
import static io.cellgate.simulation.workload.CounterProgram.Action.GET_FOR_SHARE;
import static io.cellgate.simulation.workload.CounterProgram.Action.INCREMENT;
import static io.cellgate.simulation.workload.CounterProgram.Action.SUM;
import static io.cellgate.simulation.workload.CounterProgram.Action.SUM_FOR_SHARE;
import static io.cellgate.simulation.workload.CounterProgram.Action.SUM_FOR_UPDATE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.core.shard.TransactionOptions;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.workload.CounterProgram.Action;
import io.cellgate.simulation.workload.Gateway;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Isolation levels and locks through failovers and clock skew. */
final class LockingScenarioTest extends Scenario {
  private static final String CONFLICT = "error 1213";
  private static final String LOCK_WAIT_TIMEOUT = "error 1205";

  private final List<ScriptedTransaction> transactions = new ArrayList<>();

  @AfterEach
  void closeTransactions() {
    transactions.forEach(ScriptedTransaction::close);
  }

  @ParameterizedTest
  @CsvSource({"GET_FOR_SHARE, false", "SUM_FOR_UPDATE, false", "SUM_FOR_SHARE, true"})
  void transactionThatLostALockCannotCommit(Action action, boolean writes) {
    ScriptedTransaction holder = begin("b", REPEATABLE_READ);
    assertThat(holder.run(action, 0, 0)).isEqualTo("0");
    if (writes) {
      assertThat(holder.run(INCREMENT, 0, 1)).isEqualTo("0");
    }
    failOver();
    increment("c", 0, 0);

    assertThat(holder.commit()).isEqualTo(CONFLICT);
    assertThat(begin("c", REPEATABLE_READ).run(SUM, 0, 1)).isEqualTo("0");
  }

  /** The error rests on a write that the lost lock would have excluded. */
  @Test
  @OneReplicaPerNode
  void errorOfALaterBatchIsNotReportedAfterALockWasLost() {
    ScriptedTransaction holder = begin("b", SERIALIZABLE);
    assertThat(holder.run(GET_FOR_SHARE, 0, 0)).isEqualTo("0");
    failOver();
    increment("c", 0, 0, 1);

    assertThat(holder.startNextBatch(Action.SUM_AND_FAIL, 0, 1).await()).isEqualTo(CONFLICT);
  }

  @Test
  void errorOfALaterBatchIsReportedIfEarlierLocksHold() {
    ScriptedTransaction holder = begin("b", SERIALIZABLE);
    assertThat(holder.run(GET_FOR_SHARE, 0, 0)).isEqualTo("0");
    increment("c", 0, 1);

    assertThat(holder.startNextBatch(Action.SUM_AND_FAIL, 0, 1).await()).isEqualTo("error 1690");
    assertThat(holder.commit()).isEqualTo(COMMITTED);
  }

  /** Counter 0 exists, and counter 1 does not. */
  @ParameterizedTest
  @CsvSource({
    "GET_FOR_SHARE, 0",
    "GET_FOR_SHARE, 1",
    "SUM_FOR_SHARE, 0",
    "SUM_FOR_UPDATE, 1",
    "SUM, 1"
  })
  @OneReplicaPerNode
  void preparedLocksSurviveAFailoverOfAShardWithoutWrites(Action action, int counter) {
    increment("c", 0, 0);
    ScriptedTransaction holder = begin("b", SERIALIZABLE);
    assertThat(holder.run(action, counter, 0)).doesNotContain("error");
    assertThat(holder.run(INCREMENT, 0, 1)).isEqualTo("0");
    cluster.getNodes(1).forEach(node -> addFault(node.pause()));
    holder.startCommit();
    runForMillis(200);
    failOver();

    assertThat(begin("c", READ_COMMITTED).run(INCREMENT, counter, 0)).isEqualTo(LOCK_WAIT_TIMEOUT);
    heal();
    runForMillis(5000);
    increment("c", counter, 0);
  }

  @ParameterizedTest
  @EnumSource
  void readAfterALockWaitSeesWhatThePreviousHolderWroteElsewhere(IsolationLevel level) {
    increment("c", 0, 0);
    ScriptedTransaction holder = begin("a", level);
    assertThat(holder.run(SUM_FOR_UPDATE, 0, 0)).isEqualTo("1");
    ScriptedTransaction waiter = begin("c", level);
    assertThat(waiter.run(INCREMENT, 1, 1)).isEqualTo("0");
    waiter.start(GET_FOR_SHARE, 0, 0);
    runForMillis(100);
    getNode(1, 0).advanceClock(MILLISECONDS.toNanos(300));
    assertThat(holder.run(INCREMENT, 0, 1)).isEqualTo("0");
    assertThat(holder.commit()).isEqualTo(COMMITTED);

    assertThat(waiter.await()).isEqualTo("1");
    assertThat(waiter.run(SUM, 0, 1)).isEqualTo("2");
  }

  @Test
  void readCommittedStatementRunsAgainAboveThePreviousHolderOfItsLock() {
    increment("c", 0, 0);
    ScriptedTransaction holder = begin("a", READ_COMMITTED);
    assertThat(holder.run(SUM_FOR_UPDATE, 0, 0)).isEqualTo("1");
    ScriptedTransaction waiter = begin("c", READ_COMMITTED).start(SUM_FOR_UPDATE, 0, 0, 1);
    runForMillis(100);
    assertThat(holder.run(INCREMENT, 0, 1)).isEqualTo("0");
    assertThat(holder.commit()).isEqualTo(COMMITTED);

    assertThat(waiter.await()).isEqualTo("2");
  }

  /** The insert's lock passes on when its commit is appended, before the row is applied. */
  @ParameterizedTest
  @EnumSource
  void lockingScanWaitsForAnUncommittedInsertAndReturnsIt(IsolationLevel level) {
    ScriptedTransaction inserter = begin("a", level);
    assertThat(inserter.run(INCREMENT, 0, 0)).isEqualTo("0");
    ScriptedTransaction scanner = begin("b", level).start(SUM_FOR_SHARE, 0, 0);
    runForMillis(100);
    inserter.startCommit();

    assertThat(scanner.await()).isEqualTo("1");
  }

  @Test
  void lockingScanReturnsNoRowThatAFailoverDiscards() {
    ScriptedTransaction inserter = begin("a", REPEATABLE_READ);
    assertThat(inserter.run(INCREMENT, 0, 0)).isEqualTo("0");
    ScriptedTransaction scanner = begin("a", REPEATABLE_READ).start(SUM_FOR_SHARE, 0, 0);
    runForMillis(10);
    isolateFromPeers(getReplica(0, 0));
    inserter.startCommit();

    assertThat(inserter.await()).isEqualTo(CONFLICT);
    assertThat(scanner.await()).isEqualTo("0");
  }

  @Test
  void readCommittedScanFinishesBesideSteadyInserts() {
    Gateway gateway = getRouter("a").findGateway();
    for (int counter = 0; counter < 3000; counter++) {
      int key = counter;
      scheduler.schedule(
          MILLISECONDS.toNanos(2L * counter),
          () ->
              gateway
                  .process()
                  .execute(() ->
                      gateway
                          .cluster()
                          .beginTransaction(new TransactionOptions(0, MILLISECONDS.toNanos(2000)))
                          .executeAndCommit(
                              List.of(INCREMENT.createRequest(key % 2, key)),
                              Callback.of(_ -> {}, _ -> {}))));
    }
    runForMillis(100);
    long startTime = scheduler.getTime();
    ScriptedTransaction scanner = begin("a", READ_COMMITTED);

    assertThat(scanner.run(SUM_FOR_UPDATE, 0, 0, 1)).doesNotContain("error");
    assertThat(scheduler.getTime() - startTime).isLessThan(MILLISECONDS.toNanos(1000));
    increment("c", -1, 0, 1);
  }

  @ParameterizedTest
  @CsvSource({"0", "20000"})
  void transactionThatOnlyReadsKeepsItsSnapshotOnAShardThatItReadsLate(long idleMillis) {
    getNode(1, 0).advanceClock(MILLISECONDS.toNanos(300));
    increment("b", 0, 0, 1);
    ScriptedTransaction reader = begin("c", REPEATABLE_READ);
    assertThat(reader.run(SUM, 0, 0)).isEqualTo("1");
    for (long millis = 0; millis <= idleMillis; millis += 2000) {
      increment("c", 0, 0, 1);
      runForMillis(2000);
    }

    assertThat(reader.run(SUM, 0, 1)).isEqualTo("1");
  }

  /** The reader has no earlier read whose validation would fail. */
  @Test
  void readOfAnExpiredSnapshotRollsBack() {
    ScriptedTransaction reader = begin("c", REPEATABLE_READ);
    assertThat(reader.run(SUM, 0)).isEqualTo("0");
    for (int seconds = 0; seconds < 80; seconds += 5) {
      increment("c", 0, 1);
      runForMillis(5000);
    }

    assertThat(reader.run(SUM, 0, 1)).isEqualTo(CONFLICT);
  }

  /** The keys of PUT_MEDIUM stand for another table than the counters. */
  @ParameterizedTest
  @CsvSource({"PUT_MEDIUM, 1", "INCREMENT, " + CONFLICT})
  void snapshotExpiresOnlyForTheKeysBesideEvictedChanges(Action write, String expected) {
    increment("c", 0, 0, 1);
    ScriptedTransaction reader = begin("c", REPEATABLE_READ);
    assertThat(reader.run(Action.GET, 0, 0)).isEqualTo("1");
    for (int seconds = 0; seconds < 80; seconds += 5) {
      ScriptedTransaction writer = begin("c", REPEATABLE_READ);
      assertThat(writer.run(write, 0, 0, 1)).doesNotContain("error");
      assertThat(writer.commit()).isEqualTo(COMMITTED);
      runForMillis(5000);
    }
    increment("c", 0, 1);

    assertThat(reader.run(Action.GET, 0, 1)).isEqualTo(expected);
    if (write == Action.PUT_MEDIUM) {
      // Its lock moves the snapshot, which the changed counter of shard 1 forbids.
      assertThat(reader.run(INCREMENT, 1, 0)).isEqualTo(CONFLICT);
    }
  }

  @Test
  void transactionWritesAfterItsSnapshotHasLeftTheHistory() {
    ScriptedTransaction transaction = begin("c", REPEATABLE_READ);
    assertThat(transaction.run(Action.GET, 0, 0, 1)).isEqualTo("0");
    for (int seconds = 0; seconds < 80; seconds += 5) {
      ScriptedTransaction writer = begin("c", REPEATABLE_READ);
      assertThat(writer.run(Action.PUT_MEDIUM, 0, 0, 1)).doesNotContain("error");
      assertThat(writer.commit()).isEqualTo(COMMITTED);
      runForMillis(5000);
    }

    assertThat(transaction.run(INCREMENT, 0, 0)).isEqualTo("0");
    assertThat(transaction.commit()).isEqualTo(COMMITTED);
  }

  @Test
  void readOfAnExpiredSnapshotRollsBackAfterALockWaitTimeout() {
    ScriptedTransaction reader = begin("c", REPEATABLE_READ);
    assertThat(reader.run(SUM, 0)).isEqualTo("0");
    ScriptedTransaction holder = begin("c", REPEATABLE_READ);
    assertThat(holder.run(INCREMENT, 1, 1)).isEqualTo("0");
    assertThat(reader.run(INCREMENT, 1, 1)).isEqualTo("error 1205");
    holder.close();
    for (int seconds = 0; seconds < 80; seconds += 5) {
      increment("c", 0, 1);
      runForMillis(5000);
    }

    assertThat(reader.run(SUM, 0, 1)).isEqualTo(CONFLICT);
  }

  /** The longer wait outlasts the history that a follower keeps unasked. */
  @ParameterizedTest
  @CsvSource({"true, 0", "false, 0", "true, 20000", "false, 20000"})
  void transactionThatOnlyReadsKeepsItsSnapshotOnTheNextPrimary(boolean crashes, long idleMillis) {
    increment("b", 0, 0, 1);
    ScriptedTransaction reader = begin("c", REPEATABLE_READ);
    assertThat(reader.run(SUM, 0, 0, 1)).isEqualTo("2");
    for (long millis = 0; millis <= idleMillis; millis += 2000) {
      increment("c", 0, 0, 1);
      runForMillis(2000);
    }
    if (crashes) {
      getNode(0, 0).crash();
    } else {
      getReplica(0, 0).execute(replica -> replica.transferPrimary(1));
      runForMillis(3000);
    }

    assertThat(reader.run(SUM, 0, 0, 1)).isEqualTo("2");
    assertThat(reader.commit()).isEqualTo(COMMITTED);
  }

  @ParameterizedTest
  @CsvSource({"REPEATABLE_READ, error 1213", "READ_COMMITTED, 1"})
  void snapshotDoesNotMovePastAChangeToWhatTheOldPrimaryRead(
      IsolationLevel level, String expectedResult) {
    ScriptedTransaction reader = begin("c", level);
    assertThat(reader.run(SUM, 0, 0)).isEqualTo("0");
    failOver();
    increment("b", 0, 0);

    assertThat(reader.run(INCREMENT, 0, 0)).isEqualTo(expectedResult);
  }

  /** The paused router runs the read before it hears of the other shard's clock. */
  @Test
  void snapshotCoversAWriteAcknowledgedAboveItsRoutersClock() {
    Cancellable pause = getRouter("c").pause();
    ScriptedTransaction reader = begin("c", REPEATABLE_READ).start(SUM, 0, 0);
    getNode(1, 0).advanceClock(MILLISECONDS.toNanos(500));
    increment("b", 0, 1);
    pause.cancel();

    assertThat(reader.await()).isEqualTo("0");
    assertThat(reader.run(SUM, 0, 1)).isEqualTo("1");
  }

  /** Without shard 0 the round is incomplete, so only the primary's uncertainty check is left. */
  @Test
  void snapshotCoversAWriteAboveItsRoutersClockAfterAnIncompleteRound() {
    Machine router = getRouter("c").getMachine();
    Machine unreachable = getNode(0, 0).getMachine();
    addFault(
        cluster
            .getNetwork()
            .partition((from, to) -> from.equals(unreachable) && to.equals(router)));
    Cancellable partition = cluster.getNetwork().partition((_, to) -> to.equals(router));
    getNode(1, 0).advanceClock(MILLISECONDS.toNanos(900));
    increment("b", 0, 1);
    ScriptedTransaction reader = begin("c", REPEATABLE_READ).start(SUM, 0, 1);
    runForMillis(1);
    partition.cancel();

    assertThat(reader.await()).isEqualTo("1");
  }

  @Test
  void snapshotIgnoresALaterWriteOnAShardThatAnsweredAnIncompleteRound() {
    ScriptedTransaction reader = beginAfterIncompleteRound();
    increment("c", 0, 1);

    assertThat(reader.run(SUM, 0, 1)).isEqualTo("0");
  }

  @Test
  void snapshotIgnoresAWriteAfterTheLateAnswerOfAShardThatMissedTheRound() {
    ScriptedTransaction reader = beginAfterIncompleteRound();
    increment("c", 0, 0, 1);

    assertThat(reader.run(SUM, 0, 0)).isEqualTo("0");
    assertThat(reader.run(SUM, 0, 1)).isEqualTo("0");
  }

  /** That shard cannot tell this write from one that was acknowledged before the snapshot. */
  @Test
  void readOfAWriteBeforeTheLateAnswerOfAShardRollsBack() {
    Machine router = getRouter("c").getMachine();
    Machine stalled = getNode(0, 0).getMachine();
    Cancellable partition =
        cluster.getNetwork().partition((from, to) -> from.equals(router) && to.equals(stalled));
    ScriptedTransaction reader = begin("c", REPEATABLE_READ);
    assertThat(reader.run(SUM, 0)).doesNotContain("error");
    increment("b", 0, 0);
    partition.cancel();
    runForMillis(1500);

    assertThat(reader.run(SUM, 0, 0)).isEqualTo(CONFLICT);
  }

  @Test
  void snapshotWaitsForAShardWhosePrimaryIsBeingTransferred() {
    cluster.findPrimary(0).execute(replica -> replica.transferPrimary(3));
    List<ScriptedTransaction> readers = new ArrayList<>();
    for (int step = 0; step < 20; step++) {
      readers.add(begin("a", REPEATABLE_READ).start(SUM, 0, 1));
      runForMillis(5);
    }
    ScriptedTransaction writer = begin("b", REPEATABLE_READ);
    assertThat(writer.run(INCREMENT, 0, 0)).doesNotContain("error");
    assertThat(writer.commit()).isEqualTo(COMMITTED);

    for (ScriptedTransaction reader : readers) {
      assertThat(reader.await()).isEqualTo("0");
      assertThat(reader.run(SUM, 0, 0)).doesNotContain("error");
    }
  }

  /** Returns a transaction that took its snapshot without shard 0, and has read no row. */
  private ScriptedTransaction beginAfterIncompleteRound() {
    Machine router = getRouter("c").getMachine();
    Machine stalled = getNode(0, 0).getMachine();
    Cancellable partition =
        cluster.getNetwork().partition((from, to) -> from.equals(stalled) && to.equals(router));
    ScriptedTransaction reader = begin("c", REPEATABLE_READ);
    assertThat(reader.run(SUM, 0)).doesNotContain("error");
    partition.cancel();
    runForMillis(1500);
    return reader;
  }

  private ScriptedTransaction begin(String site, IsolationLevel level) {
    transactions.add(new ScriptedTransaction(simulation, getRouter(site).findGateway(), level));
    return transactions.getLast();
  }

  private void increment(String site, int counter, int... shards) {
    ScriptedTransaction writer = begin(site, REPEATABLE_READ);
    assertThat(writer.run(INCREMENT, counter, shards)).doesNotContain("error");
    assertThat(writer.commit()).isEqualTo(COMMITTED);
  }

  /** Replaces the primary of shard 0. */
  private void failOver() {
    getNode(0, 0).crash();
    runUntilSuccessful("c", planWrite(X));
  }
}
