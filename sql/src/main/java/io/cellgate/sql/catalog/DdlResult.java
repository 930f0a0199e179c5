package io.cellgate.sql.catalog;

import io.cellgate.sql.Warnings;
import io.cellgate.sql.ast.DdlStatement;

/**
 * The outcome of a DDL statement.
 *
 * @param position that of a cut which includes the statement
 */
public record DdlResult(long position, long affectedRows, Warnings warnings) {
  /** Returns the text of the OK packet. No statement copies rows, so its counts are 0. */
  public static String formatInfo(DdlStatement statement, long warningCount) {
    boolean hasInfo =
        statement instanceof DdlStatement.AlterTable alter
            && !alter.alterations().stream()
                .allMatch(clause ->
                    clause instanceof DdlStatement.RenameTo
                        || clause instanceof DdlStatement.ToggleKeys);
    return hasInfo ? "Records: 0  Duplicates: 0  Warnings: " + warningCount : "";
  }
}
