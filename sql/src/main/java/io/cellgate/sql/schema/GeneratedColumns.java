package io.cellgate.sql.schema;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.type.Row;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Computes generated columns. Every write stores them, VIRTUAL ones too. A row that was written
 * before its column was defined computes the value when it is read.
 */
public final class GeneratedColumns {
  private GeneratedColumns() {}

  /** Sets the generated columns in {@code values}. Each reads only earlier generated columns. */
  public static void fillValues(TableDefinition table, @Nullable Object[] values) {
    for (int index = 0; index < values.length; index++) {
      ColumnDefinition column = table.columns().get(index);
      if (column.isGenerated()) {
        values[index] =
            convertWrittenValue(
                table, index, evaluateColumn(table.columns(), column, Row.of(values)));
      }
    }
  }

  /**
   * Raises what computing {@code column} of the row {@code values} raises. An earlier write can
   * have ignored that.
   */
  public static void checkValue(TableDefinition table, int column, @Nullable Object[] values) {
    var _ = computeValue(table.columns(), table.columns().get(column), Row.of(values));
  }

  /**
   * Like {@link ColumnDefinition#convertValue}, but never truncates the expression of a key part,
   * not even under IGNORE: a unique key would take distinct values for equal. Another key omits
   * excess trailing spaces, as it does for the rows on which it was built.
   */
  public static @Nullable Object convertWrittenValue(
      TableDefinition table, int column, @Nullable Object value) {
    return convertKeyPart(
        table.columns().get(column), value, () -> hasEstablishedUniqueKey(table, column));
  }

  private static @Nullable Object convertKeyPart(
      ColumnDefinition column, @Nullable Object value, BooleanSupplier isInUniqueKey) {
    if (column.isHidden() && column.type().getFamily().isStringOrBytes()) {
      int length =
          switch (value) {
            case String text -> text.codePointCount(0, text.length());
            case byte[] bytes -> bytes.length;
            case null, default -> 0;
          };
      int maxLength = column.type().length();
      if (length > maxLength) {
        if (value instanceof String text
            && text.endsWith(" ".repeat(length - maxLength))
            && !isInUniqueKey.getAsBoolean()) {
          return column.convertValue(text.substring(0, text.offsetByCodePoints(0, maxLength)));
        }
        throw SqlError.DATA_TOO_LONG.toException(
            "Data too long for the index on %s: its length is %d, and the maximum is %d"
                .formatted(column.getGeneration().getText(), length, maxLength));
      }
    }
    return column.convertValue(value);
  }

  static boolean hasEstablishedUniqueKey(TableDefinition table, int column) {
    return table.indexes().stream()
        .anyMatch(
            index -> index.unique() && index.isEstablished() && index.columns().contains(column));
  }

  /** Throws if a strict write of {@code row} would fail at the generated {@code column}. */
  static void checkWritable(
      List<ColumnDefinition> columns,
      ColumnDefinition column,
      Row row,
      BooleanSupplier isInUniqueKey) {
    new Warnings()
        .setStrict(true)
        .runCollecting(
            () -> convertKeyPart(column, evaluateColumn(columns, column, row), isInUniqueKey));
  }

  private static @Nullable Object evaluateColumn(
      List<ColumnDefinition> columns, ColumnDefinition column, Row row) {
    return column.getGeneration().evaluate(columns, column.type(), row);
  }

  private static @Nullable Object computeValue(
      List<ColumnDefinition> columns, ColumnDefinition column, Row row) {
    return column.convertValue(evaluateColumn(columns, column, row));
  }

  /**
   * Returns the value for a row that was written before {@code column} was defined, and adds no
   * warning to the running statement. As in MySQL, an invalid value of a VIRTUAL column is the
   * nearest valid one, and that of another column is an error.
   */
  static @Nullable Object computeMissingValue(
      List<ColumnDefinition> columns, ColumnDefinition column, Row row) {
    return new Warnings()
        .setStrict(!isVisibleVirtual(column))
        .<@Nullable Object>callCollecting(() -> computeValue(columns, column, row));
  }

  /** Returns whether {@code column} is a VIRTUAL column other than that of a key part. */
  public static boolean isVisibleVirtual(ColumnDefinition column) {
    return column.defaultKind() == DefaultKind.VIRTUAL && !column.isHidden();
  }

  /** Returns null for a value that fails the column's schema job. */
  static @Nullable Object computeIfValid(
      List<ColumnDefinition> columns, ColumnDefinition column, Row row) {
    try {
      return computeMissingValue(columns, column, row);
    } catch (DatabaseException error) {
      if (!ColumnConversion.isValueError(error)) {
        throw error;
      }
      return null;
    }
  }
}
