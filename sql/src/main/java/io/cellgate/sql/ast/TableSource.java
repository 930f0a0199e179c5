package io.cellgate.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The FROM clause or a part of it. */
public sealed interface TableSource {
  record Table(TableName name, @Nullable String alias, List<IndexHint> indexHints)
      implements TableSource {}

  /** A comma or CROSS JOIN is INNER with no condition. {@code usingColumns} is usually empty. */
  record Join(
      JoinType type,
      TableSource left,
      TableSource right,
      @Nullable Expression condition,
      List<String> usingColumns,
      boolean natural)
      implements TableSource {
    public Join(
        JoinType type,
        TableSource left,
        TableSource right,
        @Nullable Expression condition,
        List<String> usingColumns) {
      this(type, left, right, condition, usingColumns, false);
    }
  }

  /** A subquery in FROM. */
  record Derived(Select select, String alias, List<String> columnNames, boolean lateral)
      implements TableSource {}

  record JsonTable(Expression document, String path, List<JsonColumn> columns, String alias)
      implements TableSource {}

  /** A column of JSON_TABLE. {@code type} is null for FOR ORDINALITY. */
  record JsonColumn(
      String name,
      @Nullable TypeName type,
      boolean testsExistence,
      String path,
      JsonFallback onEmpty,
      JsonFallback onError) {}

  /** ERROR, DEFAULT {@code json} or NULL, before ON EMPTY or ON ERROR. */
  record JsonFallback(boolean isError, @Nullable String json) {
    public static final JsonFallback NULL = new JsonFallback(false, null);
  }

  /** Only a UNION has more than two operands. */
  record SetOperation(SetOperator operator, boolean all, List<Select> operands)
      implements TableSource {}

  enum SetOperator {
    UNION,
    INTERSECT,
    EXCEPT
  }

  /** Constant rows. The parser never creates it; it replaces a table in a metadata query. */
  record Inline(String alias, List<InlineColumn> columns, List<List<Literal>> rows)
      implements TableSource {}

  /** A nullable column: BIGINT if {@code integer}, else VARCHAR. */
  record InlineColumn(String name, boolean integer, boolean caseSensitive) {
    public InlineColumn(String name, boolean integer) {
      this(name, integer, false);
    }
  }

  /** USE INDEX or FORCE INDEX, or IGNORE INDEX if {@code ignored}. It never changes a result. */
  record IndexHint(boolean ignored, List<String> indexNames) {}

  enum JoinType {
    INNER,
    LEFT,
    RIGHT
  }
}
