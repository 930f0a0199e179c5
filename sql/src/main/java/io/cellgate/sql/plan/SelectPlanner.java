package io.cellgate.sql.plan;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression.AggregateFunction;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.expression.Aggregate;
import io.cellgate.sql.expression.Binder;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.expression.Constant;
import io.cellgate.sql.program.Aggregation;
import io.cellgate.sql.program.Projection;
import io.cellgate.sql.program.RowOutput;
import io.cellgate.sql.program.SelectProgram;
import io.cellgate.sql.program.SortKey;
import io.cellgate.sql.program.TableScan;
import io.cellgate.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Divides a SELECT between the nodes and the router. */
final class SelectPlanner {
  private final Select select;
  private final StatementBinder binder;
  private final FromClause from;
  private final SelectList selectList;
  private final List<BoundExpression> groupKeys;
  private final @Nullable BoundExpression having;
  private final List<SortKey> sortKeys;

  SelectPlanner(Select select, StatementBinder binder) {
    this.select = select;
    this.binder = binder;
    from = new FromClause(select.from(), select.where(), binder);
    SelectList.checkItemCount(Math.max(select.groupBy().size(), select.orderBy().size()));
    selectList = new SelectList(select.items(), from, binder);
    groupKeys =
        select.groupBy().stream()
            .map(selectList::bindGroupKey)
            .map(SelectPlanner::replaceConstantKey)
            .distinct()
            .toList();
    having = select.having() == null ? null : selectList.bindHaving(select.having(), groupKeys);
    boolean isAggregated = isGrouped();
    sortKeys = select.orderBy().stream().map(selectList::bindOrderItem).toList();
    if (isGrouped() && !isAggregated) {
      throw SqlError.AGGREGATE_ONLY_IN_ORDER_BY.toException(
          "ORDER BY contains an aggregate function and applies to the result of a non-aggregated query");
    }
    // Tables of information_schema declare no keys, from which other columns could follow.
    if (isAggregated && binder.requiresFullGroupBy() && from.getInlineRows() == null) {
      checkGrouping();
    }
  }

  /** MySQL does not evaluate a constant grouping key, which therefore cannot fail. */
  private static BoundExpression replaceConstantKey(BoundExpression key) {
    return key.isConstant() ? Constant.of(0L) : key;
  }

  private void checkGrouping() {
    GroupingCheck check = new GroupingCheck(from, groupKeys);
    List<BoundExpression> outputs = selectList.getOutputs();
    check.checkClause("SELECT list", outputs, List.of());
    if (!groupKeys.isEmpty()) {
      check.checkClause(
          "ORDER BY clause", sortKeys.stream().map(SortKey::expression).toList(), outputs);
    }
  }

  Plan createPlan() {
    from.convertLookups(
        selectList.getAggregates().stream()
            .map(Aggregate::function)
            .anyMatch(Set.of(AggregateFunction.MIN, AggregateFunction.MAX)::contains));
    Operation.Query query = createQuery();
    Plan.Access access =
        query.inlineRows() != null
            ? Plan.Access.ROUTER
            : query.program().locking() ? Plan.Access.LOCK : Plan.Access.READ;
    return binder.createPlan(
        selectList.describeColumns(isGrouped() && groupKeys.isEmpty()),
        access,
        PointReadPlanner.simplifyQuery(query));
  }

  Operation.Query createQuery() {
    groupKeys.forEach(SelectPlanner::requireComparable);
    sortKeys.forEach(key -> requireComparable(key.expression()));
    if (select.distinct()) {
      selectList.getOutputs().forEach(SelectPlanner::requireComparable);
      sortKeys.forEach(key -> requireComputableFromOutputs(key.expression()));
    }
    return isGrouped() ? createGroupedQuery() : createRowQuery();
  }

  private boolean isGrouped() {
    return !groupKeys.isEmpty() || !selectList.getAggregates().isEmpty();
  }

  private Operation.Query createRowQuery() {
    if (having != null) {
      from.addFilter(having);
    }
    List<BoundExpression> nodeOutputs = getProjectedExpressions().toList();
    ScanOrder order = ScanOrder.ofRequired(sortKeys);
    JoinPlanner.Join join = new JoinPlanner(from, order, nodeOutputs).chooseJoin();
    Route route = ShardRouting.createRoute(from, join.scans().getFirst());
    boolean needsKeys =
        !join.sorted() || !ShardRouting.isSingleShard(route, join.scans().getFirst());
    Projection projection =
        new Projection(
            getResultValues(true),
            needsKeys ? sortKeys : List.of(),
            join.sorted(),
            select.distinct());
    return createQuery(route, join, projection, nodeOutputs, null, projection);
  }

