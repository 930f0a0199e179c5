package io.cellgate.sql.catalog;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.TextFormat;
import java.util.stream.Collectors;

/** Error 1062, which both writes and index backfills report. */
public final class DuplicateKeyError {
  private DuplicateKeyError() {}

  public static DatabaseException create(TableDefinition table, IndexDefinition violated, Row row) {
    IndexDefinition index = violated.isHidden() ? table.getDeclaredPrimaryKey() : violated;
    String entry =
        index.columns().stream()
            .filter(column -> index.readValue(table, row, column) != null)
            .map(column ->
                TextFormat.formatString(
                    index.getColumn(table, column).type(),
                    requireNonNull(index.readValue(table, row, column))))
            .collect(Collectors.joining("-"));
    return SqlError.DUPLICATE_KEY.toException(
        "Duplicate entry '%.192s' for key '%s.%s'"
            .formatted(entry, table.name(), StagedIndexes.getFinalName(table, index)));
  }
}
