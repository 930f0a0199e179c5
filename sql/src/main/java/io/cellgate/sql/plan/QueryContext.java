package io.cellgate.sql.plan;

import io.cellgate.core.shard.Locking;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.expression.BoundExpression;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What surrounds a query while it is bound.
 *
 * @param outerColumns resolves the names of enclosing queries; null at the top level
 * @param outerScopes the tables that {@code outerColumns} sees
 * @param commonTables the innermost visible definition of a WITH clause
 * @param database that of unqualified table names
 * @param defaultLocking applies to the tables that no locking clause names
 * @param depth the number of enclosing queries, views and common tables
 * @param isOrderIgnored whether the reader of the query's rows sorts them by its own keys
 */
record QueryContext(
    StatementBinder binder,
    SlotTable slots,
    @Nullable ColumnResolver outerColumns,
    List<NameScope> outerScopes,
    @Nullable CommonTable commonTables,
    @Nullable String database,
    @Nullable Locking defaultLocking,
    int depth,
    boolean isOrderIgnored) {
  private static final int MAX_DEPTH = 63;

  /** Returns null if a clause has no column or alias {@code name}. */
  @FunctionalInterface
  interface ColumnResolver {
    @Nullable BoundExpression findColumn(Expression.Column name);
  }

  /**
   * A table of a WITH clause.
   *
   * @param context that of its definition
   * @param workTable for a recursive table within its own definition, what its name refers to
   * @param workDepth the depth of the queries that may read {@code workTable}, or -1 outside the
   *     definition
   */
  record CommonTable(
      Select.CommonTable definition,
      QueryContext context,
      BoundQuery.@Nullable WorkTable workTable,
      int workDepth) {}

  static QueryContext ofStatement(StatementBinder binder, @Nullable Locking defaultLocking) {
    return new QueryContext(
        binder,
        new SlotTable(),
        null,
        List.of(),
        null,
        binder.getDatabase(),
        defaultLocking,
        0,
        false);
  }

  /** Returns the context of a query that is nested {@code outerDepth} deep. */
  QueryContext descend(int outerDepth) {
    if (outerDepth >= MAX_DEPTH) {
      throw SqlError.EXPRESSION_TOO_DEEP.toException("Too high level of nesting for select");
    }
    return new QueryContext(
        binder,
        slots,
        outerColumns,
        outerScopes,
        commonTables,
        database,
        defaultLocking,
        outerDepth + 1,
        false);
  }

  /** Returns the context of a nested query that can read {@code columns} of {@code scope}. */
  QueryContext descend(NameScope scope, ColumnResolver columns) {
    ColumnResolver allColumns =
        name -> {
          BoundExpression column = columns.findColumn(name);
          return column != null || outerColumns == null ? column : outerColumns.findColumn(name);
        };
    return new QueryContext(
            binder,
            slots,
            allColumns,
            Stream.concat(Stream.of(scope), outerScopes.stream()).toList(),
            commonTables,
            database,
            defaultLocking,
            depth,
            false)
        .descend(depth);
  }

  QueryContext withCommonTable(CommonTable table) {
    return new QueryContext(
        binder,
        slots,
        outerColumns,
        outerScopes,
        table,
        database,
        defaultLocking,
        depth,
        isOrderIgnored);
  }

  QueryContext withOrderIgnored(boolean isIgnored) {
    return new QueryContext(
        binder,
        slots,
        outerColumns,
        outerScopes,
        commonTables,
        database,
        defaultLocking,
        depth,
        isIgnored);
  }

  @Nullable CommonTable findCommonTable(TableName name) {
    CommonTable table = name.database() == null ? commonTables : null;
    while (table != null && !table.definition.name().equals(name.name())) {
      table = table.context.commonTables;
    }
    return table;
  }

  NameResolver createResolver(NameScope scope, String clause) {
    ColumnResolver columns = createColumnResolver(scope, clause);
    return createResolver(scope, columns, columns, clause, _ -> null);
  }

  /**
   * Returns the resolver of a clause.
   *
   * @param subqueryColumns what the clause's subqueries see of this query
   * @param functions binds the aggregates and window functions that the clause allows
   */
  NameResolver createResolver(
      NameScope scope,
      ColumnResolver columns,
      ColumnResolver subqueryColumns,
      String clause,
      NameResolver functions) {
    return new NameResolver() {
      @Override
      public @Nullable BoundExpression resolve(Expression node) {
        if (node instanceof Expression.Column name) {
          BoundExpression column = columns.findColumn(name);
          BoundExpression value = column == null ? getOuterColumn(name, clause) : column;
          binder.recordResolution(() -> (column == null ? "outer " : "") + name.name());
          return value;
        }
        if (SubqueryBinder.hasSubquery(node)) {
          return new SubqueryBinder(descend(scope, subqueryColumns), this).bindNode(node);
        }
        BoundExpression function = functions.resolve(node);
        if (function == null) {
          checkNotMisplaced(node);
        }
        return function;
      }
    };
  }

  /**
   * An exact qualifier in an enclosing query takes precedence over one in another case in {@code
   * scope}.
   */
  @Nullable BoundColumn findColumn(NameScope scope, Expression.Column name, String clause) {
    return outerScopes.stream().anyMatch(outer -> outer.hasExactColumn(name))
            && !scope.hasExactColumn(name)
        ? null
        : scope.findColumn(name, clause);
  }

  ColumnResolver createColumnResolver(NameScope scope, String clause) {
    return name -> {
      BoundColumn column = findColumn(scope, name, clause);
      if (column == null) {
        return null;
      }
      BoundTable table = column.table();
      binder.recordResolution(() ->
          (name.table() == null ? "" : "qualified ")
              + name.name()
              + " of "
              + table.getDefinition().name()
              + " as "
              + table.alias());
      return column.toExpression();
    };
  }

  private BoundExpression getOuterColumn(Expression.Column name, String clause) {
    BoundExpression column = outerColumns == null ? null : outerColumns.findColumn(name);
    if (column == null) {
      throw NameScope.createUnknownError(name, clause);
    }
    slots.recordOuterReference(column);
    return column;
  }

  private void checkNotMisplaced(Expression node) {
    if (node instanceof Expression.Window) {
      throw SqlError.INVALID_WINDOW_USE.toException(
          "You cannot use a window function in this context.");
    }
    if (node instanceof Expression.Aggregate
        || node instanceof Expression.ListAggregate
        || (node instanceof Expression.Call call && call.name().equals("GROUPING"))) {
      throw outerColumns == null
          ? SqlError.INVALID_AGGREGATE_USE.toException("Invalid use of group function")
          : SqlError.unsupported("an aggregate of an enclosing query");
    }
  }
}
