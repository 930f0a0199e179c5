package io.cellgate.simulation.workload;

import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.IsolationLevel;
import java.util.List;

/**
 * What a client intends to do in one session.
 *
 * @param token the position that the session must not read below, or 0
 * @param limitNanos the maximum staleness of a replica session, or a transaction's lock timeout
 * @param isolation REPEATABLE READ for a replica session
 */
public record SessionPlan(
    Mode mode, List<Statement> statements, long token, long limitNanos, IsolationLevel isolation) {
  /** How the session starts and ends. */
  public enum Mode {
    CUT,
    STRONG_CUT,
    /** One statement on replicas, whose batches are the plan's statements. */
    LATE_LOOKUPS,
    LONG_SNAPSHOT,
    /** A transaction whose last statement also commits. */
    AUTOCOMMIT,
    /** The same, but it first tries to commit that statement directly. */
    DIRECT_AUTOCOMMIT,
    COMMIT,
    ROLLBACK;

    public boolean isTransaction() {
      return this != CUT && this != STRONG_CUT && this != LATE_LOOKUPS && this != LONG_SNAPSHOT;
    }
  }

  /** Returns a plan with no token and the default limit. */
  public static SessionPlan create(Mode mode, Statement... statements) {
    return new SessionPlan(
        mode, List.of(statements), 0, Cluster.MAX_STALENESS_NANOS, IsolationLevel.REPEATABLE_READ);
  }

  public SessionPlan withToken(long newToken) {
    return new SessionPlan(mode, statements, newToken, limitNanos, isolation);
  }

  public SessionPlan withLimit(long newLimitNanos) {
    return new SessionPlan(mode, statements, token, newLimitNanos, isolation);
  }

  public SessionPlan withIsolation(IsolationLevel newIsolation) {
    return new SessionPlan(mode, statements, token, limitNanos, newIsolation);
  }
}
