package io.cellgate.sql.plan;

import io.cellgate.core.shard.Locking;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Expression.Column;
import io.cellgate.sql.ast.Literal;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.ast.TableSource;
import io.cellgate.sql.catalog.ForeignKeyGraph;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.program.AccessPath;
import io.cellgate.sql.program.ModifyProgram;
import io.cellgate.sql.program.RowUpdate;
import io.cellgate.sql.program.SortKey;
import io.cellgate.sql.program.TableScan;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans UPDATE and DELETE of one table, and leaves those with joins or subqueries to {@link
 * JoinedModifyPlanner}.
 */
final class ModifyPlanner {
  private static final Select.Item NULL_ITEM = new Select.Output(Literal.NULL, "", false);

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
    keySelect =
        new Select(
            false,
            selectColumns(table.getDefinition().getPrimaryKey().columns()),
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
    if (update.hasSubquery() || !(update.tables() instanceof TableSource.Table source)) {
      refuseSafeUpdates(binder);
      return JoinedModifyPlanner.planUpdate(update, binder);
    }
    ModifyPlanner planner =
        new ModifyPlanner(source, update.where(), update.orderBy(), update.limit(), binder);
    return planner.createPlan(
        new AssignmentBinder(planner.from.getScope(), binder)
            .bindUpdate(update.assignments(), _ -> null));
  }

  static Plan planDelete(Statement.Delete delete, StatementBinder binder) {
    if (delete.hasSubquery()
        || !(delete.tables() instanceof TableSource.Table source)
        || delete.targets().size() > 1) {
      refuseSafeUpdates(binder);
      return JoinedModifyPlanner.planDelete(delete, binder);
    }
    ModifyPlanner planner =
        new ModifyPlanner(source, delete.where(), delete.orderBy(), delete.limit(), binder);
    JoinedModifyPlanner.getTarget(planner.from.getScope(), delete.targets().getFirst());
    return planner.createPlan(null);
  }

  /** MySQL's decision depends on its join order. */
  private static void refuseSafeUpdates(StatementBinder binder) {
    if (binder.getOptions().requiresSafeUpdates()) {
      throw SqlError.unsupported(
          "UPDATE or DELETE with a join or subquery while sql_safe_updates is on; turn it off for this statement");
    }
  }

  private Plan createPlan(@Nullable RowUpdate update) {
    List<SortKey> sortKeys = keySelect.orderBy().stream().map(this::bindOrderItem).toList();
    JoinPlanner.Join join =
        new JoinPlanner(from, ScanOrder.ofRequired(sortKeys), null).chooseJoin();
    TableScan scan = join.scans().getFirst().withEntryLocks(binder.getForeignKeys());
    if (binder.getOptions().requiresSafeUpdates() && keySelect.limit() == null) {
      binder.requirePatternPrefixes(SafeUpdates.checkScan(table, from.getFilters(), scan));
    }
    // InnoDB waits for every row that it must sort.
    Select.Lock lock =
        join.sorted()
            ? new Select.Lock(
                List.of(new Select.LockClause(ModifyProgram.getLocking(update), List.of())))
            : Select.Lock.FOR_UPDATE;
    if (involvesOtherShards(update)) {
      if (update == null && !scan.path().selectsAtMostOneRow()) {
        DeleteActions actions = new DeleteActions(table.getDefinition(), binder.getForeignKeys());
        actions.checkLimit(keySelect.limit());
        from.getFilters()
            .forEach(filter -> from.getColumnSlots(filter).forEach(actions::checkColumn));
      }
      return binder.createPlan(
          List.of(), Plan.Access.WRITE, createModifyInRouter(update, scan, lock));
    }
    Route route =
        ShardRouting.createRoute(from, scan).withLookup(scan.withLocking(Locking.EXCLUSIVE));
    boolean modifiesWhileScanning =
        join.sorted()
            && (keySelect.limit() == null || ShardRouting.isSingleShard(route, scan))
            && (update == null || !canRevisitRows(update, scan.path()));
    Operation operation =
        modifiesWhileScanning
            ? new Operation.Modify(
                route,
                scan,
                encodeProgram(scan, update),
                binder.bindRowCount(keySelect.limit()),
                route.lookup() == null
                        || scan.filters().isEmpty()
                        || scan.path().selectsAtMostOneRow()
                    ? null
                    : createModifyByKeys(update, lock),
                SkippedShards.changesPrimaryKey(table.getDefinition(), update))
            : createModifyByKeys(update, lock);
    return binder.createPlan(List.of(), Plan.Access.WRITE, operation);
  }

