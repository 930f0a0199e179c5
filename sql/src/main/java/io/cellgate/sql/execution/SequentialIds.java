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
        ? (int) roundUpBulkCount((long) rowCount - index)
        : rowCount - (index - firstIndex);
  }

  /**
   * Returns the highest value that InnoDB reserves if it uses {@code interval} up to {@code
   * lastId}.
   */
  long getReservedEnd(IdInterval interval, long lastId) {
    return isBulk
        ? Math.min(
            interval.last(), interval.first() - 1 + roundUpBulkCount(lastId - interval.first() + 1))
        : interval.last();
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
        id = Math.max(previousId + 1, range.getValue());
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

  /** Returns what InnoDB reserves for {@code count} rows, in intervals of 1, 2, 4 and so on. */
  private static long roundUpBulkCount(long count) {
    long reserved = 0;
    for (long size = 1; reserved < count; size = Math.min(2 * size, MAX_BULK_INTERVAL)) {
      reserved += size;
    }
    return reserved;
  }
}
