package io.cellgate.sql.plan;

import static java.util.Objects.requireNonNull;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Expression.Column;
import io.cellgate.sql.ast.Literal;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.expression.Aggregate;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.expression.Nullability;
import io.cellgate.sql.expression.Operator;
import io.cellgate.sql.expression.ResultTypes;
import io.cellgate.sql.expression.VolatileFunctions;
import io.cellgate.sql.program.SortKey;
import io.cellgate.sql.type.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds the select list and the clauses that can refer to it. */
final class SelectList {
  private static final int MAX_ITEM_COUNT = 4096;
  private static final String FIELD_LIST = "field list";
  private static final String ORDER_CLAUSE = "order clause";

  /** Each use of an alias repeats its expression, so a short statement can be a huge tree. */
  private static final int MAX_REPEATED_NODES = 100_000;

  private final QueryContext context;
  private final NameScope scope;
  private final StatementBinder binder;
  private final AggregateBinder aggregates;
  private final WindowBinder windows;
  private final List<String> names = new ArrayList<>();
  private final List<BoundExpression> outputs = new ArrayList<>();

  /** By index, the outputs that name a column, and the syntax of the others. */
  private final Map<Integer, BoundColumn> outputColumns = new HashMap<>();

  private final Map<Integer, Expression> outputSyntax = new HashMap<>();
  // What the subqueries of the select list, HAVING and ORDER BY read.
  private final List<BoundExpression> aliasesInSubqueries = new ArrayList<>();
  private final List<BoundExpression> columnsInSubqueries = new ArrayList<>();

  private long repeatedNodeCount;

  SelectList(Select select, FromBinder from, QueryContext context) {
    this.context = context;
    scope = from.getScope();
    binder = context.binder();
    aggregates = new AggregateBinder(from, context);
    windows = new WindowBinder(select.extensions().windows(), context);
    for (Select.Item item : select.items()) {
      switch (item) {
        case Select.AllColumns all ->
            expandAllColumns(all)
                .forEach(column -> {
                  outputColumns.put(outputs.size(), column);
                  addOutput(column.getDefinition().name(), column.toExpression());
                });
        case Select.Output output -> bindOutput(output);
      }
    }
    if (select.distinct()) {
      context
          .binder()
          .recordResolution(() ->
              "distinct columns: " + names.stream().sorted(String.CASE_INSENSITIVE_ORDER).toList());
    }
  }

  static void checkItemCount(int itemCount) {
    if (itemCount > MAX_ITEM_COUNT) {
      throw SqlError.TOO_MANY_COLUMNS.toException(
          "Too many columns; a query can have %d each of result columns, aggregates, sort keys and group keys"
              .formatted(MAX_ITEM_COUNT));
    }
  }

  List<BoundExpression> getOutputs() {
    return outputs;
  }

  /**
   * Returns those of {@code groupKeys} that are computed, and that a subquery reads by their alias.
   */
  List<BoundExpression> findAliasedKeys(List<BoundExpression> groupKeys) {
    return groupKeys.stream()
        .filter(key -> !(key instanceof ColumnSlot) && aliasesInSubqueries.contains(key))
        .toList();
  }

  /** Returns the slots that subqueries read only through the alias of one of {@code groupKeys}. */
  BitSet findSlotsBehindAliases(List<BoundExpression> groupKeys) {
    List<BoundExpression> otherValues =
        Stream.concat(
                columnsInSubqueries.stream(),
                aliasesInSubqueries.stream().filter(value -> !groupKeys.contains(value)))
            .toList();
    return SlotSets.subtract(
        context.slots().findSlots(findAliasedKeys(groupKeys)),
        context.slots().findSlots(otherValues));
  }

  AggregateBinder getAggregateBinder() {
    return aggregates;
  }

  List<WindowBinder.BoundWindow> getWindows() {
    return windows.getWindows();
  }

  /** {@code hasEmptyGroup} is whether the result has a row even if the tables have none. */
  List<ResultColumn> describeColumns(boolean hasEmptyGroup) {
    return IntStream.range(0, outputs.size())
        .mapToObj(index -> describeColumn(index, hasEmptyGroup))
        .toList();
  }

  /** A bare name in ORDER BY means a result column before it means a table's column. */
  SortKey bindOrderItem(Select.OrderItem item) {
    String clause = ORDER_CLAUSE;
    BoundExpression output =
        item.expression() instanceof Column name
            ? findOutput(name, clause)
            : findOutputAt(item.expression(), clause);
    return SortKey.ofOrderItem(
        output == null
            ? binder.bind(
                item.expression(), createResolver(findColumnOrOutput(clause), clause, true))
            : output,
        item.descending());
  }

