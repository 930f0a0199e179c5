package io.cellgate.replication.log;

import io.cellgate.replication.LogEntry;
import java.util.List;

/** A replica's entries {@code firstIndex} through {@code lastIndex}, and the record with them. */
record Extent(long firstIndex, long lastIndex, long address, int length) {
  long getEndAddress() {
    return address + length;
  }

  Extent clipTo(long minIndex, long maxIndex) {
    return new Extent(
        Math.max(firstIndex, minIndex), Math.min(lastIndex, maxIndex), address, length);
  }

  /**
   * Adds this extent's part of {@code stored} to {@code output}, or returns false if it has none.
   */
  boolean selectEntries(List<LogEntry> stored, List<LogEntry> output) {
    long storedIndex = stored.getFirst().index();
    return firstIndex >= storedIndex
        && lastIndex <= stored.getLast().index()
        && output.addAll(
            stored.subList((int) (firstIndex - storedIndex), (int) (lastIndex - storedIndex) + 1));
  }
}
