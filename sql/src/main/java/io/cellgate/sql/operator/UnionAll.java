package io.cellgate.sql.operator;

import java.util.List;

/** Returns the rows of each input in turn. All inputs set the same slots. */
public record UnionAll(List<PlanNode> inputs) implements PlanNode {
  @Override
  public boolean produceRows(TreeRun run, RowConsumer consumer) {
    for (PlanNode input : inputs) {
      if (!run.produceRows(input, consumer)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public List<PlanNode> getInputs() {
    return inputs;
  }

  @Override
  public String describe() {
    return "union all";
  }
}
