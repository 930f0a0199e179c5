package io.cellgate.sql.operator;

import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.type.Values;
import java.util.List;

/** Returns the rows that satisfy all {@code conditions}. */
public record Filter(PlanNode input, List<BoundExpression> conditions) implements PlanNode {
  @Override
  public boolean produceRows(TreeRun run, RowConsumer consumer) {
    List<BoundExpression> folded = run.getState(this, () -> run.foldConstants(conditions));
    return run.produceRows(
        input,
        () -> {
          for (BoundExpression condition : folded) {
            if (!Values.isTrue(run.evaluate(condition))) {
              return true;
            }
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
    return "filter";
  }
}
