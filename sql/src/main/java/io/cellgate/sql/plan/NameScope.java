package io.cellgate.sql.plan;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression.Column;
import io.cellgate.sql.ast.TableName;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tables and columns that names can refer to.
 *
 * @param columns those that an unqualified name or {@code *} sees, which USING makes fewer
 */
record NameScope(List<BoundTable> tables, List<BoundColumn> columns) {
  static NameScope ofTable(BoundTable table) {
    return new NameScope(List.of(table), table.getColumns());
  }

  static NameScope ofTables(List<BoundTable> tables) {
    return new NameScope(
        List.copyOf(tables),
        tables.stream().flatMap(table -> table.getColumns().stream()).toList());
  }

  NameScope concatenate(NameScope other) {
    return new NameScope(
        Stream.concat(tables.stream(), other.tables.stream()).toList(),
        Stream.concat(columns.stream(), other.columns.stream()).toList());
  }

  /** {@code clause} names the part of the statement in errors, such as "where clause". */
  NameResolver createResolver(String clause) {
    return node -> node instanceof Column name ? getColumn(name, clause).toExpression() : null;
  }

  BoundColumn getColumn(Column name, String clause) {
    BoundColumn column = findColumn(name, clause);
    if (column == null) {
      throw createUnknownError(name, clause);
    }
    return column;
  }

  @Nullable BoundColumn findColumn(Column name, String clause) {
    TableName tableName = name.table();
    List<BoundColumn> matches =
        (tableName == null ? columns : findColumnsOf(tableName))
            .stream().filter(column -> column.hasName(name.name())).toList();
    if (matches.size() > 1) {
      throw createAmbiguityError(name, clause);
    }
    return matches.isEmpty() ? null : matches.getFirst();
  }

  /**
   * Returns whether {@code name} is a column of a table that its qualifier names in the same case.
   */
  boolean hasExactColumn(Column name) {
    TableName tableName = name.table();
    return tableName != null
        && tables.stream()
            .filter(table -> table.hasName(tableName))
            .flatMap(table -> table.getColumns().stream())
            .anyMatch(column -> column.hasName(name.name()));
  }

  /**
   * Ignores case only if no table has exactly {@code name}, since stored views can rely on that.
   */
  List<BoundTable> findTables(TableName name) {
    List<BoundTable> exactMatches = tables.stream().filter(table -> table.hasName(name)).toList();
    return exactMatches.isEmpty()
        ? tables.stream().filter(table -> table.hasNameIgnoringCase(name)).toList()
        : exactMatches;
  }

  List<BoundColumn> findColumnsOf(TableName name) {
    return findTables(name).stream().flatMap(table -> table.getColumns().stream()).toList();
  }

  static DatabaseException createUnknownError(Column name, String clause) {
    return SqlError.UNKNOWN_COLUMN.toException(
        "Unknown column '%s' in '%s'".formatted(formatName(name), clause));
  }

  static DatabaseException createAmbiguityError(Column name, String clause) {
    return SqlError.AMBIGUOUS_COLUMN.toException(
        "Column '%s' in %s is ambiguous".formatted(formatName(name), clause));
  }

  private static String formatName(Column name) {
    return name.table() == null ? name.name() : name.table().name() + "." + name.name();
  }
}
