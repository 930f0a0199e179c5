package io.cellgate.sql.operator;

import io.cellgate.sql.execution.RowSource;
import io.cellgate.sql.program.EncodedRow;
import io.cellgate.sql.program.SortKey;
import io.cellgate.sql.spill.ExternalSorter;
import java.util.Arrays;
import java.util.List;

/** INTERSECT or EXCEPT of two inputs that set the same {@code slots}, by sorting both. */
public record IntersectOrExcept(
    PlanNode left, PlanNode right, boolean intersects, boolean all, List<SortKey> keys, int[] slots)
    implements PlanNode {
  private static final byte[] LEFT_MARKER = {1};

  @Override
  public boolean produceRows(TreeRun run, RowConsumer consumer) {
    ExternalSorter sorter = new ExternalSorter(Long.MAX_VALUE, run.memory);
    // The sort is stable, so the right rows of a key precede its left ones.
    addRows(run, right, EncodedRow.NO_KEY, new int[0], sorter);
    addRows(run, left, LEFT_MARKER, slots, sorter);
    RowSource rows = sorter.finish();
    boolean proceeds = true;
    byte[] key = null;
    long rightCount = 0;
    long leftCount = 0;
    for (EncodedRow row = rows.pollRow(); row != null && proceeds; row = rows.pollRow()) {
      run.worker.startRow();
      if (!Arrays.equals(key, row.sortKey())) {
        key = row.sortKey();
        rightCount = 0;
        leftCount = 0;
      }
      if (row.distinctKey().length == 0) {
        rightCount++;
      } else if ((++leftCount == 1 || all) && (leftCount <= rightCount) == intersects) {
        run.readSlots(slots, row.createReader());
        proceeds = consumer.acceptRow();
      }
    }
    sorter.releaseMemory();
    return proceeds;
  }

  private void addRows(
      TreeRun run, PlanNode input, byte[] marker, int[] keptSlots, ExternalSorter sorter) {
    run.produceRows(
        input,
        () -> {
          sorter.addRow(run.encodeRow(run.encodeSortKey(keys), marker, keptSlots));
          return true;
        });
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(left, right);
  }

  @Override
  public String describe() {
    return (intersects ? "intersect" : "except") + (all ? " all" : "");
  }
}
