package io.cellgate.simulation.workload;

import static io.cellgate.simulation.workload.SessionRecord.Outcome.COMMITTED;
import static io.cellgate.simulation.workload.SessionRecord.Outcome.NOT_COMMITTED;
import static io.cellgate.simulation.workload.SessionRecord.Outcome.UNKNOWN;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.simulation.check.HistoryInvariant;
import io.cellgate.simulation.check.VersionOrder;
import io.cellgate.simulation.runtime.InvariantViolation;
import io.cellgate.simulation.workload.SessionPlan.Mode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each checker rejects a minimal history with its anomaly. Times are in seconds. */
final class HistoryInvariantTest {
  private static final Row X = new Row(0, 0);
  private static final Row Y = new Row(1, 0);

  private final List<SessionRecord> sessions = new ArrayList<>();
  private final Map<Row, List<SessionRecord>> finalWriters = new LinkedHashMap<>();
  private IsolationLevel isolation = IsolationLevel.REPEATABLE_READ;

  @Test
  void acceptsStaleReadWithinBoundAndUnknownOutcomes() {
    SessionRecord first = commit(0, 10, X, Y);
    SessionRecord second = commit(1, 20, X);
    second.outcome = UNKNOWN;
    commit(1, 30, Y).outcome = UNKNOWN;
    finalWriters.get(Y).removeLast();
    SessionRecord reader = start(Mode.CUT, 4, 10, 15);
    read(reader, X, first);
    read(reader, Y, first);
    check();
  }

  @Test
  void rejectsLostWrite() {
    commit(0, 10, X);
    finalWriters.clear();
    assertViolates("AcknowledgedWritesSurvive");
  }

  @Test
  void rejectsEffectOfDefiniteError() {
    commit(0, 10, X).outcome = NOT_COMMITTED;
    assertViolates("DefiniteErrorsHaveNoEffect");
  }

  @Test
  void rejectsWriteAppliedTwice() {
    SessionRecord writer = commit(0, 10, X);
    finalWriters.get(X).add(writer);
    assertViolates("ExactlyOnce");
  }

  @Test
  void rejectsReadOfDiscardedWrite() {
    SessionRecord writer = commit(0, 10, X);
    writer.outcome = UNKNOWN;
    finalWriters.clear();
    read(start(Mode.CUT, 1, 0, 10), X, writer);
    assertViolates("ReadsSeeOnlyCommittedWrites");
  }

  @Test
  void rejectsFracturedRead() {
    SessionRecord writer = commit(0, 10, X, Y);
    SessionRecord reader = start(Mode.CUT, 1, 0, 10);
    read(reader, X, writer);
    read(reader, Y);
    assertViolates("AtomicVisibility");
  }

  @Test
  void rejectsReadBelowToken() {
    commit(0, 10, X);
    read(start(Mode.CUT, 1, 10, 10), X);
    assertViolates("TokenOrder");
  }

  @Test
  void rejectsReadStalerThanBound() {
    commit(0, 10, X);
    read(start(Mode.CUT, 6, 0, 5), X);
    assertViolates("BoundedStaleness");
  }

  @Test
  void rejectsStalePrimaryRead() {
    commit(0, 10, X);
    read(start(Mode.ROLLBACK, 1, 0, 5), X);
    assertViolates("PrimaryReadRecency");
  }

  @Test
  void rejectsPagedLockingScanThatMissesAnAcknowledgedRow() {
    commit(0, 10, X);
    isolation = IsolationLevel.READ_COMMITTED;
    SessionRecord reader = start(Mode.ROLLBACK, 1, 0, 10);
    reader.observations.add(
        new Observation(X, new int[0], Operation.Kind.SCAN_FOR_UPDATE, 0, reader.getStartTime()));
    assertViolates("PrimaryReadRecency");
  }

  @Test
  void rejectsLongFork() {
    SessionRecord writerOfX = commit(0, 10, X);
    SessionRecord writerOfY = commit(0, 10, Y);
    SessionRecord first = start(Mode.CUT, 1, 0, 10);
    read(first, X, writerOfX);
    read(first, Y);
    SessionRecord second = start(Mode.CUT, 1, 0, 10);
    read(second, X);
    read(second, Y, writerOfY);
    assertViolates("SnapshotIsolation");
  }

  @Test
  void rejectsCutThatOmitsCommitBelowItsPosition() {
    commit(0, 10, X);
    read(start(Mode.CUT, 1, 0, 10), X);
    assertViolates("ConsistentCut");
  }

