package io.cellgate.sql.operator;

import static java.util.Objects.requireNonNull;

import io.cellgate.sql.spill.RowStore;
import java.util.List;

/** Replays the {@link RowStore} that an enclosing operator has put in {@code storeSlot}. */
public record BufferedRows(int storeSlot, int[] slots) implements PlanNode {
  @Override
  public boolean produceRows(TreeRun run, RowConsumer consumer) {
    return run.replayRows((RowStore) requireNonNull(run.slots[storeSlot]), slots, consumer);
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of();
  }

  @Override
  public String describe() {
    return "buffered rows";
  }
}
