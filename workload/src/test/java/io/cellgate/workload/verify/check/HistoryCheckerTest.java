package io.cellgate.workload.verify.check;

import static io.cellgate.workload.verify.check.Anomaly.ABORTED_WRITE;
import static io.cellgate.workload.verify.check.Anomaly.CLUSTER_FAILURE;
import static io.cellgate.workload.verify.check.Anomaly.DEPENDENCY_CYCLE;
import static io.cellgate.workload.verify.check.Anomaly.DIRTY_READ;
import static io.cellgate.workload.verify.check.Anomaly.DIVERGENT_READ;
import static io.cellgate.workload.verify.check.Anomaly.FRACTURED_READ;
import static io.cellgate.workload.verify.check.Anomaly.INVALID_CONTENT;
import static io.cellgate.workload.verify.check.Anomaly.ISOLATED_WRITE;
import static io.cellgate.workload.verify.check.Anomaly.LOST_WRITE;
import static io.cellgate.workload.verify.check.Anomaly.MISSED_OWN_WRITE;
import static io.cellgate.workload.verify.check.Anomaly.MISSED_ROUTER_WRITE;
import static io.cellgate.workload.verify.check.Anomaly.NON_REPEATABLE_READ;
import static io.cellgate.workload.verify.check.Anomaly.OLDER_THAN_TOKEN;
import static io.cellgate.workload.verify.check.Anomaly.PARTIAL_COMMIT;
import static io.cellgate.workload.verify.check.Anomaly.STALE_PRIMARY_READ;
import static io.cellgate.workload.verify.check.Anomaly.STALE_REPLICA_READ;
import static io.cellgate.workload.verify.check.Anomaly.STALE_STRONG_READ;
import static io.cellgate.workload.verify.check.Anomaly.UNDOCUMENTED_ERROR;
import static io.cellgate.workload.verify.check.HistoryBuilder.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.workload.verify.check.HistoryBuilder.OperationBuilder;
import io.cellgate.workload.verify.history.Event;
import io.cellgate.workload.verify.history.Operation.Kind;
import io.cellgate.workload.verify.history.Operation.Outcome;
import io.cellgate.workload.verify.history.Step;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each anomaly is caught in a minimal history, and the legal history nearest to it passes. */
class HistoryCheckerTest {
  private static final long X = 0;
  private static final long Y = 1;

  private final HistoryBuilder history = new HistoryBuilder();

  @Test
  void acceptsEitherEffectOfAnUnknownOutcome() {
    history.beginWrite().append(X, 1).append(Y, 1).finish(Outcome.UNKNOWN, 9004);
    history.beginWrite().append(X, 2).append(Y, 2).finish(Outcome.UNKNOWN, 0);
    history.advanceClock(6000);
    history.beginRead().read(X).read(Y).commit();
    history.beginFinalRead().read(X, 2).read(Y, 2).commit();
    history.assertAnomalies();
  }

  @Test
  void findsLostWrite() {
    history.beginWrite().append(X, 1).commit();
    history.beginWrite().append(X, 2).commit();
    history.beginFinalRead().read(X, 2).commit();
    history.assertAnomalies(LOST_WRITE);
  }

  @Test
  void failsWithoutFinalRead() {
    history.beginWrite().append(X, 1).commit();
    history.assertAnomalies(LOST_WRITE, CLUSTER_FAILURE);
  }

  @Test
  void findsUnknownOutcomeThatTookEffectOnOneShard() {
    history.beginWrite().append(X, 1).append(Y, 1).finish(Outcome.UNKNOWN, 9004);
    history.beginFinalRead().read(X, 1).commit();
    history.beginFinalRead().read(Y).commit();
    history.assertAnomalies(PARTIAL_COMMIT);
  }

  @Test
  void findsWriteAcknowledgedByCutOffSite() {
    long startNanos = history.advanceClock(1);
    history.beginWrite().withSite("b").append(X, 1).commit();
    history.beginWrite().append(X, 2).commit();
    history.addFault(
        startNanos, List.of("a"), new Event.Isolation("a", startNanos, history.advanceClock(1)));
    history.beginWrite().append(X, 3).commit();
    history.beginFinalRead().read(X, 1, 2, 3).commit();
    assertThat(history.check().violations().getCounts()).containsEntry(ISOLATED_WRITE, 1);
  }

  @Test
  void findsFracturedReadEvenIfTheReaderFailsLater() {
    history.beginWrite().append(X, 1).append(Y, 1).commit();
    history.beginWrite().append(X, 2).commit();
    history.beginRead().read(X, 1, 2).read(Y).finish(Outcome.FAILED, 9001);
    history.beginFinalRead().read(X, 1, 2).read(Y, 1).commit();
    history.assertAnomalies(FRACTURED_READ, DEPENDENCY_CYCLE);
  }

