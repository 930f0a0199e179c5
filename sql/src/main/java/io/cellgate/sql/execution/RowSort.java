package io.cellgate.sql.execution;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.program.EncodedRow;
import io.cellgate.sql.program.RowSorter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads all its input, and returns the first {@code rowLimit} rows by sort key. Without a limit it
 * sorts runs that fit the CPU's cache, keeps them serialized, and merges them at the end.
 */
final class RowSort implements RowSource {
  private final RowSource input;
  private final QueryMemory memory;
  private final RowSorter sorter;
  private final long maxRunBytes;
  private final List<RowBuffer> runs = new ArrayList<>();

  /** Null until the input has finished. */
  private @Nullable SortedMerge output;

  RowSort(RowSource input, long rowLimit, long runBytes, QueryMemory memory) {
    this.input = input;
    this.memory = memory;
    sorter = new RowSorter(rowLimit);
    maxRunBytes = rowLimit == Long.MAX_VALUE ? runBytes : Long.MAX_VALUE;
  }

  @Override
  public @Nullable EncodedRow pollRow() {
    if (output == null) {
      for (EncodedRow row = input.pollRow(); row != null; row = input.pollRow()) {
        addRow(row);
      }
      if (!input.isFinished()) {
        return null;
      }
      finishRun();
      output = new SortedMerge(runs, memory);
    }
    return output.pollRow();
  }

  @Override
  public boolean isFinished() {
    return output != null;
  }

  private void addRow(EncodedRow row) {
    long previousBytes = sorter.getRetainedBytes();
    sorter.addRow(row);
    memory.addBytes(sorter.getRetainedBytes() - previousBytes);
    if (sorter.getRetainedBytes() >= maxRunBytes) {
      finishRun();
    }
  }

  private void finishRun() {
    memory.addBytes(-sorter.getRetainedBytes());
    ByteWriter run = new ByteWriter();
    sorter.drainTo(run);
    runs.add(new RowBuffer(run.toByteArray(), memory));
  }
}
