package io.cellgate.sql.catalog;

import io.cellgate.sql.expression.Nullability;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.DefaultKind;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.TableDefinition;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * MySQL's order of keys. Metadata lists them in it, and it decides which duplicate a write meets.
 */
public final class IndexOrder {
  private IndexOrder() {}

  /**
   * Returns the indexes of {@code table} in that order. An ALTER TABLE can leave another one in its
   * definition.
   */
  public static List<IndexDefinition> sortIndexes(TableDefinition table) {
    return table.indexes().size() <= 2
        ? table.indexes()
        : table.indexes().stream().sorted(createComparator(table)).toList();
  }

  static Comparator<IndexDefinition> createComparator(TableDefinition table) {
    return Comparator.comparing((IndexDefinition index) -> !index.isPrimary())
        .thenComparing(index -> !index.isDeclaredPrimary())
        .thenComparing(index -> !index.unique())
        .thenComparing(
            index -> index.unique() && hasColumn(table, index, column -> isNullable(table, column)))
        .thenComparing(index -> index.unique() && hasColumn(table, index, KeyPartColumns::isPrefix))
        .thenComparing(index -> hasColumn(table, index, column -> isVirtual(table, column)));
  }

  private static boolean hasColumn(
      TableDefinition table, IndexDefinition index, Predicate<ColumnDefinition> selector) {
    return index.columns().stream()
        .anyMatch(column -> selector.test(index.getColumn(table, column)));
  }

  /**
   * The hidden column of an expression is always nullable, and MySQL's only if the expression is.
   */
  private static boolean isNullable(TableDefinition table, ColumnDefinition column) {
    return KeyPartColumns.isExpression(column)
        ? new Nullability(source -> hasSource(table, source.name(), ColumnDefinition::nullable))
            .isNullable(column.getGeneration().getSyntax())
        : column.nullable();
  }

  private static boolean isVirtual(TableDefinition table, ColumnDefinition column) {
    return KeyPartColumns.isPrefix(column)
        ? hasSource(
            table, KeyPartColumns.describePart(column).text(), source -> isVirtual(table, source))
        : column.defaultKind() == DefaultKind.VIRTUAL;
  }

  /** The source of a staged index is absent if its statement adds that column too. */
  private static boolean hasSource(
      TableDefinition table, String name, Predicate<ColumnDefinition> selector) {
    int source = table.findColumn(name);
    return source >= 0 && selector.test(table.columns().get(source));
  }
}
