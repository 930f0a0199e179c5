package io.cellgate.sql.catalog;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.DefaultKind;
import io.cellgate.sql.schema.TableDefinition;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Carries the generated columns of a table through the column clauses of an ALTER TABLE. */
final class GeneratedColumnEditor {
  private final TableDefinition original;
  private final List<ColumnDefinition> columns;

  /** {@code columns} is the mutable result of those clauses. */
  GeneratedColumnEditor(TableDefinition original, List<ColumnDefinition> columns) {
    this.original = original;
    this.columns = columns;
  }

  /**
   * Gives each generated column whose values can change a new storage index and id. Existing rows
   * then compute it like an added column, and its indexes are rebuilt.
   */
  void discardStaleValues(IntSupplier allocateStorageIndex) {
    for (int index = 0; index < columns.size(); index++) {
      ColumnDefinition column = columns.get(index);
      ColumnDefinition previous = findPrevious(column);
      if (previous == null || (!previous.isGenerated() && !column.isGenerated())) {
        continue;
      }
      if ((previous.defaultKind() == DefaultKind.VIRTUAL)
          != (column.defaultKind() == DefaultKind.VIRTUAL)) {
        throw ExpressionRules.createUnsupportedActionError("Changing the STORED status");
      }
      if (!column.isGenerated()) {
        throw SqlError.unsupported(
            "making the generated column '%s' an ordinary one; add a column and fill it with UPDATE"
                .formatted(previous.name()));
      }
      if (!keepsValues(previous, column)) {
        if (!previous.name().equalsIgnoreCase(column.name())) {
          throw SqlError.unsupported(
              "renaming the generated column '%s' while its values change; use two statements"
                  .formatted(previous.name()));
        }
        columns.set(index, column.withStorage(allocateStorageIndex.getAsInt(), List.of()));
      }
    }
  }

  private boolean keepsValues(ColumnDefinition previous, ColumnDefinition column) {
    if (!column.getGeneration().equals(previous.defaultValue())) {
      return false;
    }
    boolean keepsValues = previous.type().equals(column.type());
    for (int sourceIndex : column.getGeneration().findSourceColumns(original.columns())) {
      ColumnDefinition source = original.columns().get(sourceIndex);
      ColumnDefinition successor =
          columns.stream()
              .filter(other -> other.name().equalsIgnoreCase(source.name()))
              .findFirst()
              .orElseThrow(() ->
                  SqlError.COLUMN_USED_BY_GENERATED.toException(
                      "Column '" + source.name() + "' has a generated column dependency."));
      keepsValues &=
          successor.storageIndex() == source.storageIndex()
              && successor.type().equals(source.type());
    }
    return keepsValues;
  }

  private @Nullable ColumnDefinition findPrevious(ColumnDefinition column) {
    int index = original.findColumnById(column.getId());
    return index < 0 ? null : original.columns().get(index);
  }
}
