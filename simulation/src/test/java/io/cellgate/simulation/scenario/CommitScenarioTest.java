package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.shard.Cluster;
import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.fault.CommitStep;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.runtime.SimulatedProcess;
import io.cellgate.simulation.workload.ListProgram;
import io.cellgate.simulation.workload.Operation.Kind;
import io.cellgate.simulation.workload.Row;
import io.cellgate.simulation.workload.SessionPlan;
import io.cellgate.simulation.workload.SessionPlan.Mode;
import io.cellgate.simulation.workload.SessionRecord;
import io.cellgate.simulation.workload.SessionRecord.Outcome;
import io.cellgate.simulation.workload.Statement;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.Reply;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ways in which other databases split, lost or repeated a commit. */
final class CommitScenarioTest extends Scenario {
  @ParameterizedTest
  @CsvSource({"EXECUTE, 2, 0", "PREPARE, 1, 0", "PREPARE, 2, 1", "RESOLVE, 1, 1", "RESOLVE, 2, 1"})
  void participantsFinishWithoutTheirRouter(CommitStep step, int count, int expectedWriteCount) {
    injectFaultAt(step, count, SimulatedProcess::kill);
    start("a", planWrite(X, Y));
    runForMillis(500);

    assertThat(getRouter("a").findGateway()).isNull();
    assertThat(countCommittedWrites(X, Y)).containsOnly(expectedWriteCount);
  }

  @Test
  void directWriteTakesTwoRoundTrips() {
    SessionRecord write = run("c", planDirectWrite(X, X, Y));

    assertThat(write.getOutcome()).isEqualTo(Outcome.COMMITTED);
    assertThat(getDurationMillis(write)).isLessThan(3 * 40);
    assertThat(countCommittedWrites(X, Y)).containsExactly(2, 1);
  }

  @Test
  void directWriteWaitsForALockWithNothingInDoubt() {
    start(
        "a",
        SessionPlan.create(
            Mode.COMMIT,
            Statement.create(Kind.APPEND, X),
            Statement.create(Kind.GET, X).withDelay(SECONDS.toNanos(1))));
    runForMillis(100);
    SessionRecord write = start("c", planDirectWrite(X, Y));
    runForMillis(400);
    assertThat(write.isFinished()).isFalse();
    assertThat(getReplica(1, 0).findStatus().inDoubt()).isEmpty();
    simulation.waitForSessions();

    assertThat(write.getOutcome()).isEqualTo(Outcome.COMMITTED);
    assertThat(countCommittedWrites(X, Y)).containsExactly(2, 1);
  }

  private static SessionPlan planDirectWrite(Row... rows) {
    return SessionPlan.create(Mode.DIRECT_AUTOCOMMIT, Statement.create(Kind.APPEND, rows));
  }

  /** CockroachDB advisory 104309. */
  @Test
  void recordMissingOnALaggingReplicaIsNotAnAbort() {
    cluster.getReplicas(1).forEach(replica -> delayApply(replica, 3));
    runForMillis(100);
    injectFaultAt(CommitStep.PREPARE, 2, SimulatedProcess::kill);
    start("a", planWrite(X, Y));
    runForMillis(2500);
    assertThat(getRouter("a").findGateway()).isNull();
    heal();

    assertThat(countCommittedWrites(X, Y)).containsExactly(1, 1);
  }

  /** CockroachDB advisory 131639. */
  @Test
  @OneReplicaPerNode
  void outcomeOutlivesItsRetentionWhileAParticipantCannotResolve() {
    injectFaultAt(CommitStep.RESOLVE, 1, _ -> cluster.getNodes(1).forEach(Member::losePower));
    assertThat(run("a", planWrite(X, Y)).getOutcome()).isEqualTo(Outcome.COMMITTED);
    for (int second = 0; second < 30; second++) {
      run("a", planWrite(new Row(0, 2)));
      runForMillis(1000);
    }
    heal();

    assertThat(countCommittedWrites(X, Y)).containsExactly(1, 1);
  }

  /** cockroachdb/cockroach#48301 and #75601. */
  @Test
  void routerThatHearsNoAnswerDoesNotRollBack() {
    Machine router = getRouter("a").getMachine();
    injectFaultAt(
        CommitStep.PREPARE,
        2,
        _ -> addFault(cluster.getNetwork().partition((_, receiver) -> receiver.equals(router))));

    assertFailedWith(run("a", planWrite(X, Y)), ClusterError.OUTCOME_UNKNOWN);
    assertThat(countCommittedWrites(X, Y)).containsExactly(1, 1);
  }

