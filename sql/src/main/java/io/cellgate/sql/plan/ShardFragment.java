package io.cellgate.sql.plan;

import io.cellgate.core.shard.Locking;
import io.cellgate.sql.catalog.ForeignKeyGraph;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.JsonDecimals;
import io.cellgate.sql.expression.ParameterSlot;
import io.cellgate.sql.program.TableScan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ShardJoin} as a node sees it. Its tables' slots start at 0, and each other slot that it
 * reads is a parameter, which follows those of the statement.
 */
final class ShardFragment {
  private final Map<Integer, Integer> localSlots = new HashMap<>();
  private final List<BoundExpression> arguments = new ArrayList<>();
  private final Map<Integer, Locking> lockingByFirstSlot = new HashMap<>();
  private final int firstArgument;
  private final ForeignKeyGraph foreignKeys;
  private final FromClause from;
  private final int cheapestFirstTable;

  ShardFragment(ShardJoin join, SlotTable slots, StatementBinder binder) {
    firstArgument = binder.getParameterLimit();
    foreignKeys = binder.getForeignKeys();
    List<BoundTable> tables = new ArrayList<>();
    for (BoundTable table : join.tables()) {
      Locking locking = slots.findLocking(table);
      if (locking != null) {
        lockingByFirstSlot.put(localSlots.size(), locking);
      }
      tables.add(table.moveTo(localSlots.size()));
      table.getSlots().stream().forEach(slot -> localSlots.put(slot, localSlots.size()));
    }
    from =
        new FromClause(
            tables,
            toLocal(join.filters()),
            join.joinConditions().stream().map(this::toLocal).toList(),
            tables.getFirst().isStored() ? null : slots.getInlineRows());
    cheapestFirstTable = new RowEstimates(slots, binder).chooseFirstTable(join);
  }

  ForeignKeyGraph getForeignKeys() {
    return foreignKeys;
  }

  FromClause getFrom() {
    return from;
  }

  /** Makes the join start at the table that statistics favor, unless its first table is set. */
  void useStatistics() {
    from.setFirstTable(cheapestFirstTable);
  }

  int getFirstArgument() {
    return firstArgument;
  }

  /** Returns the values of the parameters that {@link #toLocal} has added. */
  List<BoundExpression> getArguments() {
    return List.copyOf(arguments);
  }

  @Nullable Locking findLocking(TableScan scan) {
    return lockingByFirstSlot.get(scan.firstSlot());
  }

  /** The results of the aggregates follow the tables' slots. */
  ShardQuery toLocal(ShardQuery query) {
    Arrays.stream(query.aggregateSlots()).forEach(slot -> localSlots.put(slot, localSlots.size()));
    return query.mapExpressions(this::toLocal);
  }

  BoundExpression toLocal(BoundExpression expression) {
    return expression.mapColumns(column -> {
      Integer slot = localSlots.get(column.slot());
      if (slot != null) {
        return column.withSlot(slot);
      }
      if (!arguments.contains(column)) {
        arguments.add(column);
      }
      return JsonDecimals.preserveDecimals(
          column, new ParameterSlot(firstArgument + arguments.indexOf(column), column.type()));
    });
  }

  private List<BoundExpression> toLocal(List<BoundExpression> expressions) {
    return expressions.stream().map(this::toLocal).toList();
  }
}
