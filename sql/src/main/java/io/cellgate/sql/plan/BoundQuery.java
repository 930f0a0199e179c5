package io.cellgate.sql.plan;

import io.cellgate.sql.ast.TableSource;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.operator.PlanNode;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query whose names are resolved: the logical plan of a SELECT. */
sealed interface BoundQuery
    permits QueryBlock,
        BoundQuery.SetOperation,
        BoundQuery.Recursive,
        BoundQuery.WorkTable,
        BoundQuery.TableFunction {
  List<BoundExpression> outputs();

  List<ResultColumn> columns();

  /** Returns the slots of enclosing queries that this one reads. */
  BitSet outerSlots();

  /**
   * UNION, INTERSECT or EXCEPT.
   *
   * @param operandOutputs the outputs of each operand, converted to the types of {@code outputs},
   *     which are slots
   */
  record SetOperation(
      TableSource.SetOperator operator,
      boolean all,
      List<BoundQuery> operands,
      List<List<BoundExpression>> operandOutputs,
      List<BoundExpression> outputs,
      List<ResultColumn> columns,
      BitSet outerSlots)
      implements BoundQuery {}

  /** A table whose rows {@code node} computes into {@code outputs}, which are slots. */
  record TableFunction(
      PlanNode node, List<BoundExpression> outputs, List<ResultColumn> columns, BitSet outerSlots)
      implements BoundQuery {}

  /** A recursive common table expression. Its {@code steps} read {@code workTable}. */
  record Recursive(
      BoundQuery anchor,
      List<BoundQuery> steps,
      boolean all,
      WorkTable workTable,
      BoundExpression maxDepth,
      @Nullable BoundExpression limit,
      @Nullable BoundExpression offset,
      List<BoundExpression> outputs,
      List<ResultColumn> columns,
      BitSet outerSlots)
      implements BoundQuery {}

  /** The rows of the previous iteration of a {@link Recursive}, which are in {@code storeSlot}. */
  record WorkTable(int storeSlot, List<BoundExpression> outputs, List<ResultColumn> columns)
      implements BoundQuery {
    @Override
    public BitSet outerSlots() {
      return SlotSets.of(storeSlot);
    }
  }
}
