package io.cellgate.sql.plan;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Expression.Column;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.ast.TableSource;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.program.AccessPath;
import io.cellgate.sql.program.ModifyProgram;
import io.cellgate.sql.program.RowUpdate;
import io.cellgate.sql.program.SortKey;
import io.cellgate.sql.program.TableScan;
import io.cellgate.sql.schema.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans UPDATE and DELETE. */
final class ModifyPlanner {
  private final StatementBinder binder;
  private final FromClause from;
  private final BoundTable table;

  /** The locking SELECT of the primary keys of the rows to change. */
  private final Select keySelect;

  private ModifyPlanner(
      TableSource.Table source,
      @Nullable Expression where,
      List<Select.OrderItem> orderBy,
      @Nullable Expression limit,
      StatementBinder binder) {
    this.binder = binder;
    from = new FromClause(source, where, binder);
    table = from.getTables().getFirst();
    List<Select.Item> keyItems =
        table.getDefinition().getPrimaryKey().columns().stream()
            .map(column -> table.getDefinition().columns().get(column).name())
            .<Select.Item>map(name -> new Select.Output(new Column(null, name), name, false))
            .toList();
    keySelect =
        new Select(
            false,
            keyItems,
            source,
            where,
            List.of(),
            null,
            orderBy,
            limit,
            null,
            Select.Lock.FOR_UPDATE,
            0);
  }

  static Plan planUpdate(Statement.Update update, StatementBinder binder) {
    ModifyPlanner planner =
        new ModifyPlanner(update.table(), update.where(), update.orderBy(), update.limit(), binder);
    return planner.createPlan(
        new AssignmentBinder(planner.from.getScope(), binder)
            .bindUpdate(update.assignments(), _ -> null));
  }

  static Plan planDelete(Statement.Delete delete, StatementBinder binder) {
    return new ModifyPlanner(
            delete.table(), delete.where(), delete.orderBy(), delete.limit(), binder)
        .createPlan(null);
  }

  private Plan createPlan(@Nullable RowUpdate update) {
    List<SortKey> sortKeys = keySelect.orderBy().stream().map(this::bindOrderItem).toList();
    JoinPlanner.Join join =
        new JoinPlanner(from, ScanOrder.ofRequired(sortKeys), null).chooseJoin();
    TableScan scan = join.scans().getFirst();
    Route route = ShardRouting.createRoute(from, scan);
    boolean modifiesWhileScanning =
        join.sorted()
            && (keySelect.limit() == null || ShardRouting.isSingleShard(route, scan))
            && (update == null || !canRevisitRows(update, scan.path()));
    Operation operation =
        modifiesWhileScanning
            ? new Operation.Modify(
                route, scan, encodeProgram(scan, update), binder.bindRowCount(keySelect.limit()))
            : createModifyByKeys(update);
    return binder.createPlan(List.of(), Plan.Access.WRITE, operation);
  }

  /** A row whose value changes in a column that {@code path} fixes leaves the path for good. */
  private boolean canRevisitRows(RowUpdate update, AccessPath path) {
    TableDefinition definition = table.getDefinition();
    List<Integer> orderingColumns = new ArrayList<>(path.index().columns());
    orderingColumns.addAll(definition.getPrimaryKey().columns());
    orderingColumns.removeAll(path.findFixedColumns(definition));
    return !path.selectsAtMostOneRow() && update.assignsAny(orderingColumns);
  }

  private Operation createModifyByKeys(@Nullable RowUpdate update) {

    AccessPath byPrimaryKey = AccessPath.ofFullScan(table.getDefinition());
    TableScan scan =
        new TableScan(table.table(), 0, byPrimaryKey, false, false, List.of(), List.of());
    return new Operation.ModifyByKeys(
        new SelectPlanner(keySelect, binder).createQuery(), encodeProgram(scan, update));
  }

  /** Refuses what has a meaning only in the ORDER BY of a SELECT: positions and aggregates. */
  private SortKey bindOrderItem(Select.OrderItem item) {
    BoundExpression key =
        binder.bind(item.expression(), from.getScope().createResolver("order clause"));
    if (key.isConstant()) {
      throw SqlError.unsupported("a constant in the ORDER BY of UPDATE or DELETE");
    }
    return new SortKey(key, item.descending());
  }

  private static EncodedProgram encodeProgram(TableScan scan, @Nullable RowUpdate update) {
    return EncodedProgram.of(
        new ModifyProgram(scan, update).encode(),
        Stream.concat(
                scan.filters().stream(), update == null ? Stream.of() : update.getExpressions())
            .toList());
  }
}
