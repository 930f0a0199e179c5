package io.cellgate.sql.schema;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.type.Row;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
        ColumnDefinition column = columns.get(index);
        values[index] =
            convertWrittenValue(
                column, column.getGeneration().evaluate(columns, column.type(), Row.of(values)));
      }
    }
  }

  /**
   * Like {@link ColumnDefinition#convertValue}, but never truncates the expression of a key part,
   * not even under IGNORE: a unique key would take distinct values for equal.
   */
  public static @Nullable Object convertWrittenValue(
      ColumnDefinition column, @Nullable Object value) {
    if (column.isHidden()) {
      int length =
          switch (value) {
            case String text -> text.codePointCount(0, text.length());
            case byte[] bytes -> bytes.length;
            case null, default -> 0;
          };
      if (column.type().getFamily().isStringOrBytes() && length > column.type().length()) {
        throw SqlError.DATA_TOO_LONG.toException(
            "Data too long for the index on %s: its length is %d, and the maximum is %d"
                .formatted(column.getGeneration().getText(), length, column.type().length()));
      }
    }
    return column.convertValue(value);
  }

  private static @Nullable Object computeValue(
      List<ColumnDefinition> columns, ColumnDefinition column, Row row) {
    return column.convertValue(column.getGeneration().evaluate(columns, column.type(), row));
  }

  /** Throws if the value is invalid, and adds no warning to the running statement. */
  static @Nullable Object computeStrictly(
      List<ColumnDefinition> columns, ColumnDefinition column, Row row) {
    return new Warnings()
        .setStrict(true)
        .<@Nullable Object>callCollecting(() -> computeValue(columns, column, row));
  }

  /** Returns null for a value that fails the column's schema job. */
  static @Nullable Object computeIfValid(
      List<ColumnDefinition> columns, ColumnDefinition column, Row row) {
    try {
      return computeStrictly(columns, column, row);
    } catch (DatabaseException error) {
      if (!ColumnConversion.isValueError(error)) {
        throw error;
      }
      return null;
    }
  }
}
