package io.cellgate.storage;

import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import java.util.function.Function;

/** A scan that jumps over {@link EmptyRanges}, and adds the runs of tombstones that it crosses. */
final class SkippingCursor implements Cursor {
  private final EmptyRanges emptyRanges;
  private final boolean descending;
  private final long position;
  private final Function<KeyRange, Cursor> openCursor;
  private Cursor cursor;

  /** The keys after the last tombstone. */
  private KeyRange remaining;

  /** Whether the scan has met a row in {@link #remaining}. Fetching its key would cost too much. */
  private boolean hasPassedRow;

  private boolean isTombstone;
  private boolean stopsAtTombstones;

  SkippingCursor(
      EmptyRanges emptyRanges,
      KeyRange range,
      boolean descending,
      long position,
      Function<KeyRange, Cursor> openCursor) {
    this.emptyRanges = emptyRanges;
    this.descending = descending;
    this.position = position;
    this.openCursor = openCursor;
    this.remaining = emptyRanges.trimRange(range, descending, position);
    this.cursor = openRemainingRange();
  }

  @Override
  public boolean advance() {
    do {
      if (isTombstone) {
        leaveTombstone();
      }
      if (!cursor.advance()) {
        return false;
      }
      isTombstone = cursor.isTombstone();
      if (!isTombstone) {
        hasPassedRow = true;
      } else if (!hasPassedRow) {
        emptyRanges.addRange(remaining.getPartThrough(cursor.getKey(), descending), position);
      }
    } while (isTombstone && !stopsAtTombstones);
    return true;
  }

  private void leaveTombstone() {
    byte[] key = cursor.getKey();
    KeyRange unvisited =
        descending
            ? new KeyRange(remaining.start(), key)
            : new KeyRange(KeyRange.getSuccessor(key), remaining.end());
    isTombstone = false;
    hasPassedRow = false;
    remaining = emptyRanges.trimRange(unvisited, descending, position);
    if (!remaining.equals(unvisited)) {
      Cursor previous = cursor;
      cursor = openRemainingRange();
      previous.close();
    }
  }

  private Cursor openRemainingRange() {
    Cursor opened = openCursor.apply(remaining);
    opened.stopAtTombstones();
    return opened;
  }

  @Override
  public void stopAtTombstones() {
    stopsAtTombstones = true;
  }

  @Override
  public boolean isTombstone() {
    return isTombstone;
  }

  @Override
  public byte[] getKey() {
    return cursor.getKey();
  }

  @Override
  public byte[] getValue() {
    return cursor.getValue();
  }

  @Override
  public void close() {
    cursor.close();
  }
}
