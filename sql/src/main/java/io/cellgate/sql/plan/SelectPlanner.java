package io.cellgate.sql.plan;

import io.cellgate.core.shard.Locking;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression.AggregateFunction;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.expression.Binder;
import io.cellgate.sql.expression.BoundExpression;
<<<<<<< HEAD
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
||||||| 8202c94b
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.program.Aggregation;
import io.cellgate.sql.program.Projection;
import io.cellgate.sql.program.RowOutput;
import io.cellgate.sql.program.SelectProgram;
import io.cellgate.sql.program.SortKey;
import io.cellgate.sql.program.TableScan;
import io.cellgate.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.LinkedHashSet;
=======
>>>>>>> patch
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Plans a SELECT. If one program on the shards can do all but the final merge, the plan is that
 * program; otherwise it is a tree of operators.
 */
final class SelectPlanner {
  private final StatementBinder binder;
  private final SlotTable slots;
  private final QueryBlock block;

  SelectPlanner(Select select, StatementBinder binder) {
<<<<<<< HEAD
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
||||||| 8202c94b
    this.select = select;
    this.binder = binder;
    from = new FromClause(select.from(), select.where(), binder);
    SelectList.checkItemCount(Math.max(select.groupBy().size(), select.orderBy().size()));
    selectList = new SelectList(select.items(), from, binder);
    groupKeys = select.groupBy().stream().map(selectList::bindGroupKey).distinct().toList();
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
=======
    this(select, binder, null);
>>>>>>> patch
  }

<<<<<<< HEAD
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
||||||| 8202c94b
  private void checkGrouping() {
    GroupingCheck check = new GroupingCheck(from, groupKeys);
    List<BoundExpression> outputs = selectList.getOutputs();
    check.checkClause("SELECT list", outputs, List.of());
    if (!groupKeys.isEmpty()) {
      check.checkClause(
          "ORDER BY clause", sortKeys.stream().map(SortKey::expression).toList(), outputs);
    }
=======
  /** {@code defaultLocking} applies to the tables, at any depth, that no locking clause names. */
  SelectPlanner(Select select, StatementBinder binder, @Nullable Locking defaultLocking) {
    this.binder = binder;
    QueryContext context = QueryContext.ofStatement(binder, defaultLocking);
    slots = context.slots();
    block = QueryBinder.bindStatement(select, context);
  }

  List<ResultColumn> getColumns() {
    return block.columns();
>>>>>>> patch
  }

  Plan createPlan() {
<<<<<<< HEAD
    from.convertLookups(
        selectList.getAggregates().stream()
            .map(Aggregate::function)
            .anyMatch(Set.of(AggregateFunction.MIN, AggregateFunction.MAX)::contains));
    Operation.Query query = createQuery();
||||||| 8202c94b
    Operation.Query query = createQuery();
=======
    ShardJoin join = findWholeJoin();
    if (join == null) {
      return createTreePlan();
    }
    Operation.Query query = createQuery(join);
>>>>>>> patch
    Plan.Access access =
        query.inlineRows() != null
            ? Plan.Access.ROUTER
            : query.program().locking() ? Plan.Access.LOCK : Plan.Access.READ;
    return binder.createPlan(block.columns(), access, PointReadPlanner.simplifyQuery(query));
  }

  Plan createTreePlan() {
    boolean isStreamed =
        block.groupKeys.isEmpty()
            && !block.distinct
            && block.windows.isEmpty()
            && block.group.getTables().stream()
                    .filter(table ->
                        slots.findSlots(block.getSortExpressions()).intersects(table.getSlots()))
                    .count()
                <= 1;
    Operation.Tree tree =
        createTree(
            isStreamed
                ? block.outputs().stream().map(Binder::toResultText).toList()
                : block.outputs());
    Plan.Access access =
        tree.guardProgram() == null
            ? Plan.Access.ROUTER
            : tree.locks() ? Plan.Access.LOCK : Plan.Access.READ;
    return binder.createPlan(block.columns(), access, tree);
  }

  /** Returns the plan of a query of one table without subqueries. */
  Operation.Query createQuery() {
    ShardJoin join = findWholeJoin();
    if (join == null) {
      throw SqlError.unsupported("subqueries in this statement");
    }
    return createQuery(join);
  }

  /** Returns a tree whose outputs are exact values, as the input of a write. */
  Operation.Tree createTree() {
    return createTree(block.outputs());
  }

  private Operation.Tree createTree(List<BoundExpression> outputs) {
    return new TreePlanner(slots, binder).createTree(block, outputs);
  }

<<<<<<< HEAD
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
||||||| 8202c94b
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
            AggregateRules.adjustAggregates(aggregates, from, !groupKeys.isEmpty(), join.sorted()),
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
=======
  private @Nullable ShardJoin findWholeJoin() {
    return slots.getSubqueries().isEmpty()
            && block.windows.isEmpty()
            && block.rollup == null
            && !binder.readsViews()
        ? ShardJoin.findWholeJoin(block.group, slots, true)
        : null;
>>>>>>> patch
  }

<<<<<<< HEAD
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
||||||| 8202c94b
  private Operation.Query createQuery(
      Route route,
      JoinPlanner.Join join,
      RowOutput rowOutput,
      List<BoundExpression> nodeOutputs,
      @Nullable BoundExpression groupFilter,
      Projection projection) {
    List<TableScan> scans = LockPlanner.addLocking(join.scans(), select.lock(), from);
    boolean mergesByKey =
        scans.size() == 1
            && scans.getFirst().locking() != null
            && select.limit() != null
            && rowOutput instanceof Projection
            && projection.sorted()
            && !projection.distinct()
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
=======
  private Operation.Query createQuery(ShardJoin join) {
    return new ShardQueryPlanner(new ShardFragment(join, slots, binder), ShardQuery.ofResult(block))
        .createQuery();
>>>>>>> patch
  }
}
