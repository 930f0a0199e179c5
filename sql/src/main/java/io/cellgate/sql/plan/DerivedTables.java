package io.cellgate.sql.plan;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.program.GuardedTable;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Describes the result of a query as a table, so that names resolve as for a stored one. */
public final class DerivedTables {
  private static final long NO_TABLE_ID = -1;

  private static final int MAX_INT_LENGTH = 9;

  private DerivedTables() {}

  /** Returns {@code column} as MySQL's temporary table has it, which narrows short integers. */
  public static ResultColumn describeMaterialized(ResultColumn column) {
    SqlType type = column.type();
    return type.kind() == TypeKind.BIGINT && type.length() > 0 && type.length() <= MAX_INT_LENGTH
        ? new ResultColumn(
            column.name(),
            new SqlType(
                TypeKind.INT, type.length(), 0, type.unsigned(), type.collation(), List.of()),
            column.nullable(),
            null)
        : column;
  }

  /** Returns the columns of {@code block} as MySQL's temporary table has them. */
  static List<ResultColumn> describeMaterialized(QueryBlock block) {
    return IntStream.range(0, block.columns().size())
        .mapToObj(index -> {
          ResultColumn column = block.columns().get(index);
          return block.rollup != null
                  && block.groupKeys.contains(block.outputs().get(index))
                  && column.type().kind() == TypeKind.ENUM
              ? new ResultColumn(column.name(), replaceEnum(column.type()), column.nullable(), null)
              : describeMaterialized(column);
        })
        .toList();
  }

  /**
   * Returns the VARCHAR that holds each member if {@code type} is an ENUM, and else {@code type}.
   */
  static SqlType replaceEnum(SqlType type) {
    if (type.kind() != TypeKind.ENUM) {
      return type;
    }
    int length =
        type.enumValues().stream()
            .mapToInt(member -> member.codePointCount(0, member.length()))
            .max()
            .orElse(0);
    return new SqlType(TypeKind.VARCHAR, length, 0, false, type.collation(), List.of());
  }

  /** {@code columnNames} replace those of {@code columns}, unless there are none. */
  static GuardedTable defineTable(
      String alias, String database, List<String> columnNames, List<ResultColumn> columns) {
    if (!columnNames.isEmpty() && columnNames.size() != columns.size()) {
      throw SqlError.COLUMN_LIST_MISMATCH.toException(
          "In definition of view, derived table or common table expression, SELECT list and column names list have different column counts");
    }
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    List<ColumnDefinition> definitions = new ArrayList<>();
    for (ResultColumn column : columns) {
      String name = columnNames.isEmpty() ? column.name() : columnNames.get(definitions.size());
      // The parser gives no alias to the tables that it adds, whose names need not be unique.
      if (!names.add(name) && !alias.isEmpty()) {
        throw SqlError.DUPLICATE_COLUMN.toException("Duplicate column name '" + name + "'");
      }
      definitions.add(ColumnDefinition.of(name, column.type(), column.nullable()));
    }
    return InlineTables.defineTable(NO_TABLE_ID, database, alias, definitions);
  }
}
