package io.cellgate.sql.metadata;

import io.cellgate.sql.ast.Literal;
import io.cellgate.sql.ast.TableSource;
import io.cellgate.sql.ast.TableSource.InlineColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Constant rows with named columns, built from the catalog for one statement. */
final class MetadataTable {
  private final List<InlineColumn> columns;
  private final List<List<Literal>> rows = new ArrayList<>();

  /** {@code columnList} has names separated by whitespace. A leading # marks an integer column. */
  MetadataTable(String columnList) {
    this(
        Arrays.stream(columnList.strip().split("\\s+"))
            .map(name ->
                new InlineColumn(
                    name.replace("#", ""), name.startsWith("#"), isCaseSensitive(name)))
            .toList());
  }

  MetadataTable(List<InlineColumn> columns) {
    this.columns = columns;
  }

  /** Returns a table of one row, with text columns. */
  static MetadataTable ofRow(List<String> columnNames, Object... values) {
    return new MetadataTable(
            columnNames.stream().map(name -> new InlineColumn(name, false)).toList())
        .addRow(values);
  }

  /** Adds a row of strings, integers and nulls. */
  MetadataTable addRow(@Nullable Object... values) {
    if (values.length != columns.size()) {
      throw new IllegalArgumentException(values.length + " values for the columns " + columns);
    }
    List<Literal> row = new ArrayList<>(values.length);
    for (Object value : values) {
      row.add(
          value == null
              ? Literal.NULL
              : value instanceof Number number
                  ? Literal.ofLong(number.longValue())
                  : Literal.ofString((String) value));
    }
    rows.add(List.copyOf(row));
    return this;
  }

  /** Returns the columns in {@code mapping}: "NewName=OLD_NAME" or "Name", between whitespace. */
  MetadataTable project(String mapping) {
    List<Integer> sources = new ArrayList<>();
    List<InlineColumn> renamed = new ArrayList<>();
    for (String pair : mapping.strip().split("\\s+", -1)) {
      int separator = pair.indexOf('=');
      String sourceName = pair.substring(separator + 1);
      int source =
          IntStream.range(0, columns.size())
              .filter(column -> columns.get(column).name().equalsIgnoreCase(sourceName))
              .findFirst()
              .orElseThrow();
      sources.add(source);
      renamed.add(
          new InlineColumn(
              separator < 0 ? pair : pair.substring(0, separator),
              columns.get(source).integer(),
              columns.get(source).caseSensitive()));
    }
    MetadataTable projection = new MetadataTable(List.copyOf(renamed));
    rows.forEach(row -> projection.rows.add(sources.stream().map(row::get).toList()));
    return projection;
  }

  /** Database and table names are case-sensitive, so a filter on one must be too. */
  private static boolean isCaseSensitive(String columnName) {
    return columnName.endsWith("_SCHEMA")
        || columnName.equals("SCHEMA_NAME")
        || columnName.endsWith("TABLE_NAME");
  }

  TableSource.Inline toInline(String alias) {
    return new TableSource.Inline(alias, columns, List.copyOf(rows));
  }
}
