package io.cellgate.sql.operator;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rows that are part of the plan. A SELECT without FROM has one row of no columns. */
public record ConstantRows(int[] slots, List<@Nullable Object[]> rows) implements PlanNode {
  @Override
  public boolean produceRows(TreeRun run, RowConsumer consumer) {
    for (@Nullable Object[] row : rows) {
      run.worker.startRow();
      run.setSlots(slots, row);
      if (!consumer.acceptRow()) {
        return false;
      }
    }
    return true;
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of();
  }

  @Override
  public String describe() {
    return "constant rows";
  }
}
