package io.cellgate.sql.execution;

import io.cellgate.sql.ast.Statement;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a statement.
 *
 * @param matchedRows what CLIENT_FOUND_ROWS reports as affected; for a query, FOUND_ROWS()
 * @param lastInsertId for the OK packet, or 0
 * @param idGenerated whether {@code lastInsertId} also becomes the value of LAST_INSERT_ID()
 * @param insertCounts null unless the statement is an INSERT or REPLACE of several rows
 */
public record StatementResult(
    long affectedRows,
    long matchedRows,
    long lastInsertId,
    boolean idGenerated,
    @Nullable InsertCounts insertCounts) {
  /** {@code matchedDuplicates} replaces {@code duplicates} under CLIENT_FOUND_ROWS. */
  public record InsertCounts(long records, long duplicates, long matchedDuplicates) {}

  StatementResult(long affectedRows, long matchedRows, long lastInsertId, boolean idGenerated) {
    this(affectedRows, matchedRows, lastInsertId, idGenerated, null);
  }

  static StatementResult ofQuery(long rowCount) {
    return ofModification(0, rowCount);
  }

  static StatementResult ofModification(long changedRows, long matchedRows) {
    return new StatementResult(changedRows, matchedRows, 0, false);
  }

  /** Returns the text of the OK packet, which some drivers parse. */
  public String formatInfo(Statement statement, boolean reportsFoundRows, long warningCount) {
    if (statement instanceof Statement.Update) {
      return "Rows matched: "
          + matchedRows
          + "  Changed: "
          + affectedRows
          + "  Warnings: "
          + warningCount;
    }
    if (insertCounts == null) {
      return "";
    }
    if (statement instanceof Statement.Insert insert && insert.file() != null) {
      boolean replaces = insert.mode() == Statement.Insert.Mode.REPLACE;
      return "Records: %d  Deleted: %d  Skipped: %d  Warnings: %d"
          .formatted(
              insertCounts.records,
              replaces ? insertCounts.duplicates : 0,
              replaces ? 0 : insertCounts.duplicates,
              warningCount);
    }
    long duplicates = reportsFoundRows ? insertCounts.matchedDuplicates : insertCounts.duplicates;
    return "Records: "
        + insertCounts.records
        + "  Duplicates: "
        + duplicates
        + "  Warnings: "
        + warningCount;
  }
}
