package io.cellgate.sql.catalog;

import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.TableDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Maps the columns that a table had before an ALTER TABLE to those that it has afterwards. */
final class ColumnSuccessors {
  private final TableDefinition original;
  private final List<ColumnDefinition> columns;
  private final Map<Integer, Integer> newIdsById = new HashMap<>();

  /** {@code columns} is the mutable result of the statement's clauses. */
  ColumnSuccessors(TableDefinition original, List<ColumnDefinition> columns) {
    this.original = original;
    this.columns = columns;
  }

  /** Gives the column at {@code index} the id {@code storageIndex}. It remains a successor. */
  void replaceId(int index, int storageIndex) {
    newIdsById.put(columns.get(index).getId(), storageIndex);
    columns.set(index, columns.get(index).withStorage(storageIndex, List.of()));
  }

  /** Returns what {@code source} has become, under any name, or null if it is dropped. */
  @Nullable ColumnDefinition findSuccessor(ColumnDefinition source) {
    int id = newIdsById.getOrDefault(source.getId(), source.getId());
    return findColumn(column -> column.getId() == id);
  }

  /** As in MySQL, a new column takes the place of a dropped one of its name in each index. */
  @Nullable ColumnDefinition findSuccessorInIndex(ColumnDefinition source) {
    ColumnDefinition successor = findSuccessor(source);
    return successor != null
        ? successor
        : findColumn(column ->
            column.name().equalsIgnoreCase(source.name())
                && original.findColumnById(column.getId()) < 0);
  }

  private @Nullable ColumnDefinition findColumn(Predicate<ColumnDefinition> selector) {
    return columns.stream().filter(selector).findFirst().orElse(null);
  }
}
