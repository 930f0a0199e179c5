package io.cellgate.storage;

import io.cellgate.core.shard.KeyRange;
import java.util.Arrays;

/**
 * For each group of keys, an upper bound on the positions of the versions that have left memory.
 * The keys of one table's index form a group, so heavy writes to one table end no snapshot of the
 * others. Groups can share a bound. See journal/expired-snapshots.md.
 */
final class EvictedPositions {
  private static final int SLOT_COUNT = 512;

  /** Covers a table's id. */
  private static final int GROUP_PREFIX_BYTES = 4;

  /** Covers the table id in a key of the catalog, whose first byte is 0. */
  private static final int CATALOG_PREFIX_BYTES = 10;

  private final long[] positions = new long[SLOT_COUNT];

  /** Nothing is known of the versions through {@code floorPosition}. */
  EvictedPositions(long floorPosition) {
    Arrays.fill(positions, floorPosition);
  }

  void recordEviction(byte[] key, long position) {
    int slot = computeSlot(key);
    positions[slot] = Math.max(positions[slot], position);
  }

  /**
   * Returns whether it is certain that no version of {@code key} above {@code position} has left.
   */
  boolean keepsVersionsAbove(byte[] key, long position) {
    return positions[computeSlot(key)] <= position;
  }

  /** Like {@link #keepsVersionsAbove(byte[], long)}. It is false for a range of several groups. */
  boolean keepsVersionsAbove(KeyRange range, long position) {
    byte[] start = range.start();
    int length = getPrefixLength(start);
    byte[] groupEnd =
        start.length < length
            ? KeyRange.ofKey(start).end()
            : KeyRange.ofPrefix(Arrays.copyOf(start, length)).end();
    return KeyRange.KEY_ORDER.compare(range.end(), groupEnd) <= 0
        && keepsVersionsAbove(start, position);
  }

  private static int getPrefixLength(byte[] key) {
    return key.length > 0 && key[0] == 0 ? CATALOG_PREFIX_BYTES : GROUP_PREFIX_BYTES;
  }

  private static int computeSlot(byte[] key) {
    int hash = 0;
    for (int index = Math.min(key.length, getPrefixLength(key)) - 1; index >= 0; index--) {
      hash = (hash + key[index]) * 0x9E3779B1;
    }
    return hash >>> Integer.numberOfLeadingZeros(SLOT_COUNT - 1);
  }
}
