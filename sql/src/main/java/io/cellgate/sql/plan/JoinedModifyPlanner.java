package io.cellgate.sql.plan;

import io.cellgate.core.shard.Locking;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Expression.Column;
import io.cellgate.sql.ast.Literal;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.ast.TableSource;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.program.RowUpdate;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.TableDefinition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Plans UPDATE and DELETE with joins or subqueries. A query locks and returns the rows to change,
 * so none of its parts sees a change of the statement itself.
 */
final class JoinedModifyPlanner {
  private static final String CLAUSE = "field list";

  private final TableSource tables;
  private final @Nullable Expression where;
  private final StatementBinder binder;
  private final SourceValues values;
  private final Map<BoundTable, @Nullable RowUpdate> updatesByTable = new LinkedHashMap<>();

  private JoinedModifyPlanner(
      TableSource tables, @Nullable Expression where, StatementBinder binder) {
    this.tables = tables;
    this.where = where;
    this.binder = binder;
    values = new SourceValues(tables, QueryContext.ofStatement(binder, null));
    if (where != null && tables instanceof TableSource.Table) {
      binder.getTimeLookups().excludeCondition(where);
    }
  }

  static Plan planDelete(Statement.Delete delete, StatementBinder binder) {
    JoinedModifyPlanner planner = new JoinedModifyPlanner(delete.tables(), delete.where(), binder);
    planner.values.allowTargetsInJoinedViews();
    delete
        .targets()
        .forEach(name -> planner.addTarget(getTarget(planner.values.getScope(), name), "DELETE"));
    if (delete.tables() instanceof TableSource.Table) {
      planner.checkDeleteActions(delete.limit());
    } else {
      planner.orderDeleteTargets();
    }
    return planner.createPlan(
        delete.orderBy().isEmpty() ? planner.chooseOrder() : delete.orderBy(),
        delete.limit(),
        true);
  }

  static Plan planUpdate(Statement.Update update, StatementBinder binder) {
    JoinedModifyPlanner planner = new JoinedModifyPlanner(update.tables(), update.where(), binder);
    planner.bindAssignments(update.assignments());
    List<Select.OrderItem> orderBy =
        update.orderBy().isEmpty() ? planner.chooseOrder() : update.orderBy();
    return planner.createPlan(
        orderBy, update.limit(), !(update.tables() instanceof TableSource.Table));
  }

  static BoundTable getTarget(NameScope scope, TableName name) {
    return scope.findTables(name).stream()
        .findFirst()
        .orElseThrow(() ->
            SqlError.UNKNOWN_TABLE_IN_CONTEXT.toException(
                "Unknown table '" + name.name() + "' in MULTI DELETE"));
  }

  static List<Select.OrderItem> orderByPrimaryKey(BoundTable table) {
    return table.getDefinition().getPrimaryKey().columns().stream()
        .map(column -> new Select.OrderItem(nameColumn(table, column), false))
        .toList();
  }

  private void addTarget(BoundTable table, String verb) {
    TableDefinition definition = table.getDefinition();
    if (!table.isStored()) {
      throw definition.database().isEmpty()
          ? SqlError.TABLE_NOT_UPDATABLE.toException(
              "The target table %s of the %s is not updatable".formatted(table.alias(), verb))
          : SqlError.unsupported(
              "writing through the view '" + table.alias() + "'; name its tables");
    }
    if (updatesByTable.keySet().stream()
        .anyMatch(other -> other.getDefinition().id() == definition.id())) {
      throw SqlError.unsupported(
          "changing the table '" + definition.name() + "' under two names in one statement");
    }
    updatesByTable.put(table, null);
    values.addTarget(definition, table.alias(), verb);
  }

  private void orderDeleteTargets() {
    List<BoundTable> targets = List.copyOf(updatesByTable.keySet());
    updatesByTable.clear();
    new JoinedDeleteOrder(values, where, targets, binder.getForeignKeys())
        .orderTargets()
        .forEach(target -> updatesByTable.put(target, null));
  }

  /** For IN and EXISTS, MySQL too has plans that select all rows first. */
  private void checkDeleteActions(@Nullable Expression limit) {
    TableDefinition table = values.getScope().tables().getFirst().getDefinition();
    DeleteActions actions = new DeleteActions(table, binder.getForeignKeys());
    actions.checkLimit(limit);
    if (where != null) {
      values.visitValue(
          where,
          "where clause",
          (node, slots) -> {
            BitSet columns = slots.get(0, table.columns().size());
            columns.stream().forEach(actions::checkColumn);
            if (node instanceof Expression.Subquery && !columns.isEmpty()) {
              actions.checkSubquery(values.getSubqueryTables());
            }
          });
    }
  }

