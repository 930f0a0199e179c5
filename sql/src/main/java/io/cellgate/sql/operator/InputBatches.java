package io.cellgate.sql.operator;

import io.cellgate.sql.spill.RowStore;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Collects an operator's input rows, and has them processed in batches. Batches grow, so that a
 * LIMIT needs few rows, and a large input few round trips.
 */
final class InputBatches implements RowConsumer {
  private static final int FIRST_ROW_COUNT = 128;
  private static final int GROWTH_FACTOR = 8;

  private final TreeRun run;
  private final int[] slots;
  private final long maxRowCount;
  private final Predicate<RowStore> processBatch;
  private RowStore rows;
  private long targetRowCount = FIRST_ROW_COUNT;
  private boolean isStopped;

  /** {@code processBatch} returns false if no further row is needed. */
  InputBatches(TreeRun run, int[] slots, long maxRowCount, Predicate<RowStore> processBatch) {
    this.run = run;
    this.slots = slots;
    this.maxRowCount = maxRowCount;
    this.processBatch = processBatch;
    rows = new RowStore(run.memory);
  }

  /** Returns the index that the next row has in its batch. */
  long getNextIndex() {
    return rows.getRowCount();
  }

  @Override
  public boolean acceptRow() {
    rows.addRowOrSpill(writer -> run.writeSlots(slots, writer));
    return rows.getRowCount() < targetRowCount || flush();
  }

  /** Processes the collected rows, and returns false if no further row is needed. */
  boolean flush() {
    if (!isStopped && rows.getRowCount() > 0) {
      // The input may still need its current row.
      @Nullable Object[] currentRow = run.copySlots(slots);
      isStopped = !processBatch.test(rows);
      run.setSlots(slots, currentRow);
      rows.releaseMemory();
      rows = new RowStore(run.memory);
      targetRowCount = Math.min(targetRowCount * GROWTH_FACTOR, maxRowCount);
    }
    return !isStopped;
  }
}