  BoundExpression bindGroupKey(Expression node) {
    String clause = "group statement";
    BoundExpression output = findOutputAt(node, clause);
    QueryContext.ColumnResolver columns = findColumnOrOutput(clause);
    BoundExpression key =
        output == null
            ? binder.bind(node, context.createResolver(scope, columns, columns, clause, _ -> null))
            : output;
    if (readsAggregateOrWindow(key)) {
      throw SqlError.INVALID_GROUP_KEY.toException("Can't group on an aggregate");
    }
    return key;
  }

  /** A name in HAVING means a column of GROUP BY, else a result column. */
  BoundExpression bindHaving(Expression condition, List<BoundExpression> groupKeys) {
    String clause = "having clause";
    QueryContext.ColumnResolver columns =
        name -> {
          BoundExpression output = findOutput(name, clause);
          if (output == null) {
            BoundExpression column = context.createColumnResolver(scope, clause).findColumn(name);
            return column != null && (groupKeys.contains(column) || outputs.contains(column))
                ? column
                : null;
          }
          return scope.columns().stream()
              .filter(column -> column.hasName(name.name()))
              .map(BoundColumn::toExpression)
              .filter(groupKeys::contains)
              .findFirst()
              .orElse(output);
        };
    BoundExpression having =
        binder.bindCondition(condition, createResolver(columns, clause, false));
    if (windows.readsWindow(having)) {
      throw SqlError.INVALID_WINDOW_ALIAS_USE.toException(
          "You cannot use the alias of an expression containing a window function in this context.");
    }
    return having;
  }

  private void bindOutput(Select.Output output) {
    String clause = FIELD_LIST;
    BoundColumn column =
        output.expression() instanceof Column name ? context.findColumn(scope, name, clause) : null;
    if (column == null) {
      outputSyntax.put(outputs.size(), output.expression());
    } else {
      outputColumns.put(outputs.size(), column);
    }
    addOutput(
        output.name(),
        binder.bind(
            output.expression(),
            createResolver(context.createColumnResolver(scope, clause), clause, true)));
  }

  private void addOutput(String name, BoundExpression expression) {
    checkItemCount(outputs.size() + 1);
    names.add(name);
    outputs.add(expression);
  }

  private List<BoundColumn> expandAllColumns(Select.AllColumns all) {
    TableName table = all.table();
    List<BoundColumn> columns = table == null ? scope.columns() : scope.findColumnsOf(table);
    if (columns.isEmpty()) {
      throw table == null
          ? SqlError.NO_TABLES_USED.toException("No tables used")
          : SqlError.DROP_UNKNOWN_TABLE.toException("Unknown table '" + table.name() + "'");
    }
    return columns.stream().filter(BoundColumn::isVisible).toList();
  }

  private ResultColumn describeColumn(int index, boolean hasEmptyGroup) {
    String name = names.get(index);
    BoundExpression output = outputs.get(index);
    BoundColumn column = outputColumns.get(index);
    BoundColumn source = context.slots().findColumn(output);
    ResultColumn.Origin origin =
        source != null && source.table().isStored()
            ? new ResultColumn.Origin(
                source.table().getDefinition(),
                (column == null ? source : column).table().alias(),
                source.column())
            : null;
    if (column != null) {
      return new ResultColumn(
          name,
          column.getDefinition().type(),
          hasEmptyGroup || context.slots().isNullable(column),
          origin);
    }
    Nullability nullability =
        new Nullability(reference -> {
          BoundColumn referenced = context.findColumn(scope, reference, FIELD_LIST);
          return hasEmptyGroup || referenced == null || context.slots().isNullable(referenced);
        });
    return new ResultColumn(
        name,
        source == null
            ? ResultTypes.describeType(output.mapColumns(this::expandExtreme))
            : output.type(),
        nullability.isNullable(requireNonNull(outputSyntax.get(index))),
        origin);
  }

  /** Returns the argument of MIN or MAX of strings, which has its length, or else {@code slot}. */
  private BoundExpression expandExtreme(ColumnSlot slot) {
    Aggregate aggregate = aggregates.findAggregate(slot.slot());
    return aggregate == null
            || aggregate.concatenation() != null
            || !slot.type().getFamily().isStringOrBytes()
        ? slot
        : Call.of(
            Operator.CONVERT, SqlType.ofString(slot.type().collation()), aggregate.argument());
  }