  @Test
  void rejectsCutThatMissesAWriteOfItsRouter() {
    commit(0, 10, X);
    SessionRecord reader = start(Mode.CUT, 1, 0, 5);
    read(reader, X);
    assertViolates("RouterWriteRecency");
  }

  @Test
  void rejectsStrongReadThatMissesAnAcknowledgedWrite() {
    commit(0, 10, X);
    read(start(Mode.STRONG_CUT, 1, 0, 5), X);
    assertViolates("StrongReadRecency");
  }

  @ParameterizedTest
  @CsvSource({
    "READ_COMMITTED,",
    "REPEATABLE_READ, SnapshotIsolation",
    "SERIALIZABLE, SnapshotIsolation"
  })
  void permitsLostUpdateOnlyAtReadCommitted(IsolationLevel level, String invariant) {
    isolation = level;
    commit(0, 10, X);
    read(commit(0, 20, X), X);
    assertViolates(invariant);
  }

  @ParameterizedTest
  @CsvSource({"READ_COMMITTED,", "REPEATABLE_READ,", "SERIALIZABLE, Serializability"})
  void rejectsWriteSkewOnlyAtSerializable(IsolationLevel level, String invariant) {
    isolation = level;
    read(commit(0, 10, X), Y);
    read(commit(0, 20, Y), X);
    assertViolates(invariant);
  }

  @Test
  void rejectsStatementWithAnOlderSnapshotThanTheOneBeforeAtReadCommitted() {
    isolation = IsolationLevel.READ_COMMITTED;
    SessionRecord writer = commit(1, 10, X, Y);
    SessionRecord reader = start(Mode.ROLLBACK, 0, 0, 10);
    read(reader, Y);
    read(reader, X, writer);
    check();
    read(reader, Y);
    assertViolates("ReadCommitted");
  }

  @ParameterizedTest
  @CsvSource({"READ_COMMITTED,", "REPEATABLE_READ, LocksLastUntilCommit"})
  void rejectsCommitAfterAnInsertIntoALockedRange(IsolationLevel level, String invariant) {
    isolation = level;
    SessionRecord holder = commit(0, 5);
    addObservation(holder, 0, Operation.Kind.SCAN_FOR_SHARE, X);
    commit(1, 10, X);
    holder.commitTime = SECONDS.toNanos(2);
    assertViolates(invariant);
  }

  private SessionRecord start(Mode mode, int time, long token, long position) {
    SessionRecord session =
        new SessionRecord(
            sessions.size(),
            "router",
            SessionPlan.create(mode).withToken(token).withIsolation(isolation),
            SECONDS.toNanos(time));
    session.endTime = session.getStartTime();
    session.position = position;
    sessions.add(session);
    return session;
  }

  private SessionRecord commit(int time, long position, Row... rows) {
    SessionRecord session = start(Mode.COMMIT, time, 0, position);
    session.outcome = COMMITTED;
    session.statementsByFirstWriteId.put(0, Integer.MAX_VALUE);
    for (Row row : rows) {
      session.writes.put(getWriteId(session, row), row);
      finalWriters.computeIfAbsent(row, _ -> new ArrayList<>()).add(session);
    }
    return session;
  }

  /** Adds a statement that reads {@code row} without a lock. */
  private static void read(SessionRecord reader, Row row, SessionRecord... writers) {
    addObservation(reader, reader.observations.size(), Operation.Kind.GET, row, writers);
  }

  private static void addObservation(
      SessionRecord reader,
      int statementIndex,
      Operation.Kind kind,
      Row row,
      SessionRecord... writers) {
    int[] writeIds = Arrays.stream(writers).mapToInt(writer -> getWriteId(writer, row)).toArray();
    reader.observations.add(
        new Observation(row, writeIds, kind, statementIndex, reader.getStartTime()));
  }

  private static int getWriteId(SessionRecord session, Row row) {
    return session.getId() * SessionRecord.WRITE_IDS_PER_SESSION + row.shard();
  }

  private void check() {
    SessionRecord audit = start(Mode.ROLLBACK, 100, 0, 100);
    finalWriters.forEach((row, writers) -> read(audit, row, writers.toArray(SessionRecord[]::new)));
    HistoryInvariant.checkAll(new VersionOrder(sessions, audit));
  }

  /** Asserts that every invariant holds if {@code invariant} is null. */
  private void assertViolates(String invariant) {
    if (invariant == null) {
      check();
      return;
    }
    assertThatThrownBy(this::check)
        .isInstanceOf(InvariantViolation.class)
        .hasMessageStartingWith(invariant + ": ");
  }
}
