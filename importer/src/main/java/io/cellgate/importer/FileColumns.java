package io.cellgate.importer;

import io.cellgate.importer.input.FieldConverter;
import io.cellgate.importer.input.InputFile;
import io.cellgate.importer.input.InputRecord;
import io.cellgate.importer.input.InvalidInputException;
import io.cellgate.importer.input.TextOptions;
import io.cellgate.sql.catalog.RowIdColumn;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Assignment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The columns of a table that the fields of one file are for. Immutable. */
final class FileColumns {
  private static final int MAX_LISTED_NAMES = 30;

  private final List<String> names;
  private final List<Integer> columns = new ArrayList<>();
  private final List<Integer> fieldIndexes = new ArrayList<>();
  private final List<FieldConverter> converters = new ArrayList<>();

  /** Whether a record of blank fields, as spreadsheets save them, cannot be a row. */
  private final boolean skipsBlankRecords;

  /** Throws {@link InvalidInputException} unless the header {@code names} fits {@code table}. */
  FileColumns(InputFile file, List<String> names, TableDefinition table, TextOptions options) {
    this.names = names;
    Set<Integer> namedColumns = new HashSet<>();
    for (int index = 0; index < names.size(); index++) {
      String name = names.get(index);
      int column = findColumn(table, name);
      // An export pads a single nullable column.
      if (column < 0
          && (name.isEmpty()
              || (file.isExported() && names.size() == 2 && name.startsWith("_empty")))) {
        continue;
      }
      if (column < 0) {
        throw createUnknownColumnError(file, name, table);
      }
      if (!namedColumns.add(column)) {
        throw new InvalidInputException("%s names column '%s' twice".formatted(file.name(), name));
      }
      if (!table.columns().get(column).isGenerated()) {
        columns.add(column);
        fieldIndexes.add(index);
        converters.add(new FieldConverter(table.columns().get(column), file, options));
      }
    }
    for (int column : RowIdColumn.getVisibleColumns(table)) {
      ColumnDefinition definition = table.columns().get(column);
      if (!namedColumns.contains(column) && !definition.hasDefault()) {
        throw new InvalidInputException(
            "%s lacks column '%s', which has no default value"
                .formatted(file.name(), definition.name()));
      }
    }
    skipsBlankRecords =
        !file.isExported()
            && file.format() != InputFile.Format.PARQUET
            && columns.stream().anyMatch(column -> !table.columns().get(column).nullable());
  }

  /** Returns the visible column {@code name}, or -1. */
  static int findColumn(TableDefinition table, String name) {
    int column = table.findColumn(name);
    return RowIdColumn.getVisibleColumns(table).contains(column) ? column : -1;
  }

  private InvalidInputException createUnknownColumnError(
      InputFile file, String name, TableDefinition table) {
    boolean isHeader = names.stream().anyMatch(other -> findColumn(table, other) >= 0);
    return new InvalidInputException(
        "%s names %s, which is not a column of table '%s' (%s)%s"
            .formatted(
                file.name(),
                Assignment.quote(name),
                table.name(),
                RowIdColumn.getVisibleColumns(table).stream()
                    .limit(MAX_LISTED_NAMES)
                    .map(column -> table.columns().get(column).name())
                    .collect(Collectors.joining(", ")),
                isHeader || file.format() == InputFile.Format.PARQUET
                    ? ""
                    : ". The first line must name the columns; --skip-lines N passes the lines above it"));
  }

  /** Returns the columns that get values, in the order of {@link #convertFields}. */
  List<Integer> getColumns() {
    return columns;
  }

  boolean isSkipped(InputRecord record) {
    return (skipsBlankRecords || record.fields().length < names.size())
        && FieldConverter.isBlank(record.fields()[0])
        && Arrays.stream(record.fields()).allMatch(FieldConverter::isBlank);
  }

  /** Throws {@link InvalidInputException}, without the record's location. */
  @Nullable Object[] convertFields(InputRecord record, int extraCount) {
    @Nullable Object[] fields = record.fields();
    if (fields.length != names.size()) {
      throw new InvalidInputException(
          "it has %d fields, and the header has %d".formatted(fields.length, names.size()));
    }
    for (int index = 0; columns.size() < fields.length && index < fields.length; index++) {
      if (names.get(index).isEmpty() && !FieldConverter.isBlank(fields[index])) {
        throw new InvalidInputException(
            "field %d has a value, but no name in the header".formatted(index + 1));
      }
    }
    @Nullable Object[] values = new Object[columns.size() + extraCount];
    for (int index = 0; index < columns.size(); index++) {
      values[index] = convertField(record, index);
    }
    return values;
  }

  /** {@code index} is that of the column in {@link #getColumns}. */
  @Nullable Object convertField(InputRecord record, int index) {
    return converters.get(index).convertField(record.fields()[fieldIndexes.get(index)]);
  }
}
