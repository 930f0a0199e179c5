package io.cellgate.simulation.workload;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What one client session sent and got back. Times are the scheduler's. */
public final class SessionRecord {
  static final int WRITE_IDS_PER_SESSION = 4096;

  /** What the client may conclude about its writes. */
  public enum Outcome {
    /** The commit was never sent, or it failed with a definite error. */
    NOT_COMMITTED,
    UNKNOWN,
    COMMITTED
  }

  private final int id;
  private final String routerId;
  private final SessionPlan plan;
  private final long startTime;
  final List<Observation> observations = new ArrayList<>();

  /** The writes that a commit would make, by write id. */
  final NavigableMap<Integer, Row> writes = new TreeMap<>();

  final NavigableMap<Integer, Integer> statementsByFirstWriteId = new TreeMap<>();

  Outcome outcome = Outcome.NOT_COMMITTED;
  @Nullable DatabaseException error;
  long position;
  long commitTime = -1;
  long endTime = -1;
  boolean idleInTransaction;

  /** The maximum of {@link Gateway#undetectableNanos} when the session or a statement began. */
  long undetectableNanos;

  SessionRecord(int id, String routerId, SessionPlan plan, long startTime) {
    this.id = id;
    this.routerId = routerId;
    this.plan = plan;
    this.startTime = startTime;
  }

  public static int getSessionId(int writeId) {
    return writeId / WRITE_IDS_PER_SESSION;
  }

  public int getId() {
    return id;
  }

  public String getRouterId() {
    return routerId;
  }

  public SessionPlan getPlan() {
    return plan;
  }

  public long getStartTime() {
    return startTime;
  }

  /** Returns whether the client is between two statements of a transaction that can hold locks. */
  public boolean isIdleInTransaction() {
    return idleInTransaction;
  }

  public boolean isFinished() {
    return endTime >= 0;
  }

  /** Returns whether every statement, and the commit if there is one, succeeded. */
  public boolean isSuccessful() {
    return isFinished() && error == null;
  }

  /** Returns when the client got its last answer, which for a commit is the acknowledgement. */
  public long getEndTime() {
    return endTime;
  }

  /** Returns when the client sent its commit, or the statement that commits. */
  public long getCommitTime() {
    return commitTime;
  }

  /** Returns the index of the statement that made the write {@code writeId}. */
  public int getStatementIndex(int writeId) {
    return requireNonNull(statementsByFirstWriteId.floorEntry(writeId)).getValue();
  }

  public boolean isAcknowledgedBefore(long time) {
    return outcome == Outcome.COMMITTED && endTime < time;
  }

  public List<Observation> getObservations() {
    return observations;
  }

  public long getUndetectableNanos() {
    return undetectableNanos;
  }

  public Map<Integer, Row> getWrites() {
    return writes;
  }

  public Outcome getOutcome() {
    return outcome;
  }

  public @Nullable DatabaseException getError() {
    return error;
  }

  /** Returns the last token that the client received, or 0. */
  public long getPosition() {
    return position;
  }

  @Override
  public String toString() {
    return "session %d (%s on %s from %s to %s, token %d, position %d, %s%s)"
        .formatted(
            id,
            plan.mode().isTransaction() ? plan.mode() + " at " + plan.isolation() : plan.mode(),
            routerId,
            Scheduler.formatTime(startTime),
            isFinished() ? Scheduler.formatTime(endTime) : "no end",
            plan.token(),
            position,
            outcome,
            error == null ? "" : ", error " + error.getCode() + ": " + error.getMessage());
  }
}
