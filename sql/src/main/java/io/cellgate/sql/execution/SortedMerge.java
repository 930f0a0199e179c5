package io.cellgate.sql.execution;

import io.cellgate.sql.program.EncodedRow;
import io.cellgate.sql.program.RankedRow;
import io.cellgate.sql.spill.QueryMemory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Merges inputs that are each in sort key order. Ties go to the earlier input. */
public final class SortedMerge implements RowSource {
  private final List<? extends RowSource> inputs;
  private final QueryMemory memory;

  /** The next row of each input, with the input's index as its sequence. */
  private final PriorityQueue<RankedRow> heads = new PriorityQueue<>();

  /** The unfinished inputs whose next row is not in {@code heads}. It could be the lowest. */
  private final Deque<Integer> inputsWithoutHead = new ArrayDeque<>();

  /** The rows of {@code inputs} must stay valid after later calls. */
  public SortedMerge(List<? extends RowSource> inputs, QueryMemory memory) {
    this.inputs = inputs;
    this.memory = memory;
    IntStream.range(0, inputs.size()).forEach(inputsWithoutHead::add);
  }

  @Override
  public @Nullable EncodedRow pollRow() {
    while (!inputsWithoutHead.isEmpty()) {
      int inputIndex = inputsWithoutHead.getFirst();
      EncodedRow row = inputs.get(inputIndex).pollRow();
      if (row != null) {
        memory.addBytes(countKeyBytes(row));
        heads.add(RankedRow.of(row, inputIndex));
      } else if (!inputs.get(inputIndex).isFinished()) {
        return null;
      }
      inputsWithoutHead.removeFirst();
    }
    RankedRow lowest = heads.poll();
    if (lowest == null) {
      return null;
    }
    inputsWithoutHead.add((int) lowest.sequence());
    memory.addBytes(-countKeyBytes(lowest.row()));
    return lowest.row();
  }

  /** The keys are copies, unlike the payload. */
  private static long countKeyBytes(EncodedRow row) {
    return (long) row.sortKey().length + row.distinctKey().length;
  }

  @Override
  public boolean isFinished() {
    return inputsWithoutHead.isEmpty();
  }
}
