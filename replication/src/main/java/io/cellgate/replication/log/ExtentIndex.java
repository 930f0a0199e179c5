package io.cellgate.replication.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One replica's disjoint {@link Extent}s in index order, in one array to spare the collector. */
final class ExtentIndex {
  /**
   * An extent counts as this many bytes of log besides its record, so that the retention budget
   * also limits the memory of the index, to about a tenth.
   */
  static final int EXTENT_COST_BYTES = 256;

  /** The first index, the address, and the entry count with the record's length. */
  private static final int STRIDE = 3;

  private static final int MIN_CAPACITY = 8;

  private long[] fields = new long[MIN_CAPACITY * STRIDE];
  private int size;
  private long storedIndex;
  private long liveBytes;

  int getSize() {
    return size;
  }

  Extent get(int slot) {
    int offset = slot * STRIDE;
    return new Extent(
        fields[offset], getLastIndex(slot), fields[offset + 1], (int) fields[offset + 2]);
  }

  private long getLastIndex(int slot) {
    return fields[slot * STRIDE] + (fields[slot * STRIDE + 2] >>> Integer.SIZE) - 1;
  }

  /** Returns the slot of the first extent that ends at or above {@code index}, or the size. */
  int findSlot(long index) {
    if (size == 0 || getLastIndex(size - 1) < index) {
      return size;
    }
    int low = 0;
    for (int high = size - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (getLastIndex(middle) < index) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Removes the entries {@code firstIndex} through {@code lastIndex}, and adds {@code added}. */
  void replaceRange(long firstIndex, long lastIndex, @Nullable Extent added) {
    int start = findSlot(firstIndex);
    if (start == size && added != null) {
      moveTail(start, start + 1);
      setExtent(start, added);
      return;
    }
    int end = start;
    while (end < size && fields[end * STRIDE] <= lastIndex) {
      liveBytes -= countLiveBytes(get(end++));
    }
    List<Extent> replacement = new ArrayList<>(3);
    if (start < end && get(start).firstIndex() < firstIndex) {
      replacement.add(get(start).clipTo(0, firstIndex - 1));
    }
    if (added != null) {
      replacement.add(added);
    }
    if (start < end && getLastIndex(end - 1) > lastIndex) {
      replacement.add(get(end - 1).clipTo(lastIndex + 1, Long.MAX_VALUE));
    }
    moveTail(end, start + replacement.size());
    for (Extent extent : replacement) {
      setExtent(start++, extent);
    }
  }

  private void setExtent(int slot, Extent extent) {
    int offset = slot * STRIDE;
    fields[offset] = extent.firstIndex();
    fields[offset + 1] = extent.address();
    fields[offset + 2] =
        ((extent.lastIndex() - extent.firstIndex() + 1) << Integer.SIZE) | extent.length();
    liveBytes += countLiveBytes(extent);
  }

  private void moveTail(int fromSlot, int toSlot) {
    int tailLength = (size - fromSlot) * STRIDE;
    size += toSlot - fromSlot;
    int paddedLength = Math.max(MIN_CAPACITY, size + size / 4) * STRIDE;
    if (size * STRIDE > fields.length) {
      fields = Arrays.copyOf(fields, paddedLength);
    }
    if (fromSlot != toSlot) {
      System.arraycopy(fields, fromSlot * STRIDE, fields, toSlot * STRIDE, tailLength);
    }
    if (fields.length > 2 * paddedLength) {
      fields = Arrays.copyOf(fields, paddedLength);
    }
  }

  /** Returns the cost of the extents that the state machine does not hold durably. */
  long getLiveBytes() {
    return liveBytes;
  }

  /** Returns the part of {@link #getLiveBytes} above {@code index}. */
  long getLiveBytesAbove(long index) {
    long bytes = liveBytes;
    for (int slot = findSlot(storedIndex + 1); slot < size && getLastIndex(slot) <= index; slot++) {
      bytes -= countLiveBytes(get(slot));
    }
    return bytes;
  }

  void setStoredIndex(long newStoredIndex) {
    storedIndex = newStoredIndex;
    liveBytes = 0;
    for (int slot = size - 1; slot >= 0 && getLastIndex(slot) > storedIndex; slot--) {
      liveBytes += countLiveBytes(get(slot));
    }
  }

  private long countLiveBytes(Extent extent) {
    return extent.lastIndex() > storedIndex ? extent.length() + EXTENT_COST_BYTES : 0;
  }
}
