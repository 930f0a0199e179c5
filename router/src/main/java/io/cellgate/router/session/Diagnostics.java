package io.cellgate.router.session;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.mysql.ConnectionBudget;
import io.cellgate.sql.Warning;
import io.cellgate.sql.Warnings;
import java.util.List;
import java.util.stream.Stream;

/**
 * MySQL's diagnostics area: the conditions and row counts of a connection's previous statement.
 * Every statement replaces the conditions when it ends, except those that only show them.
 */
final class Diagnostics {
  /** Enough for any error, so that it is shown even while the budget is used up. */
  private static final int UNRESERVED_BYTES = 2048;

  /** What the running statement has raised. */
  final Warnings current = new Warnings(this::tryReserveMemory);

  private final ConnectionBudget memoryBudget;
  private long reservedBytes;
  private long conditionBytes;
  private boolean isTruncated;
  private boolean isClosed;
  private List<Warning> conditions = List.of();
  private long warningCount;
  private long errorCount;
  private boolean keepsConditions;
  private long rowCount;
  private long foundRows;

  Diagnostics(ConnectionBudget memoryBudget) {
    this.memoryBudget = memoryBudget;
  }

  /** Makes the running statement, unless it fails, leave the previous one's conditions. */
  void keepConditions() {
    keepsConditions = true;
  }

  boolean isKeepingConditions() {
    return keepsConditions;
  }

  /**
   * Returns the warning count for the statement's OK or EOF packet.
   *
   * @param affectedRows the next value of ROW_COUNT(), which is -1 after a result set
   */
  long finishStatement(long affectedRows, boolean includesNotes) {
    long count = current.getCount() - (includesNotes ? 0 : current.getNoteCount());
    if (!keepsConditions) {
      warningCount = count;
      errorCount = 0;
      conditionBytes = current.getRetainedBytes();
      isTruncated = current.isTruncated();
      conditions =
          count == current.getCount()
              ? current.getRetained()
              : current.getRetained().stream()
                  .filter(warning -> warning.level() != Warning.Level.NOTE)
                  .toList();
    }
    keepsConditions = false;
    rowCount = affectedRows;
    current.clear();
    releaseMemoryAbove(computeChargedBytes(conditionBytes));
    return count;
  }

  void failStatement(DatabaseException error, boolean includesNotes) {
    current.add(Warning.Level.ERROR, error);
    keepsConditions = false;
    finishStatement(-1, includesNotes);
    errorCount = 1;
  }

  /** Forgets everything about the connection's earlier statements. */
  void reset() {
    current.clear();
    keepsConditions = false;
    finishStatement(0, true);
    foundRows = 0;
  }

  /** Releases all memory. Statements that outlast their connection reserve none. */
  void close() {
    isClosed = true;
    releaseMemoryAbove(0);
  }

  /**
   * Ends an incomplete list with condition 9002. As an error, it could make a driver that reads the
   * warnings of a committed write report that write as rolled back.
   */
  List<Warning> getConditions() {
    if (!isTruncated) {
      return conditions;
    }
    return Stream.concat(conditions.stream(), Stream.of(createTruncationWarning())).toList();
  }

  Warning createTruncationWarning() {
    DatabaseException cause =
        ClusterError.OVERLOADED.toException(
            "This list is incomplete: the router had no memory for all %d conditions"
                .formatted(warningCount));
    // An error is the last condition, so it is among those that were dropped.
    Warning.Level level = errorCount > 0 ? Warning.Level.ERROR : Warning.Level.WARNING;
    return new Warning(level, cause, 0);
  }

  /** Returns {@code @@warning_count}, which includes notes and errors. */
  long getWarningCount() {
    return warningCount;
  }

  long getErrorCount() {
    return errorCount;
  }

  long getRowCount() {
    return rowCount;
  }

  long getFoundRows() {
    return foundRows;
  }

  void setFoundRows(long foundRows) {
    this.foundRows = foundRows;
  }

  private boolean tryReserveMemory(long currentBytes) {
    long missingBytes =
        computeChargedBytes(conditionBytes) + computeChargedBytes(currentBytes) - reservedBytes;
    if (missingBytes <= 0) {
      return true;
    }
    boolean isGranted = !isClosed && memoryBudget.tryReserve(missingBytes);
    reservedBytes += isGranted ? missingBytes : 0;
    return isGranted;
  }

  private void releaseMemoryAbove(long byteCount) {
    if (reservedBytes > byteCount) {
      memoryBudget.release(reservedBytes - byteCount);
      reservedBytes = byteCount;
    }
  }

  private static long computeChargedBytes(long byteCount) {
    return Math.max(0, byteCount - UNRESERVED_BYTES);
  }
}
