package io.cellgate.sql.operator;

import static java.util.Objects.requireNonNull;

import io.cellgate.sql.spill.RowStore;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Returns the rows of {@code matches}, which is an inner join of {@code batch} with other tables,
 * and then the rows of {@code input} that have no match.
 *
 * @param batch replays a batch of the input; its last slot is the index of the row in the batch
 * @param innerSlots the other slots of {@code matches}
 * @param defaultValues those of {@code innerSlots} in a row without a match
 * @param keepsOrder whether {@code matches} is in input order, and the result must be too
 */
public record OuterJoin(
    PlanNode input,
    BufferedRows batch,
    PlanNode matches,
    int[] innerSlots,
    @Nullable Object[] defaultValues,
    boolean keepsOrder)
    implements PlanNode {
  /** Each batch reads a spilled inner table again, so they are large. They can spill too. */
  private static final long MAX_BATCH_ROW_COUNT = 1 << 23;

  @Override
  public boolean produceRows(TreeRun run, RowConsumer consumer) {
    InputBatches batches =
        new InputBatches(
            run,
            batch.slots(),
            MAX_BATCH_ROW_COUNT,
            rows -> new BatchJoin(run, rows, consumer).join());
    run.produceRows(
        input,
        () -> {
          run.slots[getIndexSlot()] = batches.getNextIndex();
          return batches.acceptRow();
        });
    return batches.flush();
  }

  private int getIndexSlot() {
    return batch.slots()[batch.slots().length - 1];
  }

  private final class BatchJoin {
    private final TreeRun run;
    private final RowStore rows;
    private final RowStore.Cursor cursor;
    private final RowConsumer consumer;
    private final BitSet matchedIndexes = new BitSet();
    private int cursorIndex;

    BatchJoin(TreeRun run, RowStore rows, RowConsumer consumer) {
      this.run = run;
      this.rows = rows;
      this.consumer = consumer;
      cursor = rows.openCursor();
    }

    boolean join() {
      run.slots[batch.storeSlot()] = rows;
      return run.produceRows(matches, this::acceptMatch) && outputUnmatched(rows.getRowCount());
    }

    private boolean acceptMatch() {
      int index = ((Long) requireNonNull(run.slots[getIndexSlot()])).intValue();
      matchedIndexes.set(index);
      if (keepsOrder && matchedIndexes.nextClearBit(cursorIndex) < index) {
        @Nullable Object[] outerValues = run.copySlots(batch.slots());
        @Nullable Object[] innerValues = run.copySlots(innerSlots);
        if (!outputUnmatched(index)) {
          return false;
        }
        run.setSlots(batch.slots(), outerValues);
        run.setSlots(innerSlots, innerValues);
      }
      return consumer.acceptRow();
    }

    private boolean outputUnmatched(long endIndex) {
      while (matchedIndexes.nextClearBit(cursorIndex) < endIndex) {
        run.readSlots(batch.slots(), requireNonNull(cursor.nextRow()));
        if (!matchedIndexes.get(cursorIndex++)) {
          run.setSlots(innerSlots, defaultValues);
          if (!consumer.acceptRow()) {
            return false;
          }
        }
      }
      return true;
    }
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(input, matches);
  }

  @Override
  public String describe() {
    return "left join";
  }
}
