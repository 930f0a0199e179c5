package io.cellgate.sql.catalog;

import io.cellgate.sql.ast.DdlStatement.KeySpec;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.IndexOptions;
import io.cellgate.sql.schema.TableDefinition;
import java.util.List;
import java.util.stream.IntStream;

/**
 * MySQL's rules for the index that a foreign key gets if no other index starts with its columns.
 */
final class ImplicitIndexes {
  private ImplicitIndexes() {}

  /**
   * Returns whether an index of {@code table} or one of {@code laterKeys} makes the implicit {@code
   * key} needless.
   */
  static boolean isRedundant(KeySpec key, TableDefinition table, List<KeySpec> laterKeys) {
    return laterKeys.stream()
            .anyMatch(later -> startsWith(getColumnNames(later), key.getLeadingColumns()))
        || table.indexes().stream()
            .anyMatch(index ->
                !index.isHidden()
                    && startsWith(getColumnNames(table, index), key.getLeadingColumns())
                    && !isReplacedBy(key, table, index));
  }

  static boolean isReplacedBy(KeySpec key, TableDefinition table, IndexDefinition index) {
    return table.constraints().implicitIndexes().contains(index.name())
        && startsWith(getColumnNames(key), getColumnNames(table, index));
  }

  private static List<String> getColumnNames(TableDefinition table, IndexDefinition index) {
    return takeAscending(
        index.columns().stream().map(column -> index.getColumn(table, column).name()).toList(),
        index.options());
  }

  private static List<String> getColumnNames(KeySpec key) {
    return takeAscending(key.getLeadingColumns(), key.options());
  }

  /** As in MySQL, a DESC key part replaces no part of an implicit index. */
  private static List<String> takeAscending(List<String> columnNames, IndexOptions options) {
    return columnNames.stream()
        .limit(Integer.numberOfTrailingZeros(options.descendingMask()))
        .toList();
  }

  private static boolean startsWith(List<String> names, List<String> prefix) {
    return names.size() >= prefix.size()
        && IntStream.range(0, prefix.size())
            .allMatch(part -> names.get(part).equalsIgnoreCase(prefix.get(part)));
  }
}
