package io.cellgate.replication.log;

import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import java.util.List;

/**
 * One replica's part of a group commit. It replaces whatever the disk holds after {@code previous}
 * by {@code entries}.
 *
 * @param base the entries through this one are no longer needed
 */
record WriteBatch(HardState state, EntryId base, EntryId previous, List<LogEntry> entries) {
  EntryId getLast() {
    return entries.isEmpty() ? previous : entries.getLast().getId();
  }
}
