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
import io.cellgate.sql.program.SortKey;
import io.cellgate.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Binds the select list and the clauses that can refer to it. An aggregate becomes a slot after
 * those of the tables.
 */
final class SelectList {
  private static final int MAX_ITEM_COUNT = 4096;

  /** Each use of an alias repeats its expression, so a short statement can be a huge tree. */
  private static final int MAX_REPEATED_NODES = 100_000;

  private final FromClause from;
  private final NameScope scope;
  private final StatementBinder binder;
  private final List<String> names = new ArrayList<>();
  private final List<BoundExpression> outputs = new ArrayList<>();

  /** The expression of each output, or null for a column of {@code *}. */
  private final List<@Nullable Expression> outputSyntax = new ArrayList<>();

  private final List<Aggregate> aggregates = new ArrayList<>();
  private long repeatedNodeCount;

  SelectList(List<Select.Item> items, FromClause from, StatementBinder binder) {
    this.from = from;
    this.scope = from.getScope();
    this.binder = binder;
    for (Select.Item item : items) {
      switch (item) {
        case Select.AllColumns all ->
            expandAllColumns(all)
                .forEach(column ->
                    addOutput(column.getDefinition().name(), null, column.toExpression()));
        case Select.Output output ->
            addOutput(
                output.name(),
                output.expression(),
                binder.bind(
                    output.expression(), allowAggregates(scope.createResolver("field list"))));
      }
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

  List<Aggregate> getAggregates() {
    return aggregates;
  }

  /** {@code hasEmptyGroup} is whether the result has a row even if the tables have none. */
  List<ResultColumn> describeColumns(boolean hasEmptyGroup) {
    return IntStream.range(0, outputs.size())
        .mapToObj(index -> describeColumn(index, hasEmptyGroup))
        .toList();
  }

  /** A bare name in ORDER BY means a result column before it means a table's column. */
  SortKey bindOrderItem(Select.OrderItem item) {
    String clause = "order clause";
    BoundExpression output =
        item.expression() instanceof Column name
            ? findOutput(name, clause)
            : findOutputAt(item.expression(), clause);
    return new SortKey(
        output == null
            ? binder.bind(item.expression(), allowAggregates(createResolver(clause)))
            : output,
        item.descending());
  }

  BoundExpression bindGroupKey(Expression node) {
    String clause = "group statement";
    BoundExpression output = findOutputAt(node, clause);
    BoundExpression key = output == null ? binder.bind(node, createResolver(clause)) : output;
    if (Expressions.findColumnSlots(Stream.of(key)).anyMatch(slot -> slot >= from.getSlotCount())) {
      throw SqlError.INVALID_GROUP_KEY.toException("Can't group on an aggregate");
    }
    return key;
  }

  /** A name in HAVING means a column of GROUP BY, else a result column. */
  BoundExpression bindHaving(Expression condition, List<BoundExpression> groupKeys) {
    String clause = "having clause";
    NameResolver resolver =
        node -> {
          if (!(node instanceof Column name)) {
            return null;
          }
          BoundExpression output = findOutput(name, clause);
          if (output == null) {
            BoundExpression column = scope.getColumn(name, clause).toExpression();
            if (!groupKeys.contains(column) && !outputs.contains(column)) {
              throw SqlError.UNKNOWN_COLUMN.toException(
                  "Unknown column '%s' in '%s'".formatted(name.name(), clause));
            }
            return column;
          }
          return scope.columns().stream()
              .filter(column -> column.hasName(name.name()))
              .<BoundExpression>map(BoundColumn::toExpression)
              .filter(groupKeys::contains)
              .findFirst()
              .orElse(output);
        };
    return binder.bindCondition(condition, allowAggregates(resolver));
  }

  private void addOutput(String name, @Nullable Expression syntax, BoundExpression expression) {
    checkItemCount(outputs.size() + 1);
    names.add(name);
    outputSyntax.add(syntax);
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
    if (!(output instanceof ColumnSlot slot) || slot.slot() >= from.getSlotCount()) {
      Nullability nullability =
          new Nullability(
              reference -> hasEmptyGroup || isNullable(scope.getColumn(reference, "field list")));
      return new ResultColumn(
          name,
          ResultTypes.describeType(output.mapColumns(this::expandExtreme)),
          nullability.isNullable(requireNonNull(outputSyntax.get(index))),
          null);
    }
    BoundTable table = from.getTables().get(from.findTableIndex(slot.slot()));
    BoundColumn column = new BoundColumn(table, slot.slot() - table.firstSlot());
    return new ResultColumn(
        name,
        output.type(),
        hasEmptyGroup || isNullable(column),
        from.getInlineRows() == null
            ? new ResultColumn.Origin(table.getDefinition(), table.alias(), column.column())
            : null);
  }

  private boolean isNullable(BoundColumn column) {
    return scope.tables().get(from.findTableIndex(column.table().firstSlot())).outer()
        || column.getDefinition().nullable();
  }

  /** Returns the argument of MIN or MAX of strings, which has its length, or else {@code slot}. */
  private BoundExpression expandExtreme(ColumnSlot slot) {
    return slot.slot() < from.getSlotCount() || !slot.type().getFamily().isStringOrBytes()
        ? slot
        : Call.of(
            Operator.CONVERT,
            SqlType.ofString(slot.type().collation()),
            aggregates.get(slot.slot() - from.getSlotCount()).argument());
  }

  /** Resolves a name to a table's column, and otherwise to a result column. */
  private NameResolver createResolver(String clause) {
    return node -> {
      if (!(node instanceof Column name)) {
        return null;
      }
      BoundExpression output =
          scope.findColumn(name, clause) == null ? findOutput(name, clause) : null;
      return output == null ? scope.getColumn(name, clause).toExpression() : output;
    };
  }

  private NameResolver allowAggregates(NameResolver resolver) {
    return node ->
        node instanceof Expression.Aggregate call ? bindAggregate(call) : resolver.resolve(node);
  }

  private BoundExpression bindAggregate(Expression.Aggregate call) {
    Aggregate aggregate =
        Aggregate.bind(call, binder.createBinder(scope.createResolver("field list")));
    if (!aggregates.contains(aggregate)) {
      aggregates.add(aggregate);
      checkItemCount(aggregates.size());
    }
    return new ColumnSlot(from.getSlotCount() + aggregates.indexOf(aggregate), aggregate.getType());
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
    return countRepetition(outputs.get((int) position - 1));
  }
}
