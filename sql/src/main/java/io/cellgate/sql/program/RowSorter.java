package io.cellgate.sql.program;

import java.util.Arrays;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the first {@code rowLimit} rows by sort key; equal keys stay in arrival order. It sorts as
 * rows arrive, so that no single step occupies an event loop for long.
 */
public final class RowSorter {
  private record Entry(EncodedRow row, long sequence) implements Comparable<Entry> {
    @Override
    public int compareTo(Entry other) {
      int order = Arrays.compareUnsigned(row.sortKey(), other.row.sortKey());
      return order != 0 ? order : Long.compare(sequence, other.sequence);
    }
  }

  private final long rowLimit;
  private final TreeSet<Entry> entries = new TreeSet<>();
  private long nextSequence;
  private long retainedBytes;

  public RowSorter(long rowLimit) {
    this.rowLimit = rowLimit;
  }

  /** Returns the key that a new row must be below to be kept, or null if every row is kept. */
  byte @Nullable [] getCutoffKey() {
    return entries.isEmpty() || entries.size() < rowLimit ? null : entries.last().row.sortKey();
  }

  public void addRow(EncodedRow row) {
    entries.add(new Entry(row.detachPayload(), nextSequence++));
    retainedBytes += row.getRetainedBytes();
    if (entries.size() > rowLimit) {
      retainedBytes -= entries.removeLast().row.getRetainedBytes();
    }
  }

  public @Nullable EncodedRow pollFirstRow() {
    Entry entry = entries.pollFirst();
    if (entry == null) {
      return null;
    }
    retainedBytes -= entry.row.getRetainedBytes();
    return entry.row;
  }

  public long getRetainedBytes() {
    return retainedBytes;
  }
}