  /**
   * Returns whether the change of a row can move it, change its entry in a global index, or involve
   * a foreign key.
   */
  private boolean involvesOtherShards(@Nullable RowUpdate update) {
    TableDefinition definition = table.getDefinition();
    List<IndexDefinition> globalIndexes = definition.getGlobalIndexes();
    ForeignKeyGraph foreignKeys = binder.getForeignKeys();
    if (update == null) {
      return definition.hasRemoteEntries() || !foreignKeys.getEdgesToChildren(definition).isEmpty();
    }
    return definition.findCopy() != null
        || update.canChangeAny(foreignKeys.getReferencingColumns(definition))
        || update.canChangeAny(foreignKeys.getReferencedColumns(definition))
        || update.canChangeAny(List.of(definition.shardKeyColumn()))
        || globalIndexes.stream()
            .anyMatch(index ->
                update.canChangeAny(index.getSourceColumns(definition))
                    || update.canChangeAny(definition.getPrimaryKey().columns()));
  }

  /**
   * Whether an update meets a duplicate, or a deletion a child, depends on the order of its rows,
   * by default that of {@code scan}.
   */
  private Operation createModifyInRouter(
      @Nullable RowUpdate update, TableScan scan, Select.Lock lock) {
    TableDefinition definition = table.getDefinition();
    List<Select.OrderItem> orderBy =
        (update == null && binder.getForeignKeys().getEdgesToChildren(definition).isEmpty())
                || !keySelect.orderBy().isEmpty()
            ? keySelect.orderBy()
            : Stream.concat(
                    scan.path().index().columns().stream(),
                    definition.getPrimaryKey().columns().stream())
                .distinct()
                .map(column -> new Select.OrderItem(nameColumn(column), false))
                .toList();
    List<Select.Item> items =
        IntStream.range(0, definition.columns().size())
            .mapToObj(column ->
                update == null && definition.isConvertedNonKeyColumn(column)
                    ? NULL_ITEM
                    : selectColumn(column))
            .toList();
    Select rowSelect = createSelect(items, orderBy, lock);
    return new Operation.ModifyInRouter(
        WriteSource.of(new SelectPlanner(rowSelect, binder).createQuery()),
        List.of(
            Operation.ModifiedTable.of(
                table.table(), update, 0, List.of(table), binder.getForeignKeys())),
        !keySelect.orderBy().isEmpty() || scan.filters().isEmpty());
  }

  private Select createSelect(
      List<Select.Item> items, List<Select.OrderItem> orderBy, Select.Lock lock) {
    return new Select(
        false,
        items,
        keySelect.from(),
        keySelect.where(),
        List.of(),
        null,
        orderBy,
        keySelect.limit(),
        null,
        lock,
        0);
  }

  private List<Select.Item> selectColumns(List<Integer> columns) {
    return columns.stream().map(this::selectColumn).toList();
  }

  private Select.Item selectColumn(int column) {
    Column name = nameColumn(column);
    return new Select.Output(name, name.name(), false);
  }

  private Column nameColumn(int column) {
    return new Column(null, table.getDefinition().columns().get(column).name());
  }

  /** A row whose value changes in a column that {@code path} fixes leaves the path for good. */
  private boolean canRevisitRows(RowUpdate update, AccessPath path) {
    TableDefinition definition = table.getDefinition();
    List<Integer> orderingColumns = new ArrayList<>(path.index().columns());
    orderingColumns.addAll(definition.getPrimaryKey().columns());
    orderingColumns.removeAll(path.findFixedColumns(definition));
    return !path.selectsAtMostOneRow() && update.assignsAny(orderingColumns);
  }

  private Operation.ModifyByKeys createModifyByKeys(@Nullable RowUpdate update, Select.Lock lock) {

    AccessPath byPrimaryKey = AccessPath.ofFullScan(table.getDefinition());
    TableScan scan =
        new TableScan(table.table(), 0, byPrimaryKey, false, false, List.of(), List.of());
    return new Operation.ModifyByKeys(
        new SelectPlanner(createSelect(keySelect.items(), keySelect.orderBy(), lock), binder)
            .createQuery(),
        encodeProgram(scan, update),
        SkippedShards.changesPrimaryKey(table.getDefinition(), update));
  }

  /** Refuses what has a meaning only in the ORDER BY of a SELECT: positions and aggregates. */
  private SortKey bindOrderItem(Select.OrderItem item) {
    BoundExpression key =
        binder.bind(item.expression(), from.getScope().createResolver("order clause"));
    if (key.isConstant()) {
      throw SqlError.unsupported("a constant in the ORDER BY of UPDATE or DELETE");
    }
    return SortKey.ofOrderItem(key, item.descending());
  }

  private static EncodedProgram encodeProgram(TableScan scan, @Nullable RowUpdate update) {
    return EncodedProgram.of(
        new ModifyProgram(scan, update).encode(),
        Stream.concat(
                scan.filters().stream(), update == null ? Stream.of() : update.getExpressions())
            .toList());
  }
}
