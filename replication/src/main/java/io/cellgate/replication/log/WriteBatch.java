package io.cellgate.replication.log;

import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One replica's part of a group commit. It replaces whatever the disk holds after {@code previous}
 * by {@code entries}.
 *
 * @param base the entries through this one are no longer needed
 * @param commitIndex the last entry known to be committed, which may follow {@code entries}
 * @param termStarts those of the whole log, which may follow {@code entries}
 * @param gap the log's gap after this batch
 * @param gapEntries those that this batch adds at the start of the previous gap
 */
record WriteBatch(
    HardState state,
    EntryId base,
    EntryId previous,
    List<LogEntry> entries,
    long commitIndex,
    TermStarts termStarts,
    @Nullable LogGap gap,
    List<LogEntry> gapEntries) {
  /** Returns the last committed index that the disk holds after this batch. */
  long getWrittenCommitIndex() {
    return Math.min(commitIndex, getLast().index());
  }

  TermStarts getWrittenTermStarts() {
    return termStarts.truncateAbove(getLast().index());
  }

  EntryId getLast() {
    return entries.isEmpty() ? previous : entries.getLast().getId();
  }
}
