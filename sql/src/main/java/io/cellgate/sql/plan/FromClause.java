package io.cellgate.sql.plan;

import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.TableSource;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Operator;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables that one program joins, and the conditions that their rows must satisfy. */
final class FromClause {
  private final List<BoundTable> tables;
  private final List<BoundExpression> filters;
  private final List<List<BoundExpression>> joinConditions;
  private final @Nullable NavigableMap<byte[], byte[]> inlineRows;
  private final IdentityHashMap<BoundExpression, List<Integer>> slotsByExpression =
      new IdentityHashMap<>();
  private int firstTableIndex = -1;

  /** The slots of {@code tables} start at 0. */
  FromClause(
      List<BoundTable> tables,
      List<BoundExpression> filters,
      List<List<BoundExpression>> joinConditions,
      @Nullable NavigableMap<byte[], byte[]> inlineRows) {
    this.tables = tables;
    this.filters = new ArrayList<>(filters);
    this.joinConditions = joinConditions;
    this.inlineRows = inlineRows;
  }

  /** Binds the one table of a write, with a condition that has no subquery. */
  FromClause(TableSource.Table source, @Nullable Expression where, StatementBinder binder) {
    this(List.of(BoundTable.bindStored(source, binder)), List.of(), List.of(List.of()), null);
    if (where != null) {
      addFilter(binder.bindCondition(where, getScope().createResolver("where clause")));
      FromBinder.checkConjunctCount(filters.size());
    }
  }

  NameScope getScope() {
    return NameScope.ofTables(tables);
  }

  /** Makes the join start at table {@code tableIndex}, unless an earlier call has chosen one. */
  void setFirstTable(int tableIndex) {
    firstTableIndex = firstTableIndex < 0 ? tableIndex : firstTableIndex;
  }

  boolean canStartAt(int tableIndex) {
    return firstTableIndex < 0 ? !tables.get(tableIndex).outer() : tableIndex == firstTableIndex;
  }

  List<BoundTable> getTables() {
    return tables;
  }

  int getSlotCount() {
    return tables.isEmpty() ? 0 : tables.getLast().getEndSlot();
  }

  /** Returns the conjuncts of WHERE and of the conditions of inner joins. */
  List<BoundExpression> getFilters() {
    return filters;
  }

  void addFilter(BoundExpression condition) {
    filters.addAll(Expressions.flattenOperands(condition, Operator.AND));
  }

  /** Returns the conjuncts of the LEFT JOIN whose right side is table {@code tableIndex}. */
  List<BoundExpression> getJoinConditions(int tableIndex) {
    return joinConditions.get(tableIndex);
  }

  /** Returns null if the tables are stored on shards. */
  @Nullable NavigableMap<byte[], byte[]> getInlineRows() {
    return inlineRows;
  }

  int findTableIndex(int slot) {
    int index = 0;
    while (!tables.get(index).containsSlot(slot)) {
      index++;
    }
    return index;
  }

  /** Cached, since the search for a join order asks about each condition many times. */
  List<Integer> getColumnSlots(BoundExpression expression) {
    return slotsByExpression.computeIfAbsent(
        expression, _ -> Expressions.findColumnSlots(Stream.of(expression)).distinct().toList());
  }

  /** Returns a mask with bit i set if {@code expression} reads table i. */
  int getTableMask(BoundExpression expression) {
    int mask = 0;
    for (int slot : getColumnSlots(expression)) {
      mask |= 1 << findTableIndex(slot);
    }
    return mask;
  }
}
