package io.cellgate.cli.differential;

import java.util.List;
import java.util.stream.Collectors;

/** A generated table, whose shard key is the first column of its primary key. */
record Table(String name, List<Column> columns, int primaryKeyLength) {
  List<Column> getPrimaryKey() {
    return columns.subList(0, primaryKeyLength);
  }

  List<Column> getValueColumns() {
    return columns.subList(primaryKeyLength, columns.size());
  }

  static String joinNames(List<Column> columns) {
    return columns.stream().map(Column::name).collect(Collectors.joining(", "));
  }
}
