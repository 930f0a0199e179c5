package io.cellgate.sql.operator;

import java.util.List;

/** Stores the index of each row of {@code input} in {@code slot}. */
public record RowNumbers(PlanNode input, int slot) implements PlanNode {
  @Override
  public boolean produceRows(TreeRun run, RowConsumer consumer) {
    long[] rowCount = {0};
    return run.produceRows(
        input,
        () -> {
          run.slots[slot] = rowCount[0]++;
          return consumer.acceptRow();
        });
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(input);
  }

  @Override
  public String describe() {
    return "number rows";
  }
}
