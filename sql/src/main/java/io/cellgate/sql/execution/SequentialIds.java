package io.cellgate.sql.execution;

import io.cellgate.sql.program.InsertProgram.IdInterval;
import java.util.BitSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Computes the AUTO_INCREMENT values that InnoDB generates row by row, given what happens to each
 * row. It uses only values that the statement has allocated.
 */
final class SequentialIds {
  private static final int MAX_BULK_INTERVAL = 65535;

  /**
   * The generated values of a statement.
   *
   * @param ids by row index
   * @param intervals by the index of the row for which InnoDB reserves each
   */
  record Assignment(long[] ids, NavigableMap<Integer, IdInterval> intervals) {}

  private final int rowCount;
  private final boolean isBulk;

  /** The first value of each allocated range, by its last. */
  private final NavigableMap<Long, Long> allocatedRanges = new TreeMap<>();

  /**
   * {@code isBulk} is whether MySQL would not know {@code rowCount} in advance, as for INSERT ...
   * SELECT.
   */
  SequentialIds(int rowCount, boolean isBulk) {
    this.rowCount = rowCount;
    this.isBulk = isBulk;
  }

  void addAllocatedRange(long firstId, long lastId) {
    allocatedRanges.put(lastId, firstId);
  }

  /** {@code firstIndex} is that of the first row with a generated value. */
  int getIntervalSize(int index, int firstIndex) {
    return isBulk
        ? (int) findBulkInterval(rowCount - index - 1L).last() + 1
        : rowCount - (index - firstIndex);
  }

  /** Returns the part of {@code interval} that InnoDB reserves together with {@code id}. */
  IdInterval findReservedInterval(IdInterval interval, long id) {
    if (!isBulk) {
      return interval;
    }
    IdInterval offsets = findBulkInterval(id - interval.first());
    return new IdInterval(
        interval.first() + offsets.first(),
        interval.first() + Math.min(offsets.last(), interval.last() - interval.first()));
  }

  /**
   * Returns null if the allocated values do not suffice. {@code getId} returns the value with which
   * a row had its {@code outcome}. Rows that a failure kept from running count as inserted.
   */
  @Nullable Assignment computeAssignment(
      BitSet generatedRows, IntToLongFunction getId, InsertOutcome outcome, boolean updatesIds) {
    Assignment assignment = new Assignment(new long[generatedRows.length()], new TreeMap<>());
    int firstIndex = generatedRows.nextSetBit(0);
    long previousId = 0;
    long intervalEnd = 0;
    for (int index = 0; index < generatedRows.length(); index++) {
      long id = getId.applyAsLong(index);
      boolean usesId = !outcome.isSkipped(index);
      if (generatedRows.get(index)) {
        usesId |= updatesIds && outcome.isUpdatedTo(index, id);
        Map.Entry<Long, Long> range = allocatedRanges.higherEntry(previousId);
        if (range == null) {
          return null;
        }
        long correctedId = Math.max(previousId + 1, range.getValue());
        // Otherwise the next row would get the same value, and be the duplicate of the next run.
        usesId |= correctedId != id && outcome.isSkippedForItsId(index);
        id = correctedId;
        assignment.ids[index] = id;
        if (id > intervalEnd) {
          intervalEnd = id + Math.min(getIntervalSize(index, firstIndex) - 1L, Long.MAX_VALUE - id);
          assignment.intervals.put(index, new IdInterval(id, intervalEnd));
        }
      } else if (index < firstIndex) {
        // An update raises the table's counter, which only the first interval reads.
        previousId = Math.max(previousId, outcome.getAssignedId(index));
      }
      previousId = usesId ? Math.max(previousId, id) : previousId;
    }
    return assignment;
  }

  /**
   * Returns the one of InnoDB's intervals of 1, 2, 4 and more values from 0 with {@code offset}.
   */
  private static IdInterval findBulkInterval(long offset) {
    long first = 0;
    long size = 1;
    while (first + size <= offset) {
      first += size;
      size = Math.min(2 * size, MAX_BULK_INTERVAL);
    }
    return new IdInterval(first, first + size - 1);
  }
}
