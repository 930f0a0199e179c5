package io.cellgate.sql.plan;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Expression.AggregateFunction;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.TableSource;
import io.cellgate.sql.expression.Aggregate;
import io.cellgate.sql.expression.Binder;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.expression.Constant;
import io.cellgate.sql.expression.JsonParameters;
import io.cellgate.sql.expression.SessionTimeZone;
import io.cellgate.sql.expression.VolatileFunctions;
import io.cellgate.sql.operator.Rollup;
import io.cellgate.sql.program.SortKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One SELECT, without set operations, after binding. */
final class QueryBlock implements BoundQuery {
  final JoinGroup group;
  final List<BoundExpression> groupKeys;
  final List<Aggregate> aggregates;
  final int[] aggregateSlots;
  final @Nullable Rollup rollup;
  final @Nullable BoundExpression having;
  final List<WindowBinder.BoundWindow> windows;
  final boolean distinct;

  /** Whether MySQL stores the groups for a later sort or DISTINCT. */
  final boolean sortsGroups;

  final List<SortKey> sortKeys;
  final @Nullable BoundExpression limit;
  final @Nullable BoundExpression offset;

  private final SlotTable slots;
  private final boolean hasTables;
  private List<BoundExpression> outputs;
  private final List<ResultColumn> columns;
  private final BitSet outerSlots;

  /** {@code outerSlots} is filled while this constructor binds names. */
  QueryBlock(Select select, QueryContext context, BitSet outerSlots) {
    this.outerSlots = outerSlots;
    slots = context.slots();
    hasTables = select.from() != null;
    distinct = select.distinct();
    FromBinder from =
        new FromBinder(
            select.from(),
            select.where(),
            select.lock(),
            context.withOrderIgnored(ignoresInputOrder(select, context)));
    group = from.getGroup();
    SelectList.checkItemCount(Math.max(select.groupBy().size(), select.orderBy().size()));
    SelectList selectList = new SelectList(select, from, context);
    AggregateBinder aggregateBinder = selectList.getAggregateBinder();
    boolean hasRollup = select.extensions().rollup();
    List<BoundExpression> keys = select.groupBy().stream().map(selectList::bindGroupKey).toList();
    groupKeys =
        hasRollup ? keys : keys.stream().map(QueryBlock::replaceConstantKey).distinct().toList();
    BoundExpression boundHaving =
        select.having() == null ? null : selectList.bindHaving(select.having(), groupKeys);
    aggregates = aggregateBinder.getAggregates();
    boolean isAggregated = isGrouped();
    List<SortKey> boundKeys = select.orderBy().stream().map(selectList::bindOrderItem).toList();
    if (isGrouped() && !isAggregated) {
      throw select.from() instanceof TableSource.SetOperation
          ? SqlError.AGGREGATE_IN_UNION_ORDER.toException(
              "ORDER BY contains an aggregate function and applies to a UNION, EXCEPT or INTERSECT")
          : SqlError.AGGREGATE_ONLY_IN_ORDER_BY.toException(
              "ORDER BY contains an aggregate function and applies to the result of a non-aggregated query");
    }
    aggregateSlots = aggregateBinder.getSlots();
    if (groupKeys.isEmpty()
        && context.binder().isBuffered(select)
        && !SingleRowJoin.hasOnlyConstantTables(group)) {
      // The temporary table computes the only group, as it does unordered ones.
      aggregates.replaceAll(Aggregate::withRoundedArgument);
    }
    if (hasRollup && !selectList.findAliasedKeys(groupKeys).isEmpty()) {
      throw SqlError.unsupported(
          "the alias of a computed key of WITH ROLLUP in a subquery; use a derived table");
    }
    RollupBinder rollupBinder = new RollupBinder(hasRollup ? groupKeys : List.of(), slots);
    rollup =
        rollupBinder.createRollup(
            aggregateBinder.getGroupingCalls(), !selectList.getWindows().isEmpty());
    boolean storesWindows = !selectList.getWindows().isEmpty() && !hasSingleGroup();
    windows =
        selectList.getWindows().stream()
            .map(window ->
                window.adjustAggregate(storesWindows).mapKeys(rollupBinder::convertSortKey))
            .toList();
    sortsGroups =
        isGrouped()
            && !hasSingleGroup()
            && (distinct
                || boundKeys.stream()
                    .anyMatch(key -> hasRollup || !groupKeys.contains(key.expression())));
    UnaryOperator<BoundExpression> roundOperands =
        storesWindows || sortsGroups
            ? createOperandRounding()::roundOperands
            : UnaryOperator.identity();
    outputs =
        selectList.getOutputs().stream().map(rollupBinder::replaceKeys).map(roundOperands).toList();
    having = boundHaving == null ? null : rollupBinder.replaceKeys(boundHaving);
    boolean needsOrder =
        !context.isOrderIgnored() || select.limit() != null || distinct || isGrouped();
    sortKeys =
        boundKeys.stream()
            .filter(_ -> needsOrder)
            .map(key -> key.mapExpression(rollupBinder::convertSortKey))
            .map(key -> key.mapExpression(rollupBinder::replaceKeys).mapExpression(roundOperands))
            .toList();
    columns = selectList.describeColumns(isGrouped() && (groupKeys.isEmpty() || hasRollup));
    // Tables of information_schema declare no keys, from which other columns could follow.
    boolean checksGrouping =
        context.binder().requiresFullGroupBy()
            && group.members.stream().noneMatch(JoinGroup.Inline.class::isInstance);
    if (isGrouped() && checksGrouping) {
      new GroupingCheck(this, slots, selectList.findSlotsBehindAliases(groupKeys))
          .checkClauses(
              selectList.getOutputs(), boundKeys.stream().map(SortKey::expression).toList());
    }
    checkComparedValues(context.binder().requiresFullGroupBy());
    if (context.binder().getVolatileCallCount() > 0) {
      checkVolatileCalls();
    }
    limit = context.binder().bindRowCount(select.limit());
    offset = context.binder().bindRowCount(select.offset());
  }

