package io.cellgate.workload.verify.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A transaction that counts the entries of one payment or job under a guard, and adds an entry.
 *
 * @param subjectId the payment or job, or {@link #NONE} if the transaction ended before it had one
 * @param entryId the primary key of its entry, which no other transaction uses
 * @param observedCount how many entries it found before its own, or {@link #NONE}
 */
public record GuardedWrite(
    Guard guard,
    IsolationLevel isolation,
    long subjectId,
    long entryId,
    int observedCount,
    long startNanos,
    long endNanos,
    Operation.Outcome outcome,
    Operation.@Nullable Failure error)
    implements GuardEvent {
  public static final int NONE = -1;

  /** How a transaction keeps others from changing what it has counted. */
  public enum Guard {
    /** {@code FOR UPDATE} on the payment. */
    PARENT_LOCK(IsolationLevel.READ_COMMITTED),
    /** An UPDATE of the payment that changes nothing. */
    PARENT_UPDATE(IsolationLevel.READ_COMMITTED),
    /** {@code FOR SHARE} on the payment, which must be open. It counts nothing. */
    SHARED_PARENT_LOCK(IsolationLevel.READ_COMMITTED),
    /** Closes a payment that {@link #SHARED_PARENT_LOCK} guards, so its count is final. */
    CLOSE_PARENT(IsolationLevel.READ_COMMITTED),
    /** {@code FOR UPDATE} on the entries, with no lock on the payment. */
    RANGE_LOCK(IsolationLevel.REPEATABLE_READ),
    SHARED_RANGE_LOCK(IsolationLevel.REPEATABLE_READ),
    /** No lock clause, so write skew on a predicate would break it. */
    SERIALIZABLE_RANGE(IsolationLevel.SERIALIZABLE),
    /** Sums several counters and raises one, so write skew on rows would break it. */
    SERIALIZABLE_ROWS(IsolationLevel.SERIALIZABLE),
    /** Creates a job and its first entry. A worker adds the second and last. */
    ENQUEUE(IsolationLevel.READ_COMMITTED),
    SKIP_LOCKED(IsolationLevel.READ_COMMITTED),
    NOWAIT(IsolationLevel.READ_COMMITTED);

    private final IsolationLevel minIsolation;

    Guard(IsolationLevel minIsolation) {
      this.minIsolation = minIsolation;
    }

    /** Returns the lowest level at which InnoDB guarantees this guard. */
    public IsolationLevel getMinIsolation() {
      return minIsolation;
    }

    public boolean isForJobs() {
      return this == ENQUEUE || this == SKIP_LOCKED || this == NOWAIT;
    }
  }

  /** The entries that exist after the run, when the workers have found the job queue empty. */
  public record FinalEntries(List<Long> entryIds) implements GuardEvent {}
}
