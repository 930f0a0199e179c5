package io.cellgate.sql.catalog;

import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.DefaultKind;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.SqlType;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The generated primary key of a table that declares none, such as Hibernate's sequence tables. It
 * is the first column, under the name that InnoDB reserves for the same purpose. {@code *}, INSERT
 * without a column list, LAST_INSERT_ID and metadata omit it.
 */
public final class RowIdColumn {
  static final ColumnDefinition DEFINITION =
      new ColumnDefinition(
          ColumnDefinition.ROW_ID_NAME,
          SqlType.BIGINT,
          false,
          DefaultKind.NONE,
          null,
          true,
          false,
          "",
          null);

  private RowIdColumn() {}

  /** Returns the index of the first column that the user declared: 1 after a row id, else 0. */
  public static int getFirstVisibleColumn(TableDefinition table) {
    return !table.columns().isEmpty() && table.columns().getFirst().isRowId() ? 1 : 0;
  }

  /** Returns the columns that the user declared. */
  public static List<Integer> getVisibleColumns(TableDefinition table) {
    return IntStream.range(getFirstVisibleColumn(table), table.columns().size())
        .filter(column -> !table.columns().get(column).isHidden())
        .boxed()
        .toList();
  }

  /** Returns the indexes that the user declared, in the order of MySQL's metadata. */
  public static List<IndexDefinition> getVisibleIndexes(TableDefinition table) {
    return table.indexes().stream()
        .skip(getFirstVisibleColumn(table))
        .filter(index -> !index.isHidden())
        .sorted(IndexOrder.createComparator(table))
        .toList();
  }
}