  /** cockroachdb/cockroach#46596. */
  @Test
  void repeatedCommitMessagesApplyOnce() {
    cluster.getNetwork().setDuplicationFilter((_, message) -> CommitStep.isIdempotent(message));
    for (int round = 0; round < 10; round++) {
      assertThat(run("a", planWrite(X, Y)).getError()).isNull();
      assertThat(
              run("b", SessionPlan.create(Mode.COMMIT, Statement.create(Kind.APPEND, X)))
                  .getError())
          .isNull();
    }
    runForMillis(5000);

    assertThat(countCommittedWrites(X, Y)).containsExactly(20, 10);
  }

  /** cockroachdb/cockroach#62810. */
  @Test
  void prepareAfterTheFenceCannotReviveTheTransaction() {
    injectFaultAt(CommitStep.PREPARE, 1, router -> router.stall(MILLISECONDS.toNanos(1500)));

    assertThat(run("a", planWrite(X, Y)).getOutcome()).isEqualTo(Outcome.NOT_COMMITTED);
    assertThat(countCommittedWrites(X, Y)).containsExactly(0, 0);
  }

  @Test
  void routerThatWakesAfterTheWatermarkDoesNotReportARollback() {
    injectFaultAt(CommitStep.PREPARE, 2, router -> router.stall(SECONDS.toNanos(25)));
    SessionRecord write = start("a", planWrite(X, Y));
    runForMillis(26_000);
    simulation.waitForSessions();

    assertThat(write.getOutcome()).isNotEqualTo(Outcome.NOT_COMMITTED);
    assertThat(countCommittedWrites(X, Y)).containsExactly(1, 1);
  }

  /** vitessio/vitess#7446, #17018 and #20676. */
  @Test
  void writeThatReachedOnlyOneSiteIsNeverVisible() {
    addFault(cluster.isolate(cluster.getMembers("a")));
    SessionRecord write = start("a", planWrite(X));
    runForMillis(100);
    List<SessionRecord> reads =
        Stream.of(Mode.CUT, Mode.LONG_SNAPSHOT, Mode.COMMIT)
            .map(mode -> start("a", planRead(mode, X)))
            .toList();
    simulation.waitForSessions();

    assertFailedWith(write, ClusterError.OUTCOME_UNKNOWN);
    assertThat(reads)
        .flatMap(SessionRecord::getObservations)
        .isNotEmpty()
        .allMatch(read -> read.writeIds().length == 0);
    assertThat(countCommittedWrites(X)).containsExactly(0);
  }

  /** tikv/tikv#13930. */
  @Test
  @OneReplicaPerNode
  void inDoubtTransactionBlocksOnlyItsOwnRows() {
    Row otherRow = new Row(0, 2);
    injectFaultAt(CommitStep.PREPARE, 2, _ -> cluster.getNodes(1).forEach(Member::losePower));
    start("a", planWrite(X, Y));
    runForMillis(6000);
    long token = run("b", planWrite(otherRow)).getPosition();

    assertThat(countSeenWrites(run("b", planRead(Mode.CUT, otherRow).withToken(token))))
        .containsExactly(1);
    assertFailedWith(run("b", planRead(Mode.CUT, X).withToken(token)), ClusterError.NOT_FRESH);
  }

  @ParameterizedTest
  @CsvSource({"a, a", "a, b", "a, c", "b, a", "b, c", "c, a", "c, b"})
  void tokenReadNeedsNoRoundTripAndNoResolve(String writerSite, String readerSite) {
    getRouter(writerSite).setResolveDelay(SECONDS.toNanos(7));
    run(readerSite, planRead(Mode.CUT, X, Y));
    SessionRecord write = start(writerSite, planWrite(X, Y));
    while (!write.isFinished()) {
      runForMillis(1);
    }
    SessionRecord read = run(readerSite, planRead(Mode.CUT, X, Y).withToken(write.getPosition()));

    assertThat(countSeenWrites(read)).containsExactly(1, 1);
    assertThat(getDurationMillis(read)).isLessThan(20);
  }

  @Test
  void successorDoesNotWaitTheFullTimeoutForAResolveThatItsPredecessorLost() {
    getRouter("a").setResolveDelay(SECONDS.toNanos(7));
    SessionRecord write = start("a", planWrite(X, Y));
    while (!write.isFinished()) {
      runForMillis(1);
    }
    getReplica(0, 0).execute(node -> node.transferPrimary(1));
    runForMillis(450);

    assertThat(cluster.getCounters().getValues().get("node_recovered_transactions_total"))
        .isEqualTo(1);
  }