  /** Resolves a name to a table's column, and otherwise to a result column. */
  private QueryContext.ColumnResolver findColumnOrOutput(String clause) {
    return name -> {
      BoundExpression column = context.createColumnResolver(scope, clause).findColumn(name);
      return column == null ? findOutput(name, clause) : column;
    };
  }

  /** Returns the resolver of a clause that allows aggregates. */
  private NameResolver createResolver(
      QueryContext.ColumnResolver columns, String clause, boolean allowsWindows) {
    NameResolver keys = context.createResolver(scope, columns, columns, clause, _ -> null);
    NameResolver functions =
        node ->
            allowsWindows && node instanceof Expression.Window window
                ? windows.bindWindow(
                    window,
                    createResolver(context.createColumnResolver(scope, clause), clause, false))
                : aggregates.bindNode(node, keys, createArgumentResolver(clause));
    // A subquery of the select list can use the aliases before it.
    QueryContext.ColumnResolver visible = allowsWindows ? findColumnOrOutput(clause) : columns;
    QueryContext.ColumnResolver subqueryColumns =
        name -> {
          BoundExpression column = visible.findColumn(name);
          if (column != null && readsAggregateOrWindow(column)) {
            throw SqlError.unsupported(
                "the alias '%s' of an aggregate or window function in a subquery; use a derived table"
                    .formatted(name.name()));
          }
          if (column != null) {
            (context.findColumn(scope, name, clause) == null
                    ? aliasesInSubqueries
                    : columnsInSubqueries)
                .add(column);
          }
          return column;
        };
    return context.createResolver(scope, columns, subqueryColumns, clause, functions);
  }

  /** In HAVING and ORDER BY, the argument of an aggregate can use an alias. */
  private NameResolver createArgumentResolver(String clause) {
    QueryContext.ColumnResolver tableColumns = context.createColumnResolver(scope, FIELD_LIST);
    QueryContext.ColumnResolver columns =
        name -> {
          BoundExpression column = tableColumns.findColumn(name);
          if (column != null || clause.equals(FIELD_LIST)) {
            return column;
          }
          BoundExpression output = findOutput(name, clause);
          if (output != null && readsAggregateOrWindow(output)) {
            // In ORDER BY, but not in HAVING, MySQL then reads the enclosing query's column.
            if (clause.equals(ORDER_CLAUSE)
                && context.outerScopes().stream()
                    .anyMatch(outer -> outer.findColumn(name, clause) != null)) {
              return null;
            }
            throw SqlError.INVALID_AGGREGATE_USE.toException("Invalid use of group function");
          }
          if (output != null && VolatileFunctions.isVolatile(output)) {
            throw VolatileFunctions.createRefusal("through an alias in an aggregate");
          }
          return output;
        };
    return context.createResolver(scope, columns, tableColumns, FIELD_LIST, _ -> null);
  }

  private boolean readsAggregateOrWindow(BoundExpression expression) {
    return context.slots().findSlots(expression).intersects(SlotSets.of(aggregates.getSlots()))
        || windows.readsWindow(expression);
  }

  private @Nullable BoundExpression findOutput(Column name, String clause) {
    List<BoundExpression> matches =
        IntStream.range(0, names.size())
            .filter(index -> name.table() == null && names.get(index).equalsIgnoreCase(name.name()))
            .mapToObj(outputs::get)
            .distinct()
            .toList();
    if (matches.size() > 1) {
      throw NameScope.createAmbiguityError(name, clause);
    }
    return matches.isEmpty() ? null : countRepetition(matches.getFirst());
  }

  private BoundExpression countRepetition(BoundExpression output) {
    repeatedNodeCount += Expressions.findAll(output, BoundExpression.class).size();
    if (repeatedNodeCount > MAX_REPEATED_NODES) {
      throw SqlError.unsupported(
          "aliases that expand to more than " + MAX_REPEATED_NODES + " nodes");
    }
    return output;
  }

  /** Returns null unless {@code node} is a position in the select list. */
  private @Nullable BoundExpression findOutputAt(Expression node, String clause) {
    if (!(node instanceof Literal literal)
        || (literal.kind() != Literal.Kind.INTEGER && literal.kind() != Literal.Kind.UNSIGNED)) {
      return null;
    }
    long position = literal.getLong();
    if (position < 1 || position > outputs.size()) {
      throw SqlError.UNKNOWN_COLUMN.toException(
          "Unknown column '%s' in '%s'".formatted(Long.toUnsignedString(position), clause));
    }
    BoundExpression output = outputs.get((int) position - 1);
    binder.recordResolution(() -> "position " + position + ": " + names.get((int) position - 1));
    return countRepetition(output);
  }
}
