package io.cellgate.replication.log;

import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;

/**
 * One replica's log on disk. One thread at a time calls {@link #write}. The event loop may
 * meanwhile read entries that no batch in progress replaces or releases.
 */
public interface LogStore {
  /** What the disk held at start. {@code terms} maps the first index of each term to the term. */
  record Recovered(HardState state, EntryId base, EntryId last, NavigableMap<Long, Long> terms) {}

  /** Reads and checks the whole log. An empty disk gets a log with {@code initialState}. */
  Recovered recover(HardState initialState) throws IOException;

  /** Makes {@code batch} durable. After a failure, the next call must pass the same batch. */
  void write(WriteBatch batch) throws IOException;

  /** Returns the entry {@code firstIndex} and some that follow it, through {@code maxIndex}. */
  List<LogEntry> read(long firstIndex, long maxIndex);

  /**
   * Returns the latest entry through which the log can be released so that at least {@code
   * retainedBytes} stay below {@code index}, or {@link EntryId#NONE}.
   */
  EntryId findBoundary(long index, long retainedBytes);
}
