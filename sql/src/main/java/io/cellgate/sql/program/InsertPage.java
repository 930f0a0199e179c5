package io.cellgate.sql.program;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.ast.Statement.Insert.Mode;
import io.cellgate.sql.catalog.RowIdColumn;
import io.cellgate.sql.catalog.StatementIds;
import io.cellgate.sql.program.InsertProgram.IdSource;
import io.cellgate.sql.program.InsertProgram.NewRow;
import io.cellgate.sql.program.InsertResult.Action;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.StoredRow;
import io.cellgate.sql.schema.TableConstraints;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Numbers;
import io.cellgate.sql.type.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes the rows of one call of an {@link InsertProgram}. */
final class InsertPage {
  private final InsertProgram program;
  private final TableDefinition table;

  private final TableWriter writer;
  private final @Nullable Object[] parameters;
  private final boolean reportsFailure;
  private final int idColumn;
  private final boolean hasChildTables;
  private final List<InsertResult.Conflict> conflicts = new ArrayList<>();
  private final List<Long> unclaimedIds = new ArrayList<>();
  private InsertResult.@Nullable Failure failure;
  private boolean hasUnusedId;

  InsertPage(
      InsertProgram program,
      ShardSet shards,
      @Nullable Object[] parameters,
      boolean reportsFailure) {
    this.program = program;
    this.table = program.table().definition();
    this.writer = new TableWriter(table, shards);
    this.parameters = parameters;
    this.reportsFailure = reportsFailure;
    this.hasChildTables = !shards.getForeignKeys().getEdgesToChildren(table).isEmpty();
    this.idColumn = table.findAutoIncrementColumn();
  }

  /** Returns false if the row failed. */
  boolean addRow(NewRow newRow) {
    Warnings.setRowNumber(newRow.number());
    try {
      writeRow(newRow);
      return true;
    } catch (DatabaseException e) {
      if (!reportsFailure || !InsertResult.isRowError(e)) {
        throw e;
      }
      failure = new InsertResult.Failure(newRow.number(), e);
      return false;
    }
  }

  InsertResult getResult() {
    return new InsertResult(conflicts, unclaimedIds, failure);
  }

  boolean defersCommit() {
    return failure != null || hasUnusedId || !unclaimedIds.isEmpty();
  }

  private void writeRow(NewRow newRow) {
    StoredRow row = readRow(newRow.rowBytes());
    // The router has checked the rows of a strict statement.
    if (!program.isStrict() && ignoreViolation(TableConstraints.findCheckViolation(table, row))) {
      addSkippedRow(newRow, Action.REJECTED, row, false);
      return;
    }
    boolean isGenerated = newRow.idSource().compareTo(IdSource.GENERATED) >= 0;
    if (isGenerated) {
      writer.getStore(row).requireUnfencedId(readId(row));
    }
    boolean isIdNew = true;
    int deletedCount = 0;
    boolean changesDuplicate = program.update() != null || program.mode() == Mode.REPLACE;
    for (var duplicate = writer.findDuplicate(row, changesDuplicate);
        duplicate != null;
        duplicate = writer.findDuplicate(row, changesDuplicate)) {
      if (ignoreViolation(writer.findMissingParentBefore(duplicate, row))) {
        addSkippedRow(newRow, Action.IGNORED, row, false);
        return;
      }
      StoredRow existingRow = readRow(duplicate.rowBytes());
      isIdNew &= readId(existingRow) != readId(row);
      if (isGenerated && !isIdNew && newRow.idSource() != IdSource.GENERATED_AND_SHARED) {
        throw StatementIds.createRefusal(readId(row));
      }
      if (program.update() != null) {
        updateRow(newRow, row, existingRow, program.update());
        return;
      }
      if (program.mode() != Mode.REPLACE) {
        ignoreOrThrow(writer.createDuplicateError(duplicate.index(), row));
        addSkippedRow(newRow, Action.IGNORED, existingRow, !isIdNew);
        return;
      }
      if (hasEqualValues(row, existingRow) && isReplacedInPlace(row)) {
        return;
      }
      writer.deleteRow(existingRow);
      deletedCount++;
    }
    if (ignoreViolation(writer.findMissingParent(null, row))) {
      addSkippedRow(newRow, Action.IGNORED, row, false);
      return;
    }
    writer.insertRow(row, newRow.rowBytes());
    if (deletedCount > 0) {
      conflicts.add(
          new InsertResult.Conflict(
              newRow.number(), Action.REPLACED, deletedCount, readId(row), false));
    }
    if (isIdNew && newRow.idSource() == IdSource.UNCLAIMED) {
      unclaimedIds.add(Numbers.toSaturatedLong(requireNonNull(row.getValue(idColumn))));
    }
  }