  @Test
  void findsNonRepeatableRead() {
    OperationBuilder reader = history.beginRead().read(X);
    history.beginWrite().append(X, 1).commit();
    reader.read(X, 1).commit();
    history.beginFinalRead().read(X, 1).commit();
    history.assertAnomalies(NON_REPEATABLE_READ, DEPENDENCY_CYCLE);
  }

  @Test
  void findsReadOlderThanTheTokenOfAWrite() {
    int write = history.beginWrite().append(X, 1).commit();
    history.beginRead().read(X).commit();
    history.beginFinalRead().read(X, 1).commit();
    history.assertAnomalies();
    history.beginRead().withTokenOf(write).read(X).commit();
    history.assertAnomalies(OLDER_THAN_TOKEN);
  }

  @Test
  void findsReadOlderThanATokenThatCoversTheWriteIndirectly() {
    history.beginWrite().append(X, 1).commit();
    int first = history.beginRead().read(X, 1).commit();
    int second = history.beginRead().withTokenOf(first).read(Y).commit();
    history.beginRead().withTokenOf(second).read(X).commit();
    history.beginFinalRead().read(X, 1).commit();
    history.assertAnomalies(OLDER_THAN_TOKEN);
  }

  @Test
  void boundsTheStalenessOfEachStatementButOnlyTheStartOfALongSnapshot() {
    OperationBuilder snapshot = history.begin(Kind.LONG_SNAPSHOT);
    history.beginWrite().append(X, 1).commit();
    history.beginFinalRead().read(X, 1).commit();
    history.advanceClock(4900);
    history.beginRead().read(X).commit();
    OperationBuilder transaction = history.beginRead().read(Y);
    history.advanceClock(100);
    snapshot.read(X).commit();
    history.assertAnomalies();
    transaction.read(X).commit();
    history.begin(Kind.LONG_SNAPSHOT).read(X).commit();
    assertThat(history.check().violations().getCounts())
        .containsEntry(STALE_REPLICA_READ, 1)
        .containsEntry(STALE_STRONG_READ, 1);
  }

  @Test
  void appliesATighterBoundToAWriteBehindAnUnacknowledgedOne() {
    history.beginWrite().append(X, 1).finish(Outcome.UNKNOWN, 9004);
    history.beginWrite().append(X, 2).commit();
    history.advanceClock(600);
    history.beginRead().withMaxStaleness(500).read(X).commit();
    history.beginFinalRead().read(X, 1, 2).commit();
    history.assertAnomalies(STALE_REPLICA_READ);
  }

  @Test
  void findsStrongReadThatMissesAnEarlierWrite() {
    OperationBuilder concurrentReader = history.begin(Kind.STRONG_READ);
    history.beginWrite().append(X, 1).commit();
    concurrentReader.read(X).commit();
    history.beginFinalRead().read(X, 1).commit();
    history.assertAnomalies();
    history.begin(Kind.STRONG_READ).read(X).commit();
    history.assertAnomalies(STALE_STRONG_READ);
  }

  @Test
  void findsReadThatMissesAWriteOfItsRouterEvenInAFailover() {
    history.addFault(history.advanceClock(1), List.of(), null);
    history.beginWrite().withRouter("first").append(X, 1).commit();
    history.beginRead().withRouter("second").read(X).commit();
    history.beginFinalRead().read(X, 1).commit();
    history.assertAnomalies();
    history.beginRead().withRouter("first").read(X).commit();
    history.assertAnomalies(MISSED_ROUTER_WRITE);
  }

  @Test
  void findsPrimaryReadThatMissesAnEarlierWrite() {
    OperationBuilder concurrentReader = history.begin(Kind.PRIMARY_READ);
    history.beginWrite().append(X, 1).commit();
    concurrentReader.read(X).commit();
    history.beginFinalRead().read(X, 1).commit();
    history.assertAnomalies();
    history.begin(Kind.PRIMARY_READ).read(X).commit();
    history.assertAnomalies(STALE_PRIMARY_READ);
  }

  @Test
  void findsReadFromASecondPrimary() {
    history.beginWrite().append(X, 1).finish(Outcome.UNKNOWN, 9004);
    history.beginWrite().append(X, 2).commit();
    history.beginRead().read(X, 1).commit();
    history.beginFinalRead().read(X, 2).commit();
    history.assertAnomalies(DIVERGENT_READ);
  }

  @Test
  void findsEffectOfADefiniteError() {
    history.beginWrite().append(X, 1).finish(Outcome.FAILED, 9003);
    history.beginFinalRead().read(X, 1).commit();
    history.assertAnomalies(ABORTED_WRITE);
  }

  @Test
  void findsTemporaryEffectOfARollbackOrAnUndoneStatement() {
    history.beginWrite().append(X, 1).finish(Outcome.ROLLED_BACK);
    history.beginWrite().addStep(Step.Type.UNDONE_APPEND, createRow(Y, 1)).commit();
    history.beginRead().read(X, 1).read(Y, 1).commit();
    history.beginFinalRead().read(X).read(Y).commit();
    assertThat(history.check().violations().getCounts()).containsEntry(ABORTED_WRITE, 2);
  }

