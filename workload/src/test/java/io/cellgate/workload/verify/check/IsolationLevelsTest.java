package io.cellgate.workload.verify.check;

import static io.cellgate.workload.verify.check.Anomaly.DEPENDENCY_CYCLE;
import static io.cellgate.workload.verify.check.Anomaly.DIRTY_READ;
import static io.cellgate.workload.verify.check.Anomaly.FRACTURED_READ;
import static io.cellgate.workload.verify.check.Anomaly.LOST_LOCK;
import static io.cellgate.workload.verify.check.Anomaly.NON_REPEATABLE_READ;
import static io.cellgate.workload.verify.check.Anomaly.READER_CONFLICT;
import static io.cellgate.workload.verify.check.Anomaly.STALE_PRIMARY_READ;
import static io.cellgate.workload.verify.check.HistoryBuilder.createRow;
import static io.cellgate.workload.verify.history.IsolationLevel.READ_COMMITTED;
import static io.cellgate.workload.verify.history.IsolationLevel.REPEATABLE_READ;
import static io.cellgate.workload.verify.history.IsolationLevel.SERIALIZABLE;

import io.cellgate.workload.verify.check.HistoryBuilder.OperationBuilder;
import io.cellgate.workload.verify.history.IsolationLevel;
import io.cellgate.workload.verify.history.Operation.Outcome;
import io.cellgate.workload.verify.history.Step;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each anomaly is reported at exactly the levels that exclude it. */
class IsolationLevelsTest {
  private static final long X = 0;
  private static final long Y = 1;

  private final HistoryBuilder history = new HistoryBuilder();

  @ParameterizedTest
  @EnumSource
  void findsWriteCycleAtEveryLevel(IsolationLevel level) {
    OperationBuilder first = begin(level).append(X, 1).append(Y, 1);
    begin(level).append(X, 2).append(Y, 2).commit();
    first.commit();
    history.beginFinalRead().read(X, 1, 2).read(Y, 2, 1).commit();
    history.assertAnomalies(DEPENDENCY_CYCLE);
  }

  @ParameterizedTest
  @EnumSource
  void findsCircularInformationFlowAtEveryLevel(IsolationLevel level) {
    OperationBuilder first = begin(level).append(X, 1).read(Y, 1);
    begin(level).append(Y, 1).read(X, 1).commit();
    first.commit();
    history.beginFinalRead().read(X, 1).read(Y, 1).commit();
    history.assertAnomalies(DEPENDENCY_CYCLE, DIRTY_READ);
  }

  @ParameterizedTest
  @EnumSource
  void findsFracturedStatementAtEveryLevel(IsolationLevel level) {
    begin(level).append(X, 1).append(Y, 1).finish(Outcome.UNKNOWN, 9004);
    begin(level).addStep(Step.Type.READ, createRow(X), createRow(Y, 1)).commit();
    history.beginFinalRead().read(X, 1).read(Y, 1).commit();
    history.assertAnomalies(FRACTURED_READ, DEPENDENCY_CYCLE);
  }

  @ParameterizedTest
  @EnumSource
  void findsStatementThatMissesThePreviousLockHolderAtEveryLevel(IsolationLevel level) {
    begin(level).append(X, 1).append(Y, 1).finish(Outcome.UNKNOWN, 9004);
    begin(level).append(X, 2).read(Y).commit();
    history.beginFinalRead().read(X, 1, 2).read(Y, 1).commit();
    history.assertAnomalies(DEPENDENCY_CYCLE);
  }

  @ParameterizedTest
  @EnumSource
  void permitsLostUpdateOnlyAtReadCommitted(IsolationLevel level) {
    OperationBuilder second = begin(level).read(X);
    begin(level).append(X, 1).finish(Outcome.UNKNOWN, 9004);
    second.append(X, 2).commit();
    history.beginFinalRead().read(X, 1, 2).commit();
    assertAnomaliesIf(level != READ_COMMITTED, DEPENDENCY_CYCLE);
  }