  private void updateRow(NewRow newRow, Row proposedRow, StoredRow existingRow, RowUpdate update) {
    @Nullable Object[] oldValues = existingRow.getValues();
    @Nullable Object[] newValues =
        update.computeValues(
            table,
            oldValues,
            slot ->
                slot < oldValues.length
                    ? proposedRow.getValue(slot)
                    : newRow.otherValues()[slot - oldValues.length],
            parameters);
    long finalId = readId(newValues == null ? existingRow : Row.of(newValues));
    if (program.assignsId()
        && newRow.interval().contains(finalId)
        && finalId != readId(proposedRow)) {
      throw SqlError.AUTO_INCREMENT_CONFLICT.toException(
          "Auto-increment value in UPDATE conflicts with internally generated values");
    }
    boolean hasEqualIds = readId(existingRow) == readId(proposedRow);
    if (newValues == null) {
      addSkippedRow(newRow, Action.UNCHANGED, existingRow, hasEqualIds);
      return;
    }
    Row updatedRow = Row.of(newValues);
    if (ignoreViolation(TableConstraints.findCheckViolation(table, updatedRow))) {
      addSkippedRow(newRow, Action.IGNORED, existingRow, hasEqualIds);
      return;
    }
    IndexDefinition violated =
        program.isStrict() ? null : writer.findViolatedIndex(oldValues, newValues);
    if (!program.isStrict()
        && ignoreViolation(
            violated != null
                ? writer.createDuplicateError(violated, updatedRow)
                : writer.findMissingParent(existingRow, updatedRow))) {
      RowUpdate.addLockedId(table, oldValues, newValues, unclaimedIds);
      addSkippedRow(newRow, Action.UPDATE_IGNORED, updatedRow, hasEqualIds);
      return;
    }
    writer.updateRow(oldValues, newValues, unclaimedIds);
    addSkippedRow(newRow, Action.UPDATED, updatedRow, hasEqualIds);
  }

  private void addSkippedRow(NewRow newRow, Action action, Row finalRow, boolean hasEqualIds) {
    conflicts.add(
        new InsertResult.Conflict(newRow.number(), action, 0, readId(finalRow), hasEqualIds));
    hasUnusedId |=
        newRow.idSource() == IdSource.GENERATED_BEFORE_OTHERS
            || newRow.idSource() == IdSource.GENERATED_AND_SHARED
            || newRow.idSource() == IdSource.CLAIMED_BEFORE_GENERATED;
  }

  /** Returns whether there is a {@code violation}, which only IGNORE survives. */
  private boolean ignoreViolation(@Nullable DatabaseException violation) {
    if (violation != null) {
      ignoreOrThrow(violation);
    }
    return violation != null;
  }

  private void ignoreOrThrow(DatabaseException violation) {
    if (program.mode() != Mode.IGNORE) {
      throw violation;
    }
    Warnings.raiseWarning(violation);
  }

  /**
   * MySQL overwrites a row that conflicts in the last unique key, and counts only a change, unless
   * a foreign key refers to the table.
   */
  private boolean isReplacedInPlace(Row row) {
    return !hasChildTables
        && RowIdColumn.getVisibleIndexes(table).reversed().stream()
            .filter(index -> index.unique() && index.readable())
            .skip(1)
            .allMatch(
                index -> index.columns().stream().anyMatch(column -> row.getValue(column) == null));
  }

  private boolean hasEqualValues(Row row, Row existingRow) {
    return RowIdColumn.getVisibleColumns(table).stream()
        .allMatch(column -> Objects.deepEquals(row.getValue(column), existingRow.getValue(column)));
  }

  private StoredRow readRow(byte[] rowBytes) {
    return new StoredRow(table).reset(rowBytes);
  }

  private long readId(Row row) {
    return idColumn >= 0 && row.getValue(idColumn) instanceof Number id ? id.longValue() : 0;
  }
}
