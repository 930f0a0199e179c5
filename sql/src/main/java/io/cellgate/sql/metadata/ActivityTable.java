package io.cellgate.sql.metadata;

import io.cellgate.sql.ast.TableSource;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables of information_schema whose rows are collected from all routers. */
public enum ActivityTable {
  CLUSTER_PROCESSLIST("ROUTER #ID USER HOST DB COMMAND #TIME STATE INFO"),
  CLUSTER_STATEMENTS_SUMMARY(
      "ROUTER DB DIGEST_TEXT #EXECUTIONS #ERRORS #TOTAL_MICROS #AVERAGE_MICROS #MAX_MICROS");

  private final String columnList;

  ActivityTable(String columnList) {
    this.columnList = columnList;
  }

  static @Nullable ActivityTable findTable(String name) {
    return Stream.of(values())
        .filter(table -> table.name().equalsIgnoreCase(name))
        .findFirst()
        .orElse(null);
  }

  TableSource.Inline createSource(String alias, List<@Nullable Object[]> rows) {
    MetadataTable table = new MetadataTable(columnList);
    rows.forEach(table::addRow);
    return table.toInline(alias);
  }
}
