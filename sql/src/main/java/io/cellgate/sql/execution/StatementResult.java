package io.cellgate.sql.execution;

import io.cellgate.sql.program.WriteResult;

/**
 * The outcome of a statement.
 *
 * @param matchedRows what CLIENT_FOUND_ROWS reports as affected; for a query, its row count
 * @param lastInsertId for the OK packet, or 0
 * @param idGenerated whether {@code lastInsertId} also becomes the value of LAST_INSERT_ID()
 */
public record StatementResult(
    long affectedRows, long matchedRows, long lastInsertId, boolean idGenerated) {
  static StatementResult ofQuery(long rowCount) {
    return new StatementResult(0, rowCount, 0, false);
  }

  static StatementResult ofWrite(WriteResult result) {
    boolean idGenerated = result.generatedId() != 0;
    return new StatementResult(
        result.affectedRows(),
        result.matchedRows(),
        idGenerated ? result.generatedId() : result.explicitId(),
        idGenerated);
  }
}
