package io.cellgate.sql.schema;

import io.cellgate.core.error.DatabaseException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.Warnings;
/**
 * Computes generated columns. Every write stores them, VIRTUAL ones too. A row that was written
 * before its column was defined computes the value when it is read.
 */
public final class GeneratedColumns {
  private GeneratedColumns() {}

  /** Sets the generated columns in {@code values}. Each reads only earlier generated columns. */
  public static void fillValues(List<ColumnDefinition> columns, @Nullable Object[] values) {
    for (int index = 0; index < values.length; index++) {
      if (columns.get(index).isGenerated()) {
        values[index] = computeValue(columns, columns.get(index), Row.of(values));
      }
    }
  }

  static @Nullable Object computeValue(List<ColumnDefinition> columns, ColumnDefinition column, Row row) {
    return column.convertValue(column.getGeneration().evaluate(columns, column.type(), row));
  }

  /** Raises no warning, and returns null for a value that fails the column's schema job. */
  static @Nullable Object computeIfValid(List<ColumnDefinition> columns, ColumnDefinition column, Row row) {
    try {
      return new Warnings().setStrict(true).<@Nullable Object>callCollecting(() -> computeValue(columns, column, row));
    } catch (DatabaseException error) {
      if (!ColumnConversion.isValueError(error)) {
        throw error;
      }
      return null;
    }
  }
}
