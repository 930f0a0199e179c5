package io.cellgate.sql.operator;

import static java.util.Objects.requireNonNull;

import java.util.List;

/**
 * Returns its input unchanged, after it has run correlated subqueries for a whole batch of rows.
 * Later operators then find the results cached.
 */
public record SubqueryPrefetch(PlanNode input, int[] slots, List<Target> targets)
    implements PlanNode {
  private static final int MAX_BATCH_ROW_COUNT = 32_768;

  /** {@code guards} is empty if every row reads the subquery in {@code slot}. */
  public record Target(int slot, List<SubqueryGuard> guards) {}

  @Override
  public boolean produceRows(TreeRun run, RowConsumer consumer) {
    InputBatches batches =
        new InputBatches(
            run,
            slots,
            Math.clamp(run.memory.getShareBytes() / 256, 1, MAX_BATCH_ROW_COUNT),
            rows -> {
              for (Target target : targets) {
                ((SubqueryEvaluator) requireNonNull(run.slots[target.slot]))
                    .prefetchResults(rows, slots, target.guards);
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