  private Operation.Query createGroupedQuery() {
    List<SortKey> orderedGroupKeys = orderGroupKeys();
    List<Aggregate> aggregates = selectList.getAggregates();
    List<ColumnSlot> columns =
        Stream.concat(getProjectedExpressions(), Stream.ofNullable(having))
            .flatMap(expression -> Expressions.findAll(expression, ColumnSlot.class).stream())
            .filter(column -> column.slot() < from.getSlotCount())
            .distinct()
            .toList();
    List<BoundExpression> nodeOutputs = new ArrayList<>(groupKeys);
    nodeOutputs.addAll(columns);
    aggregates.forEach(aggregate -> nodeOutputs.add(aggregate.argument()));

    SortKey extremeKey = columns.isEmpty() ? findExtremeKey() : null;
    boolean hasEarlyEnd = extremeKey != null || (select.limit() != null && !groupKeys.isEmpty());
    List<SortKey> scanKeys = extremeKey == null ? orderedGroupKeys : List.of(extremeKey);
    ScanOrder order = hasEarlyEnd ? ScanOrder.ofRequired(scanKeys) : ScanOrder.ofOptional(scanKeys);
    JoinPlanner.Join join = new JoinPlanner(from, order, nodeOutputs).chooseJoin();
    Aggregation aggregation =
        new Aggregation(
            orderedGroupKeys,
            columns.stream().map(ColumnSlot::slot).toList(),
            AggregateRules.adjustAggregates(aggregates, from, groupKeys, join.sorted()),
            from.getSlotCount(),
            join.sorted() && !groupKeys.isEmpty(),
            join.sorted() && extremeKey != null);
    boolean sorted =
        groupKeys.isEmpty()
            || (sortKeys.size() <= orderedGroupKeys.size()
                && sortKeys.equals(orderedGroupKeys.subList(0, sortKeys.size())));
    Projection projection =
        new Projection(
            getResultValues(groupKeys.isEmpty()),
            sorted ? List.of() : sortKeys,
            sorted,
            select.distinct());
    Route route = ShardRouting.createRoute(from, join.scans().getFirst());
    return createQuery(route, join, aggregation, nodeOutputs, having, projection);
  }

  private Operation.Query createQuery(
      Route route,
      JoinPlanner.Join join,
      RowOutput rowOutput,
      List<BoundExpression> nodeOutputs,
      @Nullable BoundExpression groupFilter,
      Projection projection) {
    List<TableScan> scans = LockPlanner.addLocking(join.scans(), select.lock(), from);
    // Without LIMIT, sql_select_limit can end the query early.
    boolean mergesByKey =
        scans.size() == 1
            && scans.getFirst().locking() != null
            && (rowOutput instanceof Aggregation aggregation
                ? aggregation.firstRowOnly()
                : projection.sorted())
            && !ShardRouting.isSingleShard(route, scans.getFirst());
    SelectProgram program = new SelectProgram(scans, mergesByKey, rowOutput);
    return new Operation.Query(
        route,
        program,
        EncodedProgram.of(
            program.encode(),
            Stream.concat(nodeOutputs.stream(), JoinPlanner.getNodeExpressions(join.scans()))
                .toList()),
        from.getInlineRows(),
        groupFilter,
        projection,
        binder.bindRowCount(select.limit()),
        binder.bindRowCount(select.offset()));
  }

  /** Rows that MySQL does not stream pass through a temporary table, whose columns fix the text. */
  private List<BoundExpression> getResultValues(boolean isStreamed) {
    return isStreamed && !select.distinct()
        ? selectList.getOutputs().stream().map(Binder::toResultText).toList()
        : selectList.getOutputs();
  }

  private Stream<BoundExpression> getProjectedExpressions() {
    return Stream.concat(
        selectList.getOutputs().stream(), sortKeys.stream().map(SortKey::expression));
  }

  /** Groups come out in key order, so the keys that ORDER BY starts with go first. */
  private List<SortKey> orderGroupKeys() {
    Set<BoundExpression> remaining = new LinkedHashSet<>(groupKeys);
    List<SortKey> keys = new ArrayList<>();
    for (SortKey key : sortKeys) {
      if (!remaining.remove(key.expression())) {
        break;
      }
      keys.add(key);
    }
    remaining.forEach(expression -> keys.add(new SortKey(expression, false)));
    return keys;
  }

  /** Returns the order whose first row decides a lone MIN or MAX of a column, or else null. */
  private @Nullable SortKey findExtremeKey() {
    List<Aggregate> aggregates = selectList.getAggregates();
    if (!groupKeys.isEmpty()
        || aggregates.size() != 1
        || from.getTables().size() != 1
        || !(aggregates.getFirst().argument() instanceof ColumnSlot column)
        || column.type().kind() == TypeKind.ENUM) {
      return null;
    }
    boolean nullable =
        from.getTables().getFirst().getDefinition().columns().get(column.slot()).nullable();
    return switch (aggregates.getFirst().function()) {
      case MAX -> new SortKey(column, true);
      // NULL is first in an index, and MIN ignores it.
      case MIN -> nullable ? null : new SortKey(column, false);
      default -> null;
    };
  }

  /** JSON is stored as text, whose order and equality are not those of JSON values. */
  private static void requireComparable(BoundExpression expression) {
    if (expression.type().kind() == TypeKind.JSON) {
      throw SqlError.unsupported("ORDER BY, GROUP BY and DISTINCT on JSON values");
    }
  }

  private void requireComputableFromOutputs(BoundExpression expression) {
    if (selectList.getOutputs().contains(expression)) {
      return;
    }
    if (expression instanceof ColumnSlot column) {
      String cause = "DISTINCT with ORDER BY on a value that is not in the select list";
      throw binder.requiresFullGroupBy() && column.slot() < from.getSlotCount()
          ? SqlError.ORDER_NOT_IN_DISTINCT.toException(
              cause + " is incompatible with sql_mode=only_full_group_by")
          : SqlError.unsupported(cause);
    }
    expression.getOperands().forEach(this::requireComputableFromOutputs);
  }
}
