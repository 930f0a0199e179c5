package io.cellgate.sql.catalog;

import io.cellgate.sql.schema.ColumnConversion;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.IndexOptions;
import io.cellgate.sql.schema.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;

/** Carries the keys of a table over to its columns after an ALTER TABLE. */
final class IndexMapping {
  private final TableDefinition original;
  private final TableDefinition altered;
  private final ColumnSuccessors successors;

  /** Only the columns of {@code altered} are read. */
  IndexMapping(TableDefinition original, TableDefinition altered, ColumnSuccessors successors) {
    this.successors = successors;
    this.original = original;
    this.altered = altered;
  }

  /**
   * Returns {@code index} without its dropped columns. If its keys change, it becomes a new
   * write-only index, or is dropped if it is unfinished or has no column left.
   */
  Optional<IndexDefinition> mapIndex(IndexDefinition index, IntSupplier allocateIndexId) {
    List<Integer> columns = new ArrayList<>();
    IndexOptions options = index.options();
    boolean keepsEntries = true;
    for (int column : index.columns()) {
      if (column < 0) {
        columns.add(column);
        continue;
      }

      keepsEntries &= keepsKeys(column);
      int successor = findSuccessor(column);
      if (successor < 0) {
        options = options.withoutKeyPart(columns.size());
      } else {
        columns.add(successor);
      }
    }
    IndexDefinition mapped = index.withColumns(columns, options);
    if (keepsEntries) {
      return Optional.of(mapped);
    }
    return columns.isEmpty() || !index.isEstablished()
        ? Optional.empty()
        : Optional.of(mapped.withState(allocateIndexId.getAsInt(), false, false));
  }

  /** Returns -1 if the column is dropped. */
  int mapShardKey() {
    return findSuccessor(original.shardKeyColumn());
  }

  private int findSuccessor(int column) {
    ColumnDefinition definition = original.columns().get(column);
    ColumnDefinition successor = successors.findSuccessorInIndex(definition);
    if (successor != null) {
      return altered.findColumnById(successor.getId());
    }
    // As in MySQL, the whole column replaces a prefix that no longer applies to it.
    return KeyPartColumns.isPrefix(definition)
        ? findSuccessor(KeyPartColumns.getDeclaredColumn(original, column))
        : -1;
  }

  private boolean keepsKeys(int column) {
    int successor = altered.findColumnById(original.columns().get(column).getId());
    return successor >= 0
        && ColumnConversion.keepsKeys(
            original.getColumnType(column), altered.getColumnType(successor));
  }
}
