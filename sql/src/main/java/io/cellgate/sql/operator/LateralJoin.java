package io.cellgate.sql.operator;

import java.util.List;

/** An inner join that runs {@code right} again for each row of {@code left}, which it can read. */
public record LateralJoin(PlanNode left, PlanNode right) implements PlanNode {
  @Override
  public boolean produceRows(TreeRun run, RowConsumer consumer) {
    return run.produceRows(left, () -> run.produceRows(right, consumer));
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(left, right);
  }

  @Override
  public String describe() {
    return "lateral join";
  }
}