  @Test
  @OneReplicaPerNode
  void pagedScanDoesNotSkipAnOldCommitThatResolvesAboveItsCut() {
    Row lastRow = new Row(0, 8);
    run("a", planWrite(X));
    // Shard 1 prepares 500 ms after shard 0, so the commit is far above shard 0's PREPARE.
    injectFaultAt(CommitStep.PREPARE, 1, router -> router.stall(MILLISECONDS.toNanos(500)));
    SessionRecord write = commitAndKeepInDoubt(lastRow);
    runForMillis(5500);

    // The first page ends before the row, and no later page is checked for freshness.
    ReadOptions options =
        new ReadOptions(write.getPosition() - 1, Cluster.MAX_STALENESS_NANOS, SECONDS.toNanos(3));
    assertThat(
            callDirectly(
                getReplica(0, 2), new CutRequest.Read(options, ListProgram.createFullScan(0, 1))))
        .isInstanceOf(Reply.TooOld.class);
  }

  @Test
  @OneReplicaPerNode
  void cacheDoesNotAnswerPastAnOldCommitThatIsStillInDoubt() {
    for (int round = 0; round < 700; round++) {
      scheduler.schedule(
          MILLISECONDS.toNanos(10L * round), () -> start("c", planRead(Mode.CUT, X)));
    }
    runForMillis(500);
    Statement read = Statement.create(Kind.GET, X);
    SessionRecord reader =
        start("c", SessionPlan.create(Mode.CUT, read, read.withDelay(SECONDS.toNanos(6))));
    commitAndKeepInDoubt(X);
    runForMillis(7000);

    assertThat(cluster.getCounters().getValues().get("router_reads_cached_total")).isPositive();
    assertFailedWith(reader, ClusterError.NOT_FRESH);
  }

  /**
   * Commits {@code row} of shard 0 with a row of shard 1, which stops before shard 0 can ask it.
   */
  private SessionRecord commitAndKeepInDoubt(Row row) {
    getRouter("a").setResolveDelay(SECONDS.toNanos(7));
    SessionRecord write = start("a", planWrite(row, Y));
    while (!write.isFinished()) {
      runForMillis(1);
    }
    cluster.getNodes(1).forEach(Member::losePower);
    assertThat(write.getError()).isNull();
    return write;
  }

  /** Jepsen's analysis of TiDB 2.1.7. */
  @Test
  void transactionWhoseReadChangedIsNotReplayed() {
    SessionRecord slow =
        start(
            "a",
            SessionPlan.create(
                Mode.COMMIT,
                Statement.create(Kind.GET, X),
                Statement.create(Kind.APPEND, X, Y).withDelay(SECONDS.toNanos(1))));
    runForMillis(200);
    run("b", planWrite(X));
    simulation.waitForSessions();

    assertFailedWith(slow, ClusterError.CONFLICT);
    assertThat(countCommittedWrites(X, Y)).containsExactly(1, 0);
  }

  @Test
  void queryThatLostALockDoesNotSeeHalfOfTheNextWriter() {
    assertLostLockHidesTheNextWriter(Kind.LOCK);
  }

  @Test
  void writerThatLostALockDoesNotSeeHalfOfTheNextWriter() {
    assertLostLockHidesTheNextWriter(Kind.APPEND);
  }

  private void assertLostLockHidesTheNextWriter(Kind firstOperation) {
    SessionRecord reader =
        start(
            "b",
            SessionPlan.create(
                Mode.COMMIT,
                Statement.create(firstOperation, X),
                Statement.create(Kind.LOCK, Y).withDelay(SECONDS.toNanos(4))));
    runForMillis(500);
    getNode(0, 0).losePower();
    runUntilSuccessful("c", planWrite(X, Y));
    runForMillis(5000);

    assertFailedWith(reader, ClusterError.CONFLICT);
    assertThat(reader.getObservations()).allMatch(read -> read.writeIds().length == 0);
  }

  @Test
  void deadlockAcrossShardsAbortsOneTransactionPromptly() {
    SessionRecord first = start("a", planWritesInOrder(X, Y));
    SessionRecord second = start("b", planWritesInOrder(Y, X));
    runForMillis(1500);

    assertFailedWith(first.isSuccessful() ? second : first, ClusterError.CONFLICT);
    assertThat(countCommittedWrites(X, Y)).containsExactly(1, 1);
  }

  private static SessionPlan planWritesInOrder(Row first, Row second) {
    return SessionPlan.create(
        Mode.COMMIT,
        Statement.create(Kind.APPEND, first),
        Statement.create(Kind.APPEND, second).withDelay(MILLISECONDS.toNanos(200)));
  }
}
