package io.cellgate.sql.plan;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.expression.Aggregate;
import io.cellgate.sql.expression.Binder;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.expression.ListAggregates;
import io.cellgate.sql.expression.SessionValue;
import io.cellgate.sql.type.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Binds the aggregates and GROUPING calls of one query block to slots. */
final class AggregateBinder {
  private final QueryContext context;
  private final FromBinder from;
  private final List<Aggregate> aggregates = new ArrayList<>();
  private final Map<Aggregate, Integer> slotsByAggregate = new HashMap<>();
  private final List<Integer> aggregateSlots = new ArrayList<>();
  private final Map<Integer, List<BoundExpression>> groupingCalls = new LinkedHashMap<>();

  AggregateBinder(FromBinder from, QueryContext context) {
    this.from = from;
    this.context = context;
  }

  /** The list grows as later clauses are bound. */
  List<Aggregate> getAggregates() {
    return aggregates;
  }

  int[] getSlots() {
    return aggregateSlots.stream().mapToInt(Integer::intValue).toArray();
  }

  /** Returns the arguments of each call of GROUPING, by its slot. */
  Map<Integer, List<BoundExpression>> getGroupingCalls() {
    return groupingCalls;
  }

  @Nullable Aggregate findAggregate(int slot) {
    int index = aggregateSlots.indexOf(slot);
    return index < 0 ? null : aggregates.get(index);
  }

  /**
   * Returns null unless {@code node} is an aggregate, or a GROUPING of {@code keyResolver}'s names.
   */
  @Nullable BoundExpression bindNode(
      Expression node, NameResolver keyResolver, NameResolver argumentResolver) {
    if (node instanceof Expression.Call call && call.name().equals("GROUPING")) {
      int slot = context.slots().allocateSlot();
      groupingCalls.put(
          slot,
          call.arguments().stream().map(key -> context.binder().bind(key, keyResolver)).toList());
      return new ColumnSlot(slot, SqlType.BIGINT);
    }
    if (!(node instanceof Expression.Aggregate) && !(node instanceof Expression.ListAggregate)) {
      return null;
    }
    Aggregate aggregate = bindCall(node, argumentResolver, findRowOrder(), context);
    BitSet argumentSlots = context.slots().findSlots(aggregate.argument());
    if (!argumentSlots.isEmpty() && !argumentSlots.intersects(from.getGroup().getSlots())) {
      throw SqlError.unsupported("an aggregate of an enclosing query");
    }
    Integer slot = slotsByAggregate.get(aggregate);
    if (slot == null) {
      slot = context.slots().allocateSlot();
      slotsByAggregate.put(aggregate, slot);
      aggregates.add(aggregate);
      aggregateSlots.add(slot);
      SelectList.checkItemCount(aggregates.size());
    }
    return ColumnSlot.ofValues(slot, aggregate.getType(), List.of(aggregate.argument()))
        .toComputedValue();
  }

  /** {@code node} is an aggregate. */
  static Aggregate bindCall(
      Expression node,
      NameResolver resolver,
      List<BoundExpression> rowOrder,
      QueryContext context) {
    Binder binder = context.binder().createBinder(resolver);
    return node instanceof Expression.ListAggregate list
        ? ListAggregates.bind(
            list,
            binder,
            rowOrder,
            () -> context.binder().bindSessionValue(SessionValue.GROUP_CONCAT_MAX_LEN))
        : Aggregate.bind((Expression.Aggregate) node, binder);
  }

  /**
   * Returns the primary keys of the tables, unless a derived table may have an order of its own.
   */
  private List<BoundExpression> findRowOrder() {
    return from.getGroup().members.getFirst() instanceof JoinGroup.Derived
        ? List.of()
        : from.getGroup().getTables().stream()
            .flatMap(table ->
                table.getDefinition().getPrimaryKey().columns().stream()
                    .map(column -> new BoundColumn(table, column).toExpression()))
            .toList();
  }
}
