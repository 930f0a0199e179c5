package io.cellgate.sql.operator;

import io.cellgate.sql.expression.BoundExpression;
import java.util.List;

/** Stores the value of each of {@code expressions} in the corresponding one of {@code slots}. */
public record Project(PlanNode input, List<BoundExpression> expressions, int[] slots)
    implements PlanNode {
  @Override
  public boolean produceRows(TreeRun run, RowConsumer consumer) {
    return run.produceRows(
        input,
        () -> {
          for (int index = 0; index < slots.length; index++) {
            run.setSlot(slots[index], run.evaluate(expressions.get(index)));
          }
          return consumer.acceptRow();
        });
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(input);
  }

  @Override
  public String describe() {
    return "project";
  }
}
