package io.cellgate.sql.plan;

import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.expression.Operator;
import io.cellgate.sql.expression.ParameterSlot;
import io.cellgate.sql.operator.Exchange;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Plans the {@link Exchange}s that read a {@link ShardJoin}. */
final class ExchangePlanner {
  private final ShardJoin join;
  private final TreePlanner tree;

  /** An exchange that seeks, and the equalities whose first operands it seeks by. */
  record Lookup(Exchange exchange, List<Call> equalities) {}

  ExchangePlanner(ShardJoin join, TreePlanner tree) {
    this.join = join;
    this.tree = tree;
  }

  /** See {@link Exchange} for the parameters. */
  PlannedRows planRows(ShardQuery rows, List<BoundExpression> rowLimit, boolean stopsEarly) {
    ShardFragment fragment = createFragment();
    Operation.Query query = new ShardQueryPlanner(fragment, rows).createQuery();
    boolean isSorted = query.projection().sorted() && !rows.sortKeys().isEmpty();
    return new PlannedRows(
        createExchange(
            query,
            fragment,
            Expressions.getSlots(rows.outputs()),
            -1,
            rowLimit,
            stopsEarly && isSorted),
        join.getSlots(),
        tree.estimates.estimateRows(join),
        isSorted);
  }

  Exchange planPartialGroups(ShardQuery groups, int partialSlot) {
    ShardFragment fragment = createFragment();
    Operation.Query query = new ShardQueryPlanner(fragment, groups).createQuery();
    return createExchange(query, fragment, new int[] {partialSlot}, -1, List.of(), false);
  }

  /**
   * Returns an exchange that seeks in {@code table} by some of {@code equalities}, whose last
   * operands are those of this join. Returns null if no index serves them.
   */
  @Nullable Lookup planLookup(
      List<BoundExpression> columns, BoundTable table, List<Call> equalities, int keySlot) {
    List<Call> sought =
        equalities.stream()
            .filter(Expressions::isHashableEquality)
            .filter(equality ->
                equality.operands().getLast() instanceof ColumnSlot column
                    && table.containsSlot(column.slot()))
            .toList();
    while (!sought.isEmpty()) {
      ShardFragment fragment = createFragment();
      int firstKey = fragment.getFirstArgument() + fragment.getArguments().size();
      for (int index = 0; index < sought.size(); index++) {
        Call equality = sought.get(index);
        fragment
            .getFrom()
            .addFilter(
                Call.of(
                    Operator.EQUAL,
                    equality.type(),
                    new ParameterSlot(firstKey + index, equality.operands().getFirst().type()),
                    fragment.toLocal(equality.operands().getLast())));
      }
      fragment.getFrom().setFirstTable(join.tables().indexOf(table));
      Operation.Query query =
          new ShardQueryPlanner(fragment, ShardQuery.ofRows(columns, List.of(), false))
              .createQuery();
      // A node gets no keys but those in its spans.
      List<Integer> nodeParameters = query.encodedProgram().parameterSlots();
      List<Call> absorbed =
          IntStream.range(0, sought.size())
              .filter(index -> !nodeParameters.contains(firstKey + index))
              .mapToObj(sought::get)
              .toList();
      if (absorbed.size() == sought.size()) {
        return new Lookup(
            createExchange(
                query, fragment, Expressions.getSlots(columns), keySlot, List.of(), false),
            sought);
      }
      sought = absorbed;
    }
    return null;
  }

  private ShardFragment createFragment() {
    return new ShardFragment(join, tree.slots, tree.binder);
  }

  private Exchange createExchange(
      Operation.Query query,
      ShardFragment fragment,
      int[] outputSlots,
      int keySlot,
      List<BoundExpression> rowLimit,
      boolean stopsEarly) {
    tree.recordQuery(query);
    return new Exchange(
        query,
        outputSlots,
        fragment.getFirstArgument(),
        fragment.getArguments(),
        keySlot,
        rowLimit,
        stopsEarly);
  }
}