  @Override
  public List<BoundExpression> outputs() {
    return outputs;
  }

  @Override
  public List<ResultColumn> columns() {
    return columns;
  }

  @Override
  public BitSet outerSlots() {
    return outerSlots;
  }

  /**
   * An ordered view is not merged, so a locking LIMIT that sorts it again would lock all its rows.
   * The order is then also ignored through queries that only select columns.
   */
  private static boolean ignoresInputOrder(Select select, QueryContext context) {
    if (select.limit() != null) {
      return !select.orderBy().isEmpty() && !select.lock().clauses().isEmpty();
    }
    return context.isOrderIgnored()
        && select.items().stream()
            .allMatch(item ->
                !(item instanceof Select.Output output)
                    || output.expression() instanceof Expression.Column);
  }

  private OperandRounding createOperandRounding() {
    return new OperandRounding(
        SlotSets.of(windows.stream().mapToInt(WindowBinder.BoundWindow::slot).toArray()),
        SlotSets.of(aggregateSlots));
  }

  /** MySQL does not evaluate a constant grouping key, which therefore cannot fail. */
  private static BoundExpression replaceConstantKey(BoundExpression key) {
    return key.isConstant() ? Constant.of(0L) : key;
  }

  /**
   * Applies {@link TimeLookups} and {@link IntegerLookups}, once no further condition can be merged
   * into this block. With MIN or MAX, MySQL can take the result from an index and check no
   * condition.
   */
  void convertLookups(TimeLookups timeLookups) {
    boolean hasMinOrMax =
        aggregates.stream()
            .map(Aggregate::function)
            .anyMatch(Set.of(AggregateFunction.MIN, AggregateFunction.MAX)::contains);
    group.convertLookups(timeLookups, false, !hasMinOrMax);
  }

  /** Is called once, if the outputs go to the client. */
  void localizeOutputs(SessionTimeZone timeZone) {
    outputs = outputs.stream().map(timeZone::localizeTimestamp).toList();
    if (isStreamed() || isGroupedInKeyOrder()) {
      outputs = outputs.stream().map(JsonParameters::restoreClientText).toList();
    }
  }

  boolean isGrouped() {
    return !groupKeys.isEmpty() || !aggregates.isEmpty();
  }

  /** Returns whether MySQL knows that there is at most one group, which it then does not store. */
  boolean hasSingleGroup() {
    return isGrouped()
        && rollup == null
        && (groupKeys.isEmpty() || SingleRowJoin.areFixed(groupKeys, group));
  }

