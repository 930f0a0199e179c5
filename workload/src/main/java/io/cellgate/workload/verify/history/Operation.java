package io.cellgate.workload.verify.history;

import io.cellgate.workload.client.SqlErrors;
import java.sql.SQLException;
import java.util.List;

/**
 * One transaction or autocommit statement, as its client saw it. Its index is the number of
 * operations before it in the history.
 *
 * @param site the site of the router that was asked
 * @param router the address of that router, or empty if it used none
 * @param startNanos before its first statement was sent; for one never sent, its intended start
 * @param endNanos after its last response arrived
 * @param maxStalenessNanos the connection's {@code max_staleness}
 * @param tokenSources the indexes of earlier operations that the connection's token covers
 * @param errors every error that it got. The last one ended it, unless it succeeded
 */
public record Operation(
    Kind kind,
    IsolationLevel isolation,
    String site,
    String router,
    long startNanos,
    long endNanos,
    long maxStalenessNanos,
    List<Integer> tokenSources,
    List<Step> steps,
    Outcome outcome,
    List<Failure> errors)
    implements Event {
  public enum Kind {
    REPLICA_READ,
    REPLICA_TRANSACTION,
    /** A statement or read-only transaction with {@code read_mode = 'strong'}. */
    STRONG_READ,
    LONG_SNAPSHOT,
    PRIMARY_READ,
    AUTOCOMMIT_WRITE,
    WRITE_TRANSACTION,
    /** An autocommit append that measures a shard's outage, and counts for no availability. */
    SHARD_SWEEP,
    /** Builds a new secondary index, then drops the old one. */
    INDEX_REBUILD,
    /** A read of every list by {@code cellgate export}, which uses no router. */
    EXPORT,
    /** A replica read after the load and the faults have ended. */
    FINAL_REPLICA_READ,
    /** A primary read after all else, which defines the order of each list. */
    FINAL_PRIMARY_READ;

    public boolean isWrite() {
      return this == AUTOCOMMIT_WRITE || this == WRITE_TRANSACTION || this == SHARD_SWEEP;
    }

    /** Returns whether it must see every write that was acknowledged before it began. */
    public boolean isStrong() {
      return this == STRONG_READ || this == LONG_SNAPSHOT;
    }

    public boolean isOnPrimaries() {
      return isWrite() || this == PRIMARY_READ || this == FINAL_PRIMARY_READ;
    }
  }

  public enum Outcome {
    SUCCEEDED,
    /** The client chose to roll back, or its INSERT met an existing list. */
    ROLLED_BACK,
    /** It got an error that promises no effect, or it never sent its commit. */
    FAILED,
    UNKNOWN;

    public boolean mayHaveEffect() {
      return this == SUCCEEDED || this == UNKNOWN;
    }
  }

  /** A server's error code, or {@link #NO_RESPONSE}. */
  public record Failure(int code, String message) {
    public static final int NO_RESPONSE = 0;
    public static final int CONFLICT = 1213;
    public static final int OUTCOME_UNKNOWN = 9004;
    private static final int TABLE_CHANGED = 1412;

    public static Failure fromException(SQLException error) {
      return new Failure(
          Math.max(SqlErrors.getCauseCode(error), NO_RESPONSE), String.valueOf(error.getMessage()));
    }

    /** Returns whether it promises that a commit had no effect. */
    public boolean isDefinite() {
      return code != NO_RESPONSE && code != OUTCOME_UNKNOWN;
    }

    /** Returns whether another client of the run caused it, by a write or an index build. */
    public boolean isConflict() {
      return code == CONFLICT || code == TABLE_CHANGED;
    }
  }

  /** Returns whether a client was told that this operation's appends are saved. */
  public boolean isAcknowledgedWrite() {
    return outcome == Outcome.SUCCEEDED && !listRows(Step.Type.APPEND).isEmpty();
  }

  /** Returns whether each statement has its own snapshot. On replicas, no level has that. */
  public boolean hasStatementSnapshots() {
    return isolation == IsolationLevel.READ_COMMITTED && kind.isOnPrimaries();
  }

  /** Returns whether {@code step} reads current rows, and keeps them locked until the commit. */
  public boolean isLockingRead(Step step) {
    return step.type() == Step.Type.LOCKING_READ
        || (isolation == IsolationLevel.SERIALIZABLE && kind == Kind.WRITE_TRANSACTION);
  }

  /** Returns whether it has only read, at a level and with statements that take no lock. */
  public boolean isLockFree() {
    return !steps.isEmpty()
        && steps.stream()
            .allMatch(step -> step.type() == Step.Type.READ || step.type() == Step.Type.COMMIT)
        && (isolation != IsolationLevel.SERIALIZABLE || !kind.isOnPrimaries());
  }

  public List<Step.Row> listRows(Step.Type type) {
    return steps.stream()
        .filter(step -> step.type() == type)
        .flatMap(step -> step.rows().stream())
        .toList();
  }
}
