package io.cellgate.sql.operator;

import static java.util.Objects.requireNonNull;

import io.cellgate.sql.program.Aggregation;
import io.cellgate.sql.program.EncodedRow;
import io.cellgate.sql.program.GroupTable;
import io.cellgate.sql.spill.GroupAggregator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Computes groups, and returns them in key order.
 *
 * @param aggregation over the statement's slots
 * @param aggregateSlots where the results go
 * @param partialSlot the slot in which the input passes partial groups, or -1 if it passes rows
 * @param rollup null without WITH ROLLUP
 */
public record GroupBy(
    PlanNode input,
    Aggregation aggregation,
    int[] aggregateSlots,
    int partialSlot,
    @Nullable Rollup rollup)
    implements PlanNode {
  @Override
  public boolean produceRows(TreeRun run, RowConsumer consumer) {
    GroupAggregator groups = new GroupAggregator(aggregation, run.memory);
    GroupAggregator results =
        rollup == null ? groups : new GroupAggregator(aggregation.withoutOrder(), run.memory);
    Predicate<GroupTable.Group> outputGroup =
        group -> {
          run.worker.startRow();
          group.copyValues(aggregation, index -> aggregateSlots[index], run.slots);
          for (int slot : aggregation.columns()) {
            run.countSlot(slot);
          }
          for (int slot : aggregateSlots) {
            run.countSlot(slot);
          }
          if (rollup != null) {
            rollup.setKeySlots(group.key(), aggregation, run);
          }
          return consumer.acceptRow();
        };
    Predicate<GroupTable.Group> acceptGroup =
        rollup == null
            ? outputGroup
            : group -> {
              run.worker.startRow();
              group.copyColumns(aggregation, run.slots);
              rollup.addToAllLevels(group, aggregation, results, run);
              return true;
            };
    RowConsumer addInput =
        () -> {
          if (partialSlot < 0) {
            groups.addRow(run, run.parameters);
            return true;
          }
          groups.addPartialGroup((EncodedRow) requireNonNull(run.slots[partialSlot]));
          return drainGroups(groups, acceptGroup);
        };
    boolean proceeds = run.produceRows(input, addInput);
    if (proceeds) {
      groups.finishInput();
      proceeds = drainGroups(groups, acceptGroup);
    }
    if (rollup != null) {
      results.finishInput();
      proceeds = drainGroups(results, outputGroup);
      results.releaseMemory();
    }
    groups.releaseMemory();
    return proceeds;
  }

  private static boolean drainGroups(GroupAggregator groups, Predicate<GroupTable.Group> consumer) {
    for (GroupTable.Group group = groups.pollGroup(); group != null; group = groups.pollGroup()) {
      if (!consumer.test(group)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(input);
  }

  @Override
  public String describe() {
    return (aggregation.sorted() ? "streaming aggregate" : "aggregate")
        + (rollup == null ? "" : " with rollup");
  }
}
