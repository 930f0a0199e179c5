package io.cellgate.simulation.check;

import io.cellgate.simulation.runtime.InvariantViolation;
import io.cellgate.simulation.workload.Observation;
import io.cellgate.simulation.workload.Row;
import io.cellgate.simulation.workload.SessionRecord;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The history joined with the final state, in which each row lists its writes in commit order. */
public final class VersionOrder {
  private static final int[] NO_WRITES = {};

  private final List<SessionRecord> sessions;
  private final Map<Row, int[]> finalRows = new LinkedHashMap<>();
  private final Map<Integer, Integer> versionsByWriteId = new HashMap<>();
  private final BitSet effectiveSessionIds = new BitSet();

  /** Takes the final state from {@code audit}, a session that read every row after the others. */
  public VersionOrder(List<SessionRecord> sessions, SessionRecord audit) {
    this.sessions = sessions;
    for (Observation observation : audit.getObservations()) {
      int[] writeIds = observation.writeIds();
      finalRows.put(observation.row(), writeIds);
      for (int version = 0; version < writeIds.length; version++) {
        SessionRecord writer = getWriter(writeIds[version]);
        if (versionsByWriteId.put(writeIds[version], version) != null) {
          throw new InvariantViolation(
              "ExactlyOnce", "a write of " + writer + " was applied twice");
        }
        effectiveSessionIds.set(writer.getId());
      }
    }
  }

  List<SessionRecord> getSessions() {
    return sessions;
  }

  Map<Row, int[]> getFinalRows() {
    return finalRows;
  }

  int[] getFinalWrites(Row row) {
    return finalRows.getOrDefault(row, NO_WRITES);
  }

  SessionRecord getWriter(int writeId) {
    return sessions.get(SessionRecord.getSessionId(writeId));
  }

  /** Returns the index of {@code writeId} in its final row, or -1 if it is in none. */
  int findVersion(int writeId) {
    return versionsByWriteId.getOrDefault(writeId, -1);
  }

  /** Returns whether any write of {@code session} is in the final state. */
  boolean hasEffect(SessionRecord session) {
    return effectiveSessionIds.get(session.getId());
  }

  boolean isCommitted(SessionRecord session) {
    return session.getOutcome() == SessionRecord.Outcome.COMMITTED || hasEffect(session);
  }

  /** Returns a session other than {@code reader} whose write the read missed and that matches. */
  @Nullable SessionRecord findMissedWriter(
      SessionRecord reader, Observation read, Predicate<SessionRecord> condition) {
    int[] writeIds = getFinalWrites(read.row());
    for (int version = read.writeIds().length; version < writeIds.length; version++) {
      SessionRecord writer = getWriter(writeIds[version]);
      if (writer.getId() != reader.getId() && condition.test(writer)) {
        return writer;
      }
    }
    return null;
  }
}
