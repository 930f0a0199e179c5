package io.cellgate.core.collection;

import java.util.Objects;

/**
 * A deque of rows of {@code long} columns in one array. Rows that live for seconds then cost the
 * collector nothing, and neighbors share cache lines. Row 0 is the oldest.
 */
public final class LongRowDeque {
  private static final int MIN_CAPACITY = 8;

  private final int columnCount;
  private long[] cells;

  /** In rows, and a power of two. */
  private int capacity = MIN_CAPACITY;

  private int start;
  private int size;

  public LongRowDeque(int columnCount) {
    this.columnCount = columnCount;
    this.cells = new long[capacity * columnCount];
  }

  public int getSize() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  public long get(int row, int column) {
    return cells[getOffset(row) + column];
  }

  public void set(int row, int column, long value) {
    cells[getOffset(row) + column] = value;
  }

  /** Appends a row whose columns the caller must set, and returns its index. */
  public int addLast() {
    if (size == capacity) {
      resize(2 * capacity);
    }
    return size++;
  }

  public void removeFirst() {
    Objects.checkIndex(0, size);
    start = (start + 1) & (capacity - 1);
    size--;
    if (size < capacity / 8 && capacity > MIN_CAPACITY) {
      resize(capacity / 2);
    }
  }

  public void clear() {
    size = 0;
    resize(MIN_CAPACITY);
  }

  private int getOffset(int row) {
    return ((start + Objects.checkIndex(row, size)) & (capacity - 1)) * columnCount;
  }

  private void resize(int newCapacity) {
    long[] resized = new long[newCapacity * columnCount];
    for (int row = 0; row < size; row++) {
      System.arraycopy(cells, getOffset(row), resized, row * columnCount, columnCount);
    }
    cells = resized;
    capacity = newCapacity;
    start = 0;
  }
}
