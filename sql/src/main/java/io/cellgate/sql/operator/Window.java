package io.cellgate.sql.operator;

import io.cellgate.sql.program.EncodedRow;
import io.cellgate.sql.program.SortKey;
import io.cellgate.sql.spill.QueryMemory;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes window functions that share their partitions and order, by which the input is sorted.
 * One partition at a time is in memory.
 *
 * @param slots those of the input that later operators read
 */
public record Window(
    PlanNode input,
    List<SortKey> partitionKeys,
    List<SortKey> orderKeys,
    int[] slots,
    List<WindowFunction> functions,
    int[] resultSlots)
    implements PlanNode {
  @Override
  public boolean produceRows(TreeRun run, RowConsumer consumer) {
    WindowPartition partition = new WindowPartition(run, slots, orderKeys);
    byte[][] partitionKey = {EncodedRow.NO_KEY};
    RowConsumer addRow =
        () -> {
          byte[] key = run.encodeSortKey(partitionKeys);
          if (!Arrays.equals(key, partitionKey[0])) {
            partitionKey[0] = key;
            @Nullable Object[] currentRow = run.copySlots(slots);
            if (!outputPartition(partition, run, consumer)) {
              return false;
            }
            run.setSlots(slots, currentRow);
          }
          partition.addCurrentRow();
          return true;
        };
    return run.produceRows(input, addRow) && outputPartition(partition, run, consumer);
  }

  private boolean outputPartition(WindowPartition partition, TreeRun run, RowConsumer consumer) {
    QueryMemory stateMemory = run.memory.createScope();
    List<WindowEvaluator> evaluators =
        functions.stream()
            .map(function ->
                new WindowEvaluator(function, partition, run, stateMemory.createScope()))
            .toList();
    boolean proceeds = true;
    for (int row = 0; proceeds && row < partition.getRowCount(); row++) {
      for (int index = 0; index < resultSlots.length; index++) {
        run.setSlot(resultSlots[index], evaluators.get(index).evaluate(row));
      }
      partition.loadRow(row);
      proceeds = consumer.acceptRow();
    }
    stateMemory.releaseAll();
    partition.clear();
    return proceeds;
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(input);
  }

  @Override
  public String describe() {
    return "window";
  }
}
