package io.cellgate.sql.operator;

import io.cellgate.sql.execution.RowSource;
import io.cellgate.sql.program.EncodedRow;
import io.cellgate.sql.program.SortKey;
import io.cellgate.sql.spill.DistinctRows;
import java.util.List;

/** Returns one row for each combination of {@code keys}, of which it keeps {@code slots}. */
public record Distinct(PlanNode input, List<SortKey> keys, int[] slots) implements PlanNode {
  @Override
  public boolean produceRows(TreeRun run, RowConsumer consumer) {
    DistinctRows rows = new DistinctRows(run.memory);
    boolean isComplete =
        run.produceRows(
            input,
            () ->
                !rows.offerRow(run.encodeRow(EncodedRow.NO_KEY, run.encodeSortKey(keys), slots))
                    || consumer.acceptRow());
    RowSource deferredRows = isComplete ? rows.finish() : null;
    if (deferredRows != null) {
      isComplete = run.replayRows(deferredRows, slots, consumer);
    }
    rows.releaseMemory();
    return isComplete;
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(input);
  }

  @Override
  public String describe() {
    return "distinct";
  }
}
