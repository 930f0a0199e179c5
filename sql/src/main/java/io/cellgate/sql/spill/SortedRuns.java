package io.cellgate.sql.spill;

import io.cellgate.sql.execution.RowSource;
import io.cellgate.sql.execution.SortedMerge;
import io.cellgate.sql.program.EncodedRow;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Sorted runs on disk. A merge holds a chunk of each of its runs, so too many runs are first merged
 * in groups.
 */
final class SortedRuns {
  /** Limits the chunks of one merge. The copies of their first keys can take as much again. */
  private static final int SHARES_PER_MERGE = 6;

  private final QueryMemory memory;
  private List<RowStore> runs = new ArrayList<>();

  SortedRuns(QueryMemory memory) {
    this.memory = memory;
  }

  boolean isEmpty() {
    return runs.isEmpty();
  }

  /** {@code run} is on disk. */
  void addRun(RowStore run) {
    run.sealChunk();
    runs.add(run);
  }

  /** Returns one run on disk with the rows of {@code inputs}, which it releases. */
  RowStore mergeToDisk(List<RowStore> inputs) {
    if (inputs.size() == 1) {
      return inputs.getFirst().spill();
    }
    RowStore run = new RowStore(memory).spill();
    RowSource rows = openMerge(inputs.stream());
    for (EncodedRow row = rows.pollRow(); row != null; row = rows.pollRow()) {
      run.addRow(row::writeTo);
    }
    run.sealChunk();
    inputs.forEach(RowStore::releaseMemory);
    return run;
  }

  /** Returns the rows of all runs and of {@code laterRuns} in order. Ties go to the earlier run. */
  RowSource mergeAll(List<RowStore> laterRuns) {
    long maxBytes = SHARES_PER_MERGE * memory.getShareBytes();
    while (runs.size() > 2
        && runs.stream().mapToLong(RowStore::getMaxChunkBytes).sum() > maxBytes) {
      mergeGroups(maxBytes);
    }
    return openMerge(Stream.concat(runs.stream(), laterRuns.stream()));
  }

  private void mergeGroups(long maxBytes) {
    List<RowStore> mergedRuns = new ArrayList<>();
    int start = 0;
    long groupBytes = 0;
    for (int index = 0; index < runs.size(); index++) {
      int chunkBytes = runs.get(index).getMaxChunkBytes();
      if (index - start >= 2 && groupBytes + chunkBytes > maxBytes) {
        mergedRuns.add(mergeToDisk(runs.subList(start, index)));
        start = index;
        groupBytes = 0;
      }
      groupBytes += chunkBytes;
    }
    mergedRuns.add(mergeToDisk(runs.subList(start, runs.size())));
    runs = mergedRuns;
  }

  private RowSource openMerge(Stream<RowStore> inputs) {
    List<RowStore.Cursor> cursors = inputs.map(RowStore::openCursor).toList();
    return cursors.size() == 1 ? cursors.getFirst() : new SortedMerge(cursors, memory);
  }
}
