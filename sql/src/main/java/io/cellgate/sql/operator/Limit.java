package io.cellgate.sql.operator;

import static java.util.Objects.requireNonNull;

import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.ColumnSlot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Skips {@code offset} rows, and returns the next {@code limit}. */
public record Limit(PlanNode input, BoundExpression limit, @Nullable BoundExpression offset)
    implements PlanNode {
  /** Returns the sum of LIMIT and OFFSET in {@code counts}, or no limit if that is empty. */
  static long evaluateSum(List<BoundExpression> counts, TreeRun run) {
    long sum = counts.isEmpty() ? Long.MAX_VALUE : 0;
    for (BoundExpression count : counts) {
      sum += Math.min(evaluateCount(count, run), Long.MAX_VALUE - sum);
    }
    return sum;
  }

  @Override
  public boolean produceRows(TreeRun run, RowConsumer consumer) {
    long maxRowCount = evaluateCount(limit, run);
    long offsetCount = evaluateCount(offset, run);
    long[] skippedCount = run.getState(this, () -> new long[1]);
    skippedCount[0] = 0;
    long[] rowCount = {0};
    boolean[] isStopped = {false};
    if (maxRowCount > 0) {
      run.produceRows(
          input,
          () -> {
            if (skippedCount[0] < offsetCount) {
              skippedCount[0]++;
              return true;
            }
            isStopped[0] = !consumer.acceptRow();
            return !isStopped[0] && ++rowCount[0] < maxRowCount;
          });
    }
    return !isStopped[0];
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(input);
  }

  @Override
  public String describe() {
    return "limit";
  }

  /** A slot holds the length of a {@link PrefixJoin}. */
  private static long evaluateCount(@Nullable BoundExpression count, TreeRun run) {
    return count instanceof ColumnSlot
        ? (Long) requireNonNull(run.evaluate(count))
        : run.worker.getContext().evaluateRowCount(count, 0);
  }
}