  @ParameterizedTest
  @EnumSource
  void permitsReadSkewOnlyAtReadCommitted(IsolationLevel level) {
    OperationBuilder reader = begin(level).read(X);
    begin(level).append(X, 1).append(Y, 1).finish(Outcome.UNKNOWN, 9004);
    reader.read(Y, 1).read(X, 1).commit();
    history.beginFinalRead().read(X, 1).read(Y, 1).commit();
    assertAnomaliesIf(
        level != READ_COMMITTED, FRACTURED_READ, NON_REPEATABLE_READ, DEPENDENCY_CYCLE);
  }

  @ParameterizedTest
  @EnumSource
  void findsWriteSkewOnAbsentRowsOnlyAtSerializable(IsolationLevel level) {
    OperationBuilder first = begin(level).read(X).read(Y);
    begin(level).read(X).read(Y).append(Y, 1).finish(Outcome.UNKNOWN, 9004);
    first.append(X, 1).finish(Outcome.UNKNOWN, 9004);
    history.beginFinalRead().read(X, 1).read(Y, 1).commit();
    assertAnomaliesIf(level == SERIALIZABLE, DEPENDENCY_CYCLE);
  }

  @ParameterizedTest
  @EnumSource
  void findsLostRangeLockExceptAtReadCommitted(IsolationLevel level) {
    OperationBuilder holder = begin(level).lock(X);
    begin(level).append(X, 1).commit();
    holder.commit();
    history.beginFinalRead().read(X, 1).commit();
    assertAnomaliesIf(level != READ_COMMITTED, LOST_LOCK);
  }

  @ParameterizedTest
  @EnumSource
  void findsLostRowLockOnlyIfItsHolderCommits(IsolationLevel level) {
    begin(level).append(X, 1).commit();
    OperationBuilder abortedHolder = begin(level).lock(X, 1);
    OperationBuilder committedHolder = begin(level).lock(X, 1);
    begin(level).append(X, 2).commit();
    abortedHolder.finish(Outcome.FAILED, 1213);
    history.beginFinalRead().read(X, 1, 2).commit();
    history.assertAnomalies();
    committedHolder.commit();
    history.assertAnomalies(LOST_LOCK);
  }

  @Test
  void requiresCurrentRowsFromEachReadCommittedStatement() {
    OperationBuilder repeatable = begin(REPEATABLE_READ).read(Y);
    OperationBuilder readCommitted = begin(READ_COMMITTED).read(Y);
    history.beginWrite().append(X, 1).commit();
    repeatable.read(X).commit();
    history.beginFinalRead().read(X, 1).commit();
    history.assertAnomalies();
    readCommitted.read(X).commit();
    history.assertAnomalies(STALE_PRIMARY_READ);
  }

  @Test
  void requiresOneCutFromReadCommittedOnReplicas() {
    OperationBuilder reader = history.beginRead().withIsolation(READ_COMMITTED).read(X);
    history.beginWrite().append(X, 1).commit();
    reader.read(X, 1).commit();
    history.beginFinalRead().read(X, 1).commit();
    history.assertAnomalies(NON_REPEATABLE_READ, DEPENDENCY_CYCLE);
  }

  @Test
  void findsConflictOfAReaderWithoutLocksOutsideFaults() {
    long faultStartNanos = history.advanceClock(1);
    begin(REPEATABLE_READ).read(X).finish(Outcome.FAILED, 1213);
    history.addFault(faultStartNanos, List.of(), null);
    history.advanceClock(4000);
    begin(SERIALIZABLE).read(X).finish(Outcome.FAILED, 1213);
    begin(REPEATABLE_READ).read(X).lock(Y).finish(Outcome.FAILED, 1213);
    history.assertAnomalies();
    begin(REPEATABLE_READ).read(X).finish(Outcome.FAILED, 1213);
    history.assertAnomalies(READER_CONFLICT);
  }

  private OperationBuilder begin(IsolationLevel level) {
    return history.beginWrite().withIsolation(level);
  }

  private void assertAnomaliesIf(boolean condition, Anomaly... expected) {
    history.assertAnomalies(condition ? expected : new Anomaly[0]);
  }
}
