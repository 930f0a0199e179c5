package io.cellgate.sql.program;

import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the first {@code rowLimit} rows by sort key; equal keys stay in arrival order. It sorts as
 * rows arrive, so that no single step occupies an event loop for long.
 */
public final class RowSorter {
  private final long rowLimit;
  private final TreeSet<RankedRow> entries = new TreeSet<>();
  private long nextSequence;
  private long retainedBytes;

  public RowSorter(long rowLimit) {
    this.rowLimit = rowLimit;
  }

  /** Returns the key that a new row must be below to be kept, or null if every row is kept. */
  public byte @Nullable [] getCutoffKey() {
    return entries.isEmpty() || entries.size() < rowLimit ? null : entries.last().row().sortKey();
  }

  public void addRow(EncodedRow row) {
    entries.add(RankedRow.of(row.detachPayload(), nextSequence++));
    retainedBytes += row.getRetainedBytes();
    if (entries.size() > rowLimit) {
      retainedBytes -= entries.removeLast().row().getRetainedBytes();
    }
  }

  /** Removes all rows, and passes each in order to {@code consumer}. */
  public void drainTo(Consumer<EncodedRow> consumer) {
    entries.forEach(entry -> consumer.accept(entry.row()));
    entries.clear();
    retainedBytes = 0;
  }

  public long getRetainedBytes() {
    return retainedBytes;
  }
}
