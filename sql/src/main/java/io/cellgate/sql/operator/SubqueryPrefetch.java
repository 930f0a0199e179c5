package io.cellgate.sql.operator;

import static java.util.Objects.requireNonNull;

import java.util.List;

/**
 * Returns its input unchanged, after it has run correlated subqueries for a whole batch of rows.
 * Later operators then find the results cached.
 */
public record SubqueryPrefetch(PlanNode input, int[] slots, int[] subquerySlots)
    implements PlanNode {
  private static final int MAX_BATCH_ROW_COUNT = 32_768;

  @Override
  public boolean produceRows(TreeRun run, RowConsumer consumer) {
    InputBatches batches =
        new InputBatches(
            run,
            slots,
            Math.clamp(run.memory.getShareBytes() / 256, 1, MAX_BATCH_ROW_COUNT),
            rows -> {
              for (int slot : subquerySlots) {
                ((SubqueryEvaluator) requireNonNull(run.slots[slot])).prefetchResults(rows, slots);
              }
              return run.replayRows(rows, slots, consumer);
            });
    run.produceRows(input, batches);
    return batches.flush();
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(input);
  }

  @Override
  public String describe() {
    return "prefetch subqueries";
  }
}