  /** Returns whether MySQL needs no temporary table for the outputs. */
  boolean isStreamed() {
    BitSet sortSlots = slots.findSlots(getSortExpressions());
    return groupKeys.isEmpty()
        && !distinct
        && windows.isEmpty()
        && group.getTables().stream()
                .filter(table -> sortSlots.intersects(table.getSlots()))
                .count()
            <= 1;
  }

  /** Returns whether MySQL can return each group while it scans the first table's primary key. */
  private boolean isGroupedInKeyOrder() {
    if (distinct || !windows.isEmpty() || rollup != null || group.getTables().isEmpty()) {
      return false;
    }
    BoundTable table = group.getTables().getFirst();
    if (!table.isStored()) {
      return false;
    }
    List<BoundExpression> keyColumns =
        table.getDefinition().getPrimaryKey().columns().stream()
            .map(column -> new BoundColumn(table, column).toExpression())
            .toList();
    return groupKeys.equals(keyColumns) && groupKeys.containsAll(getSortExpressions());
  }

  /** Returns whether this only filters and projects a join, as a merged view does. */
  boolean isMergeable() {
    return isMergeableInMySql()
        && group.filters.stream().noneMatch(VolatileFunctions::isVolatile)
        && sortKeys.isEmpty()
        && outputs.stream().allMatch(output -> slots.findSubqueries(output).isEmpty());
  }

  boolean isMergeableInMySql() {
    return hasTables
        && !isGrouped()
        && having == null
        && windows.isEmpty()
        && !distinct
        && limit == null
        && outputs.stream().noneMatch(VolatileFunctions::isVolatile)
        && outputs.stream()
            .flatMap(output -> slots.findSubqueries(output).stream())
            .noneMatch(BoundSubquery::isCorrelated);
  }

  /** Returns whether this has no clause but a select list of constants. */
  boolean isConstantRow() {
    return !hasTables
        && group.filters.isEmpty()
        && !isGrouped()
        && having == null
        && limit == null
        && outputs.stream().allMatch(BoundExpression::isConstant);
  }

  /** Returns whether one execution can serve many rows of an enclosing query. */
  boolean isBatchable() {
    return hasTables && limit == null && windows.isEmpty() && rollup == null;
  }

  List<BoundExpression> getSortExpressions() {
    return sortKeys.stream().map(SortKey::expression).toList();
  }

  List<BoundExpression> getWindowExpressions() {
    return windows.stream().flatMap(WindowBinder.BoundWindow::getExpressions).toList();
  }

  /** Returns LIMIT and OFFSET, as far as they are given. */
  List<BoundExpression> getRowLimit() {
    return Stream.concat(Stream.ofNullable(limit), Stream.ofNullable(offset)).toList();
  }

  private void checkComparedValues(boolean requiresFullGroupBy) {
    if (distinct) {
      sortKeys.forEach(key -> requireComputableFromOutputs(key.expression(), requiresFullGroupBy));
    }
  }

  /** An alias repeats its expression, and DISTINCT evaluates each output for its key too. */
  private void checkVolatileCalls() {
    List<BoundExpression> evaluated = new ArrayList<>(outputs);
    evaluated.addAll(distinct ? outputs : List.of());
    evaluated.addAll(getSortExpressions());
    evaluated.addAll(Stream.ofNullable(having).toList());
    VolatileFunctions.requireSingleUse(evaluated);
    if (Stream.concat(groupKeys.stream(), getWindowExpressions().stream())
        .anyMatch(VolatileFunctions::isVolatile)) {
      throw VolatileFunctions.createRefusal("in GROUP BY or a window function");
    }
  }

  private void requireComputableFromOutputs(
      BoundExpression expression, boolean requiresFullGroupBy) {
    if (outputs.contains(expression)
        || outputs.stream().map(Binder::toFractionalCastOperand).anyMatch(expression::equals)) {
      return;
    }
    if (expression instanceof ColumnSlot) {
      String cause = "DISTINCT with ORDER BY on a value that is not in the select list";
      throw requiresFullGroupBy && slots.findColumn(expression) != null
          ? SqlError.ORDER_NOT_IN_DISTINCT.toException(
              cause + " is incompatible with sql_mode=only_full_group_by")
          : SqlError.unsupported(cause);
    }
    expression
        .getOperands()
        .forEach(operand -> requireComputableFromOutputs(operand, requiresFullGroupBy));
  }
}
