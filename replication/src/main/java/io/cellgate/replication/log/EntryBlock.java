package io.cellgate.replication.log;

import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive entries of one replica, as one read returns them.
 *
 * @param previous the entry before {@code entries}; only the archive stores it
 */
record EntryBlock(@Nullable EntryId previous, List<LogEntry> entries) {
  static final EntryBlock EMPTY = new EntryBlock(null, List.of());

  boolean hasEntry(long index) {
    return !entries.isEmpty() && index >= entries.getFirst().index() && index <= getLastIndex();
  }

  long getLastIndex() {
    return entries.getLast().index();
  }

  int getOffset(long index) {
    return (int) (index - entries.getFirst().index());
  }

  /** Returns the id before that of the entry {@code index} of this block, or null if unknown. */
  @Nullable EntryId findPreviousId(long index) {
    int offset = getOffset(index);
    return offset == 0 ? previous : entries.get(offset - 1).getId();
  }
}
