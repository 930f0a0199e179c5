package io.cellgate.sql.spill;

import io.cellgate.sql.execution.RowSource;
import io.cellgate.sql.program.Aggregation;
import io.cellgate.sql.program.EncodedRow;
import io.cellgate.sql.program.GroupTable;
import io.cellgate.sql.type.Row;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes groups from rows or partial groups, and returns them in key order. When memory is short,
 * it writes its groups to disk as a sorted run of partial groups, and merges the runs at the end.
 */
public final class GroupAggregator {
  private final GroupTable groups;
  private final boolean hasKeys;
  private final boolean isInputSorted;
  private final QueryMemory memory;
  private final SortedRuns runs;
  private @Nullable RowSource mergedRuns;
  private long countedBytes;
  private boolean isInputFinished;

  public GroupAggregator(Aggregation aggregation, QueryMemory parentMemory) {
    memory = parentMemory.createScope();
    runs = new SortedRuns(memory);
    groups = new GroupTable(aggregation);
    hasKeys = !aggregation.groupKeys().isEmpty();
    isInputSorted = aggregation.sorted();
  }

  public void addRow(Row row, @Nullable Object[] parameters) {
    groups.addRow(row, parameters);
    spillIfNeeded();
  }

  public void addPartialGroup(EncodedRow partialGroup) {
    groups.mergePartialGroup(partialGroup);
    spillIfNeeded();
  }

  public void finishInput() {
    isInputFinished = true;
    if (!runs.isEmpty()) {
      writeRun();
      mergedRuns = runs.mergeAll(List.of());
    } else if (!hasKeys && groups.getGroupCount() == 0) {
      groups.addEmptyGroup();
    }
  }

  /** Removes and returns the lowest group if it is complete, or else returns null. */
  public GroupTable.@Nullable Group pollGroup() {
    while (mergedRuns != null && groups.getGroupCount() < 2) {
      EncodedRow partialGroup = mergedRuns.pollRow();
      if (partialGroup == null) {
        break;
      }
      groups.mergePartialGroup(partialGroup);
      countMemory();
    }
    int minGroupCount = isInputFinished ? 1 : isInputSorted ? 2 : Integer.MAX_VALUE;
    if (groups.getGroupCount() < minGroupCount) {
      return null;
    }
    GroupTable.Group group = groups.removeFirstGroup();
    countMemory();
    return group;
  }

  public void releaseMemory() {
    memory.releaseAll();
  }

  private void spillIfNeeded() {
    countMemory();
    if (hasKeys && !isInputSorted && memory.shouldWriteRun(countedBytes)) {
      writeRun();
    }
  }

  private void writeRun() {
    RowStore run = new RowStore(memory).spill();
    groups.drainPartialGroups(EncodedRow.NO_KEY, group -> run.addRow(group::writeTo));
    runs.addRun(run);
    countMemory();
  }

  private void countMemory() {
    memory.addBytes(groups.getRetainedBytes() - countedBytes);
    countedBytes = groups.getRetainedBytes();
  }
}
