package io.cellgate.sql.plan;

import io.cellgate.sql.expression.Aggregate;
import io.cellgate.sql.expression.Binder;
import io.cellgate.sql.expression.BoundExpression;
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
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Divides a {@link ShardQuery} between the nodes and the router's merge. */
final class ShardQueryPlanner {
  private final ShardFragment fragment;
  private final FromClause from;
  private final ShardQuery query;
  private final List<BoundExpression> groupKeys;
  private final @Nullable BoundExpression having;
  private final List<SortKey> sortKeys;

  ShardQueryPlanner(ShardFragment fragment, ShardQuery statementQuery) {
    this.fragment = fragment;
    from = fragment.getFrom();
    query = fragment.toLocal(statementQuery);
    groupKeys = query.groupKeys();
    having = query.having();
    sortKeys = query.sortKeys();
  }

  Operation.Query createQuery() {
    // An index's order can save more than the statistics show.
    if (query.isGrouped() ? query.limit() == null : sortKeys.isEmpty()) {
      fragment.useStatistics();
    }
    return query.isGrouped() ? createGroupedQuery() : createRowQuery();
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
            getResultValues(!hasSortKeysOfSeveralTables()),
            needsKeys ? sortKeys : List.of(),
            join.sorted(),
            query.distinct());
    return createQuery(route, join, projection, nodeOutputs, null, projection);
  }

  private Operation.Query createGroupedQuery() {
    List<SortKey> orderedGroupKeys = orderGroupKeys();
    List<Aggregate> aggregates = query.aggregates();
    List<ColumnSlot> columns =
        Stream.concat(getProjectedExpressions(), Stream.ofNullable(having))
            .flatMap(expression -> Expressions.findAll(expression, ColumnSlot.class).stream())
            .filter(column -> column.slot() < from.getSlotCount())
            .distinct()
            .toList();
    List<BoundExpression> nodeOutputs = new ArrayList<>(groupKeys);
    nodeOutputs.addAll(columns);
    aggregates.stream().flatMap(Aggregate::getExpressions).forEach(nodeOutputs::add);

    SortKey extremeKey = columns.isEmpty() ? findExtremeKey() : null;
    boolean hasEarlyEnd = extremeKey != null || (query.limit() != null && !groupKeys.isEmpty());
    List<SortKey> scanKeys = extremeKey == null ? orderedGroupKeys : List.of(extremeKey);
    ScanOrder order = hasEarlyEnd ? ScanOrder.ofRequired(scanKeys) : ScanOrder.ofOptional(scanKeys);
    JoinPlanner.Join join = new JoinPlanner(from, order, nodeOutputs).chooseJoin();
    Aggregation aggregation =
        new Aggregation(
            orderedGroupKeys,
            columns.stream().map(ColumnSlot::slot).toList(),
            AggregateRules.adjustAggregates(query, from, join.sorted()),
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
            query.distinct());
    Route route = ShardRouting.createRoute(from, join.scans().getFirst());
    return createQuery(route, join, aggregation, nodeOutputs, having, projection);
  }

  /** The scans of a self-join share their locks. */
  private static boolean canUnlockOuterRows(List<TableScan> scans) {
    long outerTableId = scans.getFirst().getDefinition().id();
    return scans.stream().skip(1).noneMatch(scan -> scan.getDefinition().id() == outerTableId);
  }

  private Operation.Query createQuery(
      Route route,
      JoinPlanner.Join join,
      RowOutput rowOutput,
      List<BoundExpression> nodeOutputs,
      @Nullable BoundExpression groupFilter,
      Projection projection) {
    List<TableScan> scans =
        join.scans().stream()
            .map(scan ->
                scan.withLocking(fragment.findLocking(scan))
                    .withEntryLocks(fragment.getForeignKeys()))
            .toList();
    // Without LIMIT, sql_select_limit or a later operator can end the query early.
    boolean mergesByKey =
        (scans.size() == 1 || (rowOutput instanceof Projection && canUnlockOuterRows(scans)))
            && scans.getFirst().locking() != null
            && (rowOutput instanceof Aggregation aggregation
                ? aggregation.firstRowOnly()
                : projection.sorted())
            && !ShardRouting.isSingleShard(route, scans.getFirst());
    SelectProgram program = new SelectProgram(scans, mergesByKey, rowOutput);
    return new Operation.Query(
        route.withLookup(scans.getFirst()),
        program,
        EncodedProgram.of(
            program.encode(),
            Stream.concat(nodeOutputs.stream(), JoinPlanner.getNodeExpressions(join.scans()))
                .toList()),
        from.getInlineRows(),
        groupFilter,
        projection,
        query.limit(),
        query.offset());
  }

  private boolean hasSortKeysOfSeveralTables() {
    return Expressions.findColumnSlots(sortKeys.stream().map(SortKey::expression))
            .map(from::findTableIndex)
            .distinct()
            .count()
        > 1;
  }

  /** Rows that MySQL does not stream pass through a temporary table, whose columns fix the text. */
  private List<BoundExpression> getResultValues(boolean isStreamed) {
    return isStreamed && query.isResult() && !query.distinct()
        ? query.outputs().stream().map(Binder::toResultText).toList()
        : query.outputs();
  }

  private Stream<BoundExpression> getProjectedExpressions() {
    return Stream.concat(query.outputs().stream(), sortKeys.stream().map(SortKey::expression));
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
    List<Aggregate> aggregates = query.aggregates();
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
}