  private void bindAssignments(List<Statement.Assignment> assignments) {
    Map<BoundTable, List<Statement.Assignment>> assignmentsByTable = new LinkedHashMap<>();
    BitSet assignedSlots = new BitSet();
    for (Statement.Assignment assignment : assignments) {
      BoundColumn column = values.getScope().getColumn(assignment.column(), CLAUSE);
      if (!updatesByTable.containsKey(column.table())) {
        addTarget(column.table(), "UPDATE");
      }
      checkReadsOldValues(assignment.value(), assignedSlots);
      addAssignedSlots(column, assignedSlots);
      assignmentsByTable.computeIfAbsent(column.table(), _ -> new ArrayList<>()).add(assignment);
    }
    assignmentsByTable.forEach((table, ownAssignments) -> {
      RowUpdate update =
          new AssignmentBinder(NameScope.ofTable(table.moveTo(0)), binder)
              .bindUpdate(ownAssignments, node -> resolveOtherValue(node, table));
      if (assignmentsByTable.size() > 1
          && update.assignsAny(List.of(table.getDefinition().findAutoIncrementColumn()))) {
        throw SqlError.unsupported(
            "assigning an AUTO_INCREMENT column in an UPDATE of several tables");
      }
      if (assignmentsByTable.size() > 1
          && update.canChangeAny(
              binder.getForeignKeys().getReferencedColumns(table.getDefinition()))) {
        throw SqlError.unsupported(
            "assigning a referenced key in an UPDATE of several tables; update each table alone");
      }
      updatesByTable.put(table, update);
    });
  }

  /** Adds {@code column}, and the generated columns that its assignment changes. */
  private static void addAssignedSlots(BoundColumn column, BitSet assignedSlots) {
    assignedSlots.set(column.getSlot());
    int firstSlot = column.table().firstSlot();
    List<ColumnDefinition> columns = column.table().getDefinition().columns();
    for (int index = 0; index < columns.size(); index++) {
      if (columns.get(index).isGenerated()
          && columns.get(index).getGeneration().findSourceColumns(columns).stream()
              .anyMatch(source -> assignedSlots.get(firstSlot + source))) {
        assignedSlots.set(firstSlot + index);
      }
    }
  }

  /**
   * In a join, MySQL's plan decides whether an assignment sees an earlier one. A subquery does see
   * it.
   */
  private void checkReadsOldValues(Expression value, BitSet assignedSlots) {
    if (assignedSlots.isEmpty() || value instanceof Expression.Default) {
      return;
    }
    boolean isJoin = !(tables instanceof TableSource.Table);
    values.visitValue(
        value,
        CLAUSE,
        (node, slots) -> {
          if ((isJoin || !(node instanceof Column)) && slots.intersects(assignedSlots)) {
            throw SqlError.unsupported(
                "a join or subquery in SET that reads a column which an earlier assignment has set");
          }
        });
  }

  private @Nullable BoundExpression resolveOtherValue(Expression node, BoundTable table) {
    boolean isOther =
        SubqueryBinder.hasSubquery(node)
            || (node instanceof Column name
                && !values.getScope().getColumn(name, CLAUSE).table().equals(table));
    return isOther ? values.addValue(node, table.getDefinition().columns().size()) : null;
  }

  /**
   * Whether an update of a unique key meets a duplicate, or a deletion a child, depends on the
   * order of its rows.
   */
  private List<Select.OrderItem> chooseOrder() {
    List<Select.OrderItem> order = new ArrayList<>();
    updatesByTable.forEach((table, update) -> {
      if (update == null
          ? !binder.getForeignKeys().getEdgesToChildren(table.getDefinition()).isEmpty()
          : table.getDefinition().indexes().stream()
              .anyMatch(index -> index.unique() && update.canChangeAny(index.columns()))) {
        order.addAll(orderByPrimaryKey(table));
      }
    });
    return order;
  }

  private Plan createPlan(
      List<Select.OrderItem> orderBy, @Nullable Expression limit, boolean locksAtReadCommitted) {
    if (where != null) {
      values.visitValue(where, "where clause", (_, _) -> {});
    }
    if (orderBy.stream().anyMatch(item -> item.expression() instanceof Literal)) {
      throw SqlError.unsupported("a constant in the ORDER BY of UPDATE or DELETE");
    }
    orderBy.forEach(item -> values.visitValue(item.expression(), "order clause", (_, _) -> {}));
    List<Select.Item> items = new ArrayList<>();
    List<Operation.ModifiedTable> modified = new ArrayList<>();
    updatesByTable.forEach((table, update) -> {
      modified.add(
          Operation.ModifiedTable.of(
              table.table(),
              update,
              items.size(),
              updatesByTable.keySet(),
              binder.getForeignKeys()));
      table
          .getColumns()
          .forEach(column ->
              items.add(new Select.Output(nameColumn(table, column.column()), "", false)));
    });
    items.addAll(values.getItems());
    List<TableName> lockedTables =
        updatesByTable.keySet().stream().map(JoinedModifyPlanner::nameTable).toList();
    Select select =
        new Select(
            false,
            items,
            tables,
            where,
            List.of(),
            null,
            orderBy,
            limit,
            null,
            new Select.Lock(List.of(new Select.LockClause(Locking.EXCLUSIVE, lockedTables))),
            0);
    return binder.createPlan(
        List.of(),
        Plan.Access.WRITE,
        new Operation.ModifyInRouter(
            WriteSource.plan(select, binder, locksAtReadCommitted), modified, false));
  }

  private static Column nameColumn(BoundTable table, int column) {
    return new Column(nameTable(table), table.getDefinition().columns().get(column).name());
  }

  private static TableName nameTable(BoundTable table) {
    return new TableName(table.getDefinition().database(), table.alias());
  }
}