  @Test
  void findsReadBeforeTheCommit() {
    OperationBuilder writer = history.beginWrite().append(X, 1);
    history.beginRead().read(X, 1).commit();
    writer.commit();
    history.beginFinalRead().read(X, 1).commit();
    history.assertAnomalies(DIRTY_READ);
  }

  @Test
  void findsMissedOwnWrite() {
    history.beginWrite().append(X, 1).read(X, 1).append(X, 2).read(X, 1).commit();
    history.beginFinalRead().read(X, 1, 2).commit();
    history.assertAnomalies(MISSED_OWN_WRITE);
  }

  @Test
  void findsWriteAppliedTwiceInventedElementAndRepeatedRow() {
    history.beginWrite().append(X, 1).commit();
    history.beginRead().read(Y, 9).commit();
    history.beginRead().addStep(Step.Type.READ, createRow(Y), createRow(Y)).commit();
    history.beginFinalRead().read(X, 1, 1).commit();
    assertThat(history.check().violations().getCounts()).containsEntry(INVALID_CONTENT, 3);
  }

  @Test
  void findsWriteCycle() {
    OperationBuilder first = history.beginWrite().append(X, 1).append(Y, 1);
    history.beginWrite().append(X, 2).append(Y, 2).commit();
    first.commit();
    history.beginFinalRead().read(X, 1, 2).read(Y, 2, 1).commit();
    history.assertAnomalies(DEPENDENCY_CYCLE);
  }

  @Test
  void findsIntermediateRead() {
    history.beginWrite().append(X, 1).append(X, 2).commit();
    history.beginRead().read(X, 1).commit();
    history.beginFinalRead().read(X, 1, 2).commit();
    history.assertAnomalies(DEPENDENCY_CYCLE);
  }

  @Test
  void findsCircularInformationFlow() {
    OperationBuilder first = history.beginWrite().append(X, 1).read(Y, 1);
    history.beginWrite().append(Y, 1).read(X, 1).commit();
    first.commit();
    history.beginFinalRead().read(X, 1).read(Y, 1).commit();
    history.assertAnomalies(DEPENDENCY_CYCLE, DIRTY_READ);
  }

  @Test
  void findsLostUpdate() {
    OperationBuilder second = history.beginWrite().read(X);
    history.beginWrite().read(X).append(X, 1).commit();
    second.append(X, 2).commit();
    history.beginFinalRead().read(X, 1, 2).commit();
    history.assertAnomalies(DEPENDENCY_CYCLE);
    assertThat(history.check().violations().getExamples(DEPENDENCY_CYCLE).getFirst())
        .contains("#1 READ_WRITE #0", "#0 WRITE_WRITE #1");
  }

  @Test
  void findsLongFork() {
    history.beginWrite().append(X, 1).commit();
    history.beginWrite().append(Y, 1).commit();
    history.beginRead().read(X, 1).read(Y).commit();
    history.beginFinalRead().read(X, 1).read(Y, 1).commit();
    history.assertAnomalies();
    history.beginRead().read(X).read(Y, 1).commit();
    history.assertAnomalies(DEPENDENCY_CYCLE);
  }

  @Test
  void acceptsWriteSkew() {
    OperationBuilder first = history.beginWrite().read(X).read(Y);
    history.beginWrite().read(X).read(Y).append(Y, 1).commit();
    first.append(X, 1).commit();
    history.beginFinalRead().read(X, 1).read(Y, 1).commit();
    history.assertAnomalies();
  }

  @Test
  void findsCycleThroughManyOperations() {
    int previous = history.beginWrite().append(X, 1).commit();
    history.beginFinalRead().read(X, 1).commit();
    for (int i = 0; i < 50_000; i++) {
      previous = history.beginRead().withTokenOf(previous).commit();
    }
    history.beginRead().withMaxStaleness(Integer.MAX_VALUE).withTokenOf(previous).read(X).commit();
    history.assertAnomalies(OLDER_THAN_TOKEN);
  }

  @Test
  void findsUndocumentedErrorAndProcessExit() {
    history.beginRead().finish(Outcome.FAILED, 1105);
    history.addClusterFailure();
    history.assertAnomalies(UNDOCUMENTED_ERROR, CLUSTER_FAILURE);
  }

  @Test
  void permitsASchemaConflictExceptInALongSnapshot() {
    history.beginRead().finish(Outcome.FAILED, 1412);
    history.assertAnomalies();
    history.begin(Kind.LONG_SNAPSHOT).finish(Outcome.FAILED, 1412);
    history.assertAnomalies(UNDOCUMENTED_ERROR);
  }
}
