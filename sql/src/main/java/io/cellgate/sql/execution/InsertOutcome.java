package io.cellgate.sql.execution;

import io.cellgate.sql.program.InsertProgram;
import io.cellgate.sql.program.InsertResult;
import io.cellgate.sql.program.InsertResult.Action;
import io.cellgate.sql.program.InsertResult.Conflict;
import io.cellgate.sql.program.InsertResult.Failure;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Combines what the shards did with an INSERT's rows into what MySQL reports, row by row. */
final class InsertOutcome {
  private final int rowCount;
  private final Map<Integer, Conflict> conflictsByIndex = new HashMap<>();
  private final Set<Long> assignedIds = new HashSet<>();
  private @Nullable Failure failure;

  /** {@code failure} is that of a row which the router could not compute. */
  InsertOutcome(int rowCount, @Nullable Failure failure) {
    this.rowCount = rowCount;
    this.failure = failure;
  }

  void add(InsertResult result) {
    result
        .conflicts()
        .forEach(conflict -> conflictsByIndex.put(conflict.rowNumber() - 1, conflict));
    assignedIds.addAll(result.unclaimedIds());
    Failure other = result.failure();
    if (other != null && (failure == null || other.rowNumber() < failure.rowNumber())) {
      failure = other;
    }
  }

  /** Returns the error of the first row that failed. */
  @Nullable Failure getFailure() {
    return failure;
  }

  int getLastReachedIndex() {
    return (failure == null ? rowCount : failure.rowNumber()) - 1;
  }

  boolean isInserted(int index) {
    Conflict conflict = conflictsByIndex.get(index);
    return (failure == null || index < getLastReachedIndex())
        && (conflict == null || conflict.action() == Action.REPLACED);
  }

  /** Returns whether the row ran before any failure, and was not inserted. */
  boolean isSkipped(int index) {
    return (failure == null || index < getLastReachedIndex()) && !isInserted(index);
  }

  /** Returns whether the row was skipped for an existing row with its AUTO_INCREMENT value. */
  boolean isSkippedForItsId(int index) {
    Conflict conflict = conflictsByIndex.get(index);
    return conflict != null && conflict.hasEqualIds() && isSkipped(index);
  }

  /** Returns whether the row was a duplicate, whose update resulted in the value {@code id}. */
  boolean isUpdatedTo(int index, long id) {
    Conflict conflict = conflictsByIndex.get(index);
    return conflict != null
        && (conflict.action() == Action.UPDATED || conflict.action() == Action.UNCHANGED)
        && conflict.id() == id;
  }

  /** Returns the new value that the row's update has stored, or 0. */
  long getAssignedId(int index) {
    Conflict conflict = conflictsByIndex.get(index);
    return conflict != null
            && conflict.action() == Action.UPDATED
            && assignedIds.contains(conflict.id())
        ? conflict.id()
        : 0;
  }

  private boolean isRejected(int index) {
    Conflict conflict = conflictsByIndex.get(index);
    return conflict != null && conflict.action() == Action.REJECTED;
  }

  long getHighestUpdatedId() {
    return conflictsByIndex.values().stream()
        .filter(conflict -> conflict.action() == Action.UPDATED)
        .mapToLong(Conflict::id)
        .reduce(0, Math::max);
  }

  /** {@code ids} is null unless the table has a visible AUTO_INCREMENT column. */
  StatementResult toResult(@Nullable InsertIds ids, InsertProgram program, boolean hasQuery) {
    long writtenCount = rowCount;
    long deletedCount = 0;
    long updatedCount = 0;
    long matchedCount = 0;
    long rejectedCount = 0;
    for (Conflict conflict : conflictsByIndex.values()) {
      Action action = conflict.action();
      writtenCount -= action == Action.UPDATED || action == Action.REPLACED ? 0 : 1;
      deletedCount += conflict.deletedCount();
      updatedCount += action == Action.UPDATED ? 1 : 0;
      rejectedCount += action == Action.REJECTED ? 1 : 0;
      matchedCount +=
          action == Action.REJECTED || action == Action.IGNORED || action == Action.REPLACED
              ? 0
              : 1;
    }
    long generatedId = ids == null ? 0 : ids.findFirstGeneratedId(this);
    long insertId = generatedId;
    // For an upsert from a query, MySQL resets each row before it reads the value.
    boolean reportsLastId = generatedId == 0 && !(hasQuery && program.update() != null);
    if (ids != null && reportsLastId && writtenCount > 0 && failure == null) {
      int lastIndex = rowCount - 1;
      while (hasQuery && isRejected(lastIndex)) {
        lastIndex--;
      }
      Conflict lastConflict = conflictsByIndex.get(lastIndex);
      insertId =
          lastConflict == null || lastConflict.action() == Action.IGNORED
              ? ids.getId(lastIndex)
              : lastConflict.id();
    }
    long ignoredCount = rowCount - writtenCount - rejectedCount;
    StatementResult.InsertCounts counts =
        !program.isStrict()
            ? new StatementResult.InsertCounts(rowCount - rejectedCount, ignoredCount, ignoredCount)
            : new StatementResult.InsertCounts(
                rowCount, deletedCount + updatedCount, deletedCount + matchedCount);
    return new StatementResult(
        writtenCount + deletedCount + updatedCount,
        writtenCount + deletedCount + matchedCount,
        insertId,
        generatedId != 0,
        rowCount > 1 || hasQuery ? counts : null);
  }
}
