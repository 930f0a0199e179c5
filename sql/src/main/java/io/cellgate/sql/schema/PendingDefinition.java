package io.cellgate.sql.schema;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.version.ClusterVersion;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.TypeKind;
import io.cellgate.sql.type.ValueBudget;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The definition that a table will have when its schema job ends. Meanwhile statements use the
 * present one. The job checks the existing rows against {@code target}, and each write its own.
 *
 * @param jobId taken from the table's index ids, so that the job has a key range of its own
 * @param indexIds the indexes of the job, whose staged columns are columns of {@code target}
 * @param links the new foreign keys that the job validates
 */
public record PendingDefinition(
    int jobId, List<Integer> indexIds, TableDefinition target, List<ForeignKeyLink> links) {
  /** The {@link ValueBudget} steps for mapping and checking one column of a row. */
  private static final int STEPS_PER_COLUMN = 8;

  public PendingDefinition {
    indexIds = List.copyOf(indexIds);
  }

  /** Throws the error of the ALTER TABLE unless {@code row} of {@code table} fits the target. */
  public void checkRow(TableDefinition table, Row row) {
    ValueBudget.chargeSteps((long) STEPS_PER_COLUMN * target.columns().size());
    int[] sources = findSourceColumns(table);
    Row converted = convertRow(table, row, sources, new ComputedValues());
    for (int index = 0; index < sources.length; index++) {
      ColumnDefinition column = target.columns().get(index);
      int source = sources[index];
      if (source < 0 && lacksInitialValue(column)) {
        if (column.autoIncrement()) {
          throw SqlError.unsupported(
              "adding an AUTO_INCREMENT column to a table with rows; copy them to a new table with INSERT ... SELECT");
        }
        throw SqlError.TRUNCATED_VALUE.toException(
            "Incorrect date value: '0000-00-00' for column '%s'; give it a DEFAULT"
                .formatted(column.name()));
      }
      if (source >= 0 && !column.acceptsAllValuesOf(table.columns().get(source))) {
        checkValue(table.columns().get(source), column, row.getValue(source));
      } else if (source < 0 && isAddedWithoutValidation(table, index)) {
        var _ = GeneratedColumns.computeMissingValue(target.columns(), column, converted);
      } else if (source < 0 ? column.isGenerated() : becomesKeyPart(table, source, index)) {
        int targetColumn = index;
        GeneratedColumns.checkWritable(
            target.columns(), column, converted, () -> isInUniqueKey(targetColumn));
      }
    }
    if (!target.constraints().checks().isEmpty()) {
      new Warnings()
          .setStrict(true)
          .runCollecting(() -> TableConstraints.requireChecks(target, converted));
    }
  }

  /**
   * MySQL does not compute a new VIRTUAL column for the existing rows unless an index or check
   * needs it. A node of version 8 could not read the values that this lets pass.
   */
  private boolean isAddedWithoutValidation(TableDefinition table, int targetColumn) {
    ColumnDefinition column = target.columns().get(targetColumn);
    return GeneratedColumns.isVisibleVirtual(column)
        && table.findColumn(column.name()) < 0
        && target.indexes().stream().noneMatch(index -> index.columns().contains(targetColumn))
        && target.constraints().checks().stream()
            .noneMatch(check ->
                check.condition().findSourceColumns(target.columns()).contains(targetColumn))
        && ClusterVersion.PROCESS.isActive(ClusterVersion.VERSION_9);
  }

  /** Returns whether the existing {@code source} gets an index that its rows may not fit. */
  private boolean becomesKeyPart(TableDefinition table, int source, int targetColumn) {
    ColumnDefinition column = target.columns().get(targetColumn);
    if (GeneratedColumns.isVisibleVirtual(column)) {
      return target.indexes().stream().anyMatch(index -> index.columns().contains(targetColumn))
          && table.indexes().stream()
              .noneMatch(index -> index.isEstablished() && index.columns().contains(source));
    }
    return column.isHidden()
        && isInUniqueKey(targetColumn)
        && !GeneratedColumns.hasEstablishedUniqueKey(table, source);
  }

  private boolean isInUniqueKey(int targetColumn) {
    return target.indexes().stream()
        .anyMatch(index -> index.unique() && index.columns().contains(targetColumn));
  }

  /** Throws unless {@code column} of the target is NULL or fits its type in {@code row}. */
  public static void checkType(TableDefinition table, Row row, ColumnDefinition column) {
    int source = table.findColumnById(column.getId());
    if (source < 0) {
      column.checkAbsentValue();
      return;
    }
    Object value = row.getValue(source);
    if (value != null) {
      Object converted = convertValue(table.columns().get(source), column, value);
      // A later change of type can have kept the stored form, and so added no conversion.
      var _ = ColumnConversion.convertValue(column.type(), column.type(), converted, column.name());
    }
  }

  /**
   * Returns whether only an empty table can gain {@code column}, as MySQL would store zero dates or
   * generate ids.
   */
  public static boolean lacksInitialValue(ColumnDefinition column) {
    return !column.nullable()
        && column.defaultKind() == DefaultKind.NONE
        && (column.type().getFamily() == TypeFamily.DATETIME
            || (column.autoIncrement() && !column.isRowId()));
  }

  /** Returns a view of {@code row} of {@code table} with the columns of the target. */
  public Row convertRow(TableDefinition table, Row row) {
    // A job converts a row for each read of a staged column, and all reads share one ValueBudget.
    ComputedValues computed =
        row instanceof StoredRow stored ? stored.getComputedValues() : new ComputedValues();
    return convertRow(table, row, findSourceColumns(table), computed);
  }

  /** Returns for each column of the target its index in {@code table}, or -1, in linear time. */
  private int[] findSourceColumns(TableDefinition table) {
    int[] columnsById = new int[table.storageIndexCount()];
    Arrays.fill(columnsById, -1);
    for (int column = 0; column < table.columns().size(); column++) {
      columnsById[table.columns().get(column).getId()] = column;
    }
    return target.columns().stream()
        .mapToInt(ColumnDefinition::getId)
        .map(id -> id < columnsById.length ? columnsById[id] : -1)
        .toArray();
  }

  private Row convertRow(TableDefinition table, Row row, int[] sources, ComputedValues computed) {
    return targetColumn -> {
      ColumnDefinition column = target.columns().get(targetColumn);
      int source = sources[targetColumn];
      if (source < 0) {
        return column.isGenerated()
            ? computed.getValue(
                column,
                () ->
                    GeneratedColumns.computeIfValid(
                        target.columns(), column, convertRow(table, row, sources, computed)))
            : column.absentValue();
      }
      return table.columns().get(source).storageIndex() == column.storageIndex()
          ? row.getValue(source)
          : convertIfValid(table.columns().get(source), column, row.getValue(source));
    };
  }

  /**
   * Returns null for an invalid value. A row with one fails the job, so no statement reads that.
   */
  private static @Nullable Object convertIfValid(
      ColumnDefinition source, ColumnDefinition column, @Nullable Object value) {
    try {
      return value == null ? null : convertValue(source, column, value);
    } catch (DatabaseException error) {
      if (!ColumnConversion.isValueError(error)) {
        throw error;
      }
      return null;
    }
  }

  /**
   * Applies the conversions that a row of {@code source} gets when it is read as {@code column}.
   */
  private static Object convertValue(
      ColumnDefinition source, ColumnDefinition column, Object value) {
    if (source.storageIndex() == column.storageIndex()) {
      return ColumnConversion.convertValue(source.type(), column.type(), value, column.name());
    }
    Object converted = value;
    for (ColumnConversion step : column.conversions()) {
      if (step.sourceIndex() >= source.storageIndex()) {
        converted =
            ColumnConversion.convertValue(
                step.sourceType(), step.targetType(), converted, column.name());
      }
    }
    return converted;
  }

  private static void checkValue(
      ColumnDefinition source, ColumnDefinition column, @Nullable Object value) {
    Object converted = value == null ? null : convertValue(source, column, value);
    if (column.autoIncrement()
        && !source.autoIncrement()
        && (converted == null || converted.equals(0L))) {
      throw SqlError.unsupported(
          "AUTO_INCREMENT for column '%s' while it contains NULL or 0; update those rows first"
              .formatted(column.name()));
    }
    if (value == null && !column.nullable()) {
      throw column.type().kind() == TypeKind.TIMESTAMP && source.type().kind() != TypeKind.TIMESTAMP
          ? SqlError.unsupported(
              "converting NULL to the current time in TIMESTAMP NOT NULL column '%s'; update those rows first"
                  .formatted(column.name()))
          : SqlError.INVALID_NULL.toException("Invalid use of NULL value");
    }
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarInt(jobId).writeList(indexIds, (id, output) -> output.writeVarInt(id));
    target.writeTo(writer);
    writer.writeList(links, ForeignKeyLink::writeTo);
  }

  static PendingDefinition readFrom(ByteReader reader) {
    return new PendingDefinition(
        reader.readVarInt(),
        reader.readList(ByteReader::readVarInt),
        TableDefinition.readFrom(reader),
        reader.readList(ForeignKeyLink::readFrom));
  }
}
