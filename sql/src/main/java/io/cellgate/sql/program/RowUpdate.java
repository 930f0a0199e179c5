package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.schema.ColumnConversion;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.GeneratedColumns;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Numbers;
import io.cellgate.sql.type.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The SET list of UPDATE or ON DUPLICATE KEY UPDATE. As in MySQL, an assignment sees the results of
 * those before it. The slots after the table's columns are those of the row proposed by INSERT, if
 * any, and then other values.
 *
 * @param derivedAssignments ON UPDATE CURRENT_TIMESTAMP and generated columns, which apply only if
 *     the row changes
 */
public record RowUpdate(
    List<ColumnAssignment> assignments, List<ColumnAssignment> derivedAssignments) {
  /** Differs from every assigned value. */
  private static final Object UNREADABLE_VALUE = new Object();

  public boolean assignsAny(List<Integer> columns) {
    return getAllAssignments().anyMatch(assignment -> columns.contains(assignment.column()));
  }

  /** Like {@link #assignsAny}, but ignores the assignment of a column to itself. */
  public boolean canChangeAny(List<Integer> columns) {
    return getAllAssignments()
        .anyMatch(assignment ->
            columns.contains(assignment.column())
                && !(assignment.value() instanceof ColumnSlot source
                    && source.slot() == assignment.column()));
  }

  RowUpdate mapExpressions(UnaryOperator<BoundExpression> mapping) {
    return new RowUpdate(
        assignments.stream()
            .map(assignment ->
                new ColumnAssignment(assignment.column(), mapping.apply(assignment.value())))
            .toList(),
        derivedAssignments);
  }

  public Stream<BoundExpression> getExpressions() {
    return getAllAssignments().map(ColumnAssignment::value);
  }

  private Stream<ColumnAssignment> getAllAssignments() {
    return Stream.concat(assignments.stream(), derivedAssignments.stream());
  }

  /**
   * Returns the values of {@code row}. One that fails its conversion is no error if this update
   * only overwrites it.
   */
  @Nullable Object[] readOldValues(TableDefinition table, Row row) {
    @Nullable Object[] values = new Object[table.columns().size()];
    for (int column = 0; column < values.length; column++) {
      try {
        values[column] = row.getValue(column);
      } catch (DatabaseException error) {
        if (!ColumnConversion.isValueError(error)
            || !table.isConvertedNonKeyColumn(column)
            || !overwritesColumn(column)) {
          throw error;
        }
        values[column] = UNREADABLE_VALUE;
      }
    }
    return values;
  }

  private boolean overwritesColumn(int column) {
    return assignments.stream().anyMatch(assignment -> assignment.column() == column)
        && assignments.stream().noneMatch(assignment -> readsSlot(assignment.value(), column));
  }

  private static boolean readsSlot(BoundExpression value, int slot) {
    return value instanceof ColumnSlot column
        ? column.slot() == slot
        : value.getOperands().stream().anyMatch(operand -> readsSlot(operand, slot));
  }

  /** Returns the new values of the row, or null if they equal {@code oldValues}. */
  @Nullable Object @Nullable [] computeValues(
      TableDefinition table,
      @Nullable Object[] oldValues,
      Row proposedRow,
      @Nullable Object[] parameters) {
    @Nullable Object[] values = oldValues.clone();
    Row row =
        slot -> slot < values.length ? values[slot] : proposedRow.getValue(slot - values.length);
    Consumer<ColumnAssignment> assign =
        assignment ->
            values[assignment.column()] =
                GeneratedColumns.convertWrittenValue(
                    table, assignment.column(), assignment.value().evaluate(row, parameters));
    assignments.forEach(assign);
    boolean isChanged = !Arrays.deepEquals(values, oldValues);
    List<ColumnAssignment> derived = isChanged ? derivedAssignments : List.of();
    derived.forEach(assign);
    checkOtherGeneratedColumns(table, derived, values);
    return isChanged ? values : null;
  }

  /** With its default binary log, MySQL computes every generated column of an updated row. */
  private static void checkOtherGeneratedColumns(
      TableDefinition table, List<ColumnAssignment> computed, @Nullable Object[] values) {
    for (int index = 0; index < values.length; index++) {
      int column = index;
      ColumnDefinition definition = table.columns().get(column);
      if (definition.isGenerated()
          && !definition.isHidden()
          && computed.stream().noneMatch(assignment -> assignment.column() == column)) {
        GeneratedColumns.checkValue(table, column, values);
      }
    }
  }

  /**
   * Adds the row's AUTO_INCREMENT value to {@code ids} if an update gave it one that could be
   * generated.
   */
  static void addAssignedId(
      TableDefinition table,
      @Nullable Object[] oldValues,
      @Nullable Object[] newValues,
      List<Long> ids) {
    int column = table.findAutoIncrementColumn();
    if (column >= 0
        && newValues[column] instanceof Number id
        && Numbers.toSaturatedLong(id) > 0
        && !id.equals(oldValues[column])) {
      ids.add(Numbers.toSaturatedLong(id));
    }
  }

  /**
   * Like {@link #addAssignedId}, for an update that has locked the new value and not stored it. It
   * adds the negated value.
   */
  static void addLockedId(
      TableDefinition table,
      @Nullable Object[] oldValues,
      @Nullable Object[] newValues,
      List<Long> ids) {
    List<Long> assignedIds = new ArrayList<>(1);
    addAssignedId(table, oldValues, newValues, assignedIds);
    assignedIds.forEach(id -> ids.add(-id));
  }

  void writeTo(ByteWriter writer) {
    writer.writeList(assignments, ColumnAssignment::writeTo);
    writer.writeList(derivedAssignments, ColumnAssignment::writeTo);
  }

  static RowUpdate readFrom(ByteReader reader) {
    return new RowUpdate(
        reader.readList(ColumnAssignment::readFrom), reader.readList(ColumnAssignment::readFrom));
  }
}
