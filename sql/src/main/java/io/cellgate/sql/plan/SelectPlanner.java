package io.cellgate.sql.plan;

import io.cellgate.core.shard.Locking;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.expression.Binder;
import io.cellgate.sql.expression.BoundExpression;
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
    this(select, binder, null);
  }

  /** {@code defaultLocking} applies to the tables, at any depth, that no locking clause names. */
  SelectPlanner(Select select, StatementBinder binder, @Nullable Locking defaultLocking) {
    this.binder = binder;
    QueryContext context = QueryContext.ofStatement(binder, defaultLocking);
    slots = context.slots();
    block = QueryBinder.bindStatement(select, context);
  }

  List<ResultColumn> getColumns() {
    return block.columns();
  }

  Plan createPlan() {
    block.localizeOutputs(binder.getOptions().timeZone());
    block.convertLookups(binder.getTimeLookups());
    ShardJoin join = findWholeJoin();
    if (join == null) {
      return createTreePlan();
    }
    Operation.Query query = createQuery(join);
    Plan.Access access =
        query.inlineRows() != null
            ? Plan.Access.ROUTER
            : query.program().locking() ? Plan.Access.LOCK : Plan.Access.READ;
    return binder.createPlan(block.columns(), access, PointReadPlanner.simplifyQuery(query));
  }

  Plan createTreePlan() {

    Operation.Tree tree =
        createTree(
            block.isStreamed()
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

  private @Nullable ShardJoin findWholeJoin() {
    return slots.getSubqueries().isEmpty()
            && block.windows.isEmpty()
            && block.rollup == null
            && !binder.readsViews()
        ? ShardJoin.findWholeJoin(block.group, slots, true)
        : null;
  }

  private Operation.Query createQuery(ShardJoin join) {
    return new ShardQueryPlanner(new ShardFragment(join, slots, binder), ShardQuery.ofResult(block))
        .createQuery();
  }
}
