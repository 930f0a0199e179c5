package io.cellgate.sql.plan;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.TableSource;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.schema.TableDefinition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The subqueries, and the columns of other tables, that the assignments of a write read. The
 * write's {@link WriteSource} selects them, so the assignments need only slots.
 */
final class SourceValues {
  private final QueryContext context;
  private final NameScope scope;
  private final JoinGroup group;
  private final List<Select.Item> items = new ArrayList<>();
  private final List<Target> targets = new ArrayList<>();

  /**
   * @param insertedRowCount that of an INSERT ... VALUES, else 0
   */
  private record Target(long tableId, String alias, String verb, int insertedRowCount) {}

  /** It binds {@code from} only to resolve names and types. */
  SourceValues(@Nullable TableSource from, QueryContext context) {
    this.context = context;
    FromBinder fromBinder = new FromBinder(from, null, Select.Lock.NONE, context);
    scope = fromBinder.getScope();
    group = fromBinder.getGroup();
  }

  JoinGroup getGroup() {
    return group;
  }

  SlotTable getSlots() {
    return context.slots();
  }

  NameScope getScope() {
    return scope;
  }

  List<SubqueryTable> getSubqueryTables() {
    return context.slots().getSubqueryTables();
  }

  List<Select.Item> getItems() {
    return items;
  }

  /** Makes a subquery that reads {@code table} an error, as it is in MySQL. */
  void addTarget(TableDefinition table, String alias, String verb) {
    targets.add(new Target(table.id(), alias, verb, 0));
    checkTargetsNotRead();
  }

  /**
   * The SELECT of an INSERT may read {@code table}. The subqueries that are bound later may only do
   * so under an alias, and if {@code valuesRowCount} is 1.
   */
  void addInsertTarget(TableDefinition table, int valuesRowCount) {
    context.slots().getSubqueryTables().clear();
    targets.add(new Target(table.id(), table.name(), "INSERT", valuesRowCount));
  }

  /** MySQL lets a subquery of a joined view read a DELETE's target, if it becomes a semijoin. */
  void allowTargetsInJoinedViews() {
    context.slots().getSubqueryTables().removeIf(table -> table.viewName() != null);
  }

  /** Adds {@code node} to the selected values, the first of which is in {@code firstSlot}. */
  ColumnSlot addValue(Expression node, int firstSlot) {
    return addValue(node, firstSlot, _ -> true);
  }

  /** {@code isVisible} decides which names, also in subqueries, can mean a column of the source. */
  ColumnSlot addValue(Expression node, int firstSlot, Predicate<Expression.Column> isVisible) {
    BoundExpression value = bindInSource(node, "field list", isVisible, (_, _) -> {});
    items.add(new Select.Output(node, "", false));
    return ColumnSlot.ofValues(firstSlot + items.size() - 1, value.type(), List.of(value));
  }

  /**
   * Checks {@code root}, and passes each of its columns and subqueries with the slots that it
   * reads.
   */
  void visitValue(Expression root, String clause, BiConsumer<Expression, BitSet> visitor) {
    bindInSource(root, clause, _ -> true, visitor);
  }

  private BoundExpression bindInSource(
      Expression root,
      String clause,
      Predicate<Expression.Column> isVisible,
      BiConsumer<Expression, BitSet> visitor) {
    QueryContext.ColumnResolver allColumns = context.createColumnResolver(scope, clause);
    QueryContext.ColumnResolver columns =
        name -> isVisible.test(name) ? allColumns.findColumn(name) : null;
    NameResolver resolver = context.createResolver(scope, columns, columns, clause, _ -> null);
    return context
        .binder()
        .bind(
            root,
            node -> {
              BoundExpression resolved = resolver.resolve(node);
              if (resolved != null) {
                checkTargetsNotRead();
                visitor.accept(node, context.slots().findSlots(resolved));
              }
              return resolved;
            });
  }

  private void checkTargetsNotRead() {
    for (SubqueryTable table : context.slots().getSubqueryTables()) {
      for (Target target : targets) {
        if (target.tableId != table.tableId()) {
          continue;
        }
        if (target.insertedRowCount > 0
            && table.viewName() == null
            && !table.alias().equals(target.alias)) {
          if (target.insertedRowCount > 1) {
            // In MySQL, the subquery of each row sees the rows before it.
            throw SqlError.unsupported(
                "an INSERT of several rows whose subquery reads its table; insert one row per statement");
          }
        } else {
          throw table.viewName() == null
              ? SqlError.TARGET_TABLE_IN_SUBQUERY.toException(
                  "You can't specify target table '" + target.alias + "' for update in FROM clause")
              : SqlError.VIEW_READS_TARGET_TABLE.toException(
                  "The definition of table '%s' prevents operation %s on table '%s'."
                      .formatted(table.viewName(), target.verb, target.alias));
        }
      }
    }
  }
}
