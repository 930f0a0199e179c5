package io.cellgate.router.session;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.Warning;
import io.cellgate.sql.Warnings;
import java.util.List;

/**
 * MySQL's diagnostics area: the conditions and row counts of a connection's previous statement.
 * Every statement replaces the conditions when it ends, except those that only show them.
 */
final class Diagnostics {
  /** What the running statement has raised. */
  final Warnings current = new Warnings();

  private List<Warning> conditions = List.of();
  private long warningCount;
  private long errorCount;
  private boolean keepsConditions;
  private long rowCount;
  private long foundRows;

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

  List<Warning> getConditions() {
    return conditions;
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
}
