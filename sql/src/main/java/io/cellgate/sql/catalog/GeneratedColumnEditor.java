package io.cellgate.sql.catalog;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.DefaultKind;
import io.cellgate.sql.schema.TableDefinition;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Carries the generated columns of a table through the column clauses of an ALTER TABLE. */
final class GeneratedColumnEditor {
  private final TableDefinition original;
  private final List<ColumnDefinition> columns;
  private final ColumnSuccessors successors;
  private final IntPredicate isRedefined;

  /**
   * {@code columns} is the mutable result of those clauses. {@code isRedefined} tells whether one
   * defines a column of {@code original} again.
   */
  GeneratedColumnEditor(
      TableDefinition original,
      List<ColumnDefinition> columns,
      ColumnSuccessors successors,
      IntPredicate isRedefined) {
    this.successors = successors;
    this.isRedefined = isRedefined;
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
        successors.replaceId(index, allocateStorageIndex.getAsInt());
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
      ColumnDefinition successor = successors.findSuccessor(source);
      if (successor == null || !successor.name().equalsIgnoreCase(source.name())) {
        // A new definition reads the column that has the name now.
        if (isRedefined.test(original.findColumnById(previous.getId()))
            && columns.stream().anyMatch(other -> other.name().equalsIgnoreCase(source.name()))) {
          return false;
        }
        throw SqlError.COLUMN_USED_BY_GENERATED.toException(
            "Column '" + source.name() + "' has a generated column dependency.");
      }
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
