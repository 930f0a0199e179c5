package io.cellgate.sql.operator;

import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.program.EncodedRow;
import io.cellgate.sql.program.SortKey;
import io.cellgate.sql.spill.ExternalSorter;
import java.util.List;

/**
 * Sorts rows, of which it keeps {@code slots}. Equal keys stay in arrival order.
 *
 * @param rowLimit as for {@link Exchange}
 */
public record Sort(PlanNode input, List<SortKey> keys, int[] slots, List<BoundExpression> rowLimit)
    implements PlanNode {
  @Override
  public boolean produceRows(TreeRun run, RowConsumer consumer) {
    ExternalSorter sorter = new ExternalSorter(Limit.evaluateSum(rowLimit, run), run.memory);
    run.produceRows(
        input,
        () -> {
          byte[] key = run.encodeSortKey(keys);
          if (sorter.acceptsKey(key)) {
            sorter.addRow(run.encodeRow(key, EncodedRow.NO_KEY, slots));
          }
          return true;
        });
    boolean isComplete = run.replayRows(sorter.finish(), slots, consumer);
    sorter.releaseMemory();
    return isComplete;
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(input);
  }

  @Override
  public String describe() {
    return rowLimit.isEmpty() ? "sort" : "top-N sort";
  }
}
