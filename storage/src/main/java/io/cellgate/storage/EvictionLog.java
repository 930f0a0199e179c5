package io.cellgate.storage;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What evictions have written to an engine since a {@link Mark}. It is a list that only marks refer
 * to, so the garbage collector trims it and a mark needs no release.
 */
final class EvictionLog {
  /** Bounds the memory that a mark retains, and the cost of a read through it. */
  private static final int MAX_EVICTIONS_PER_MARK = 64;

  /** The point before one eviction. */
  static final class Mark {
    private @Nullable SortedWrites writes;
    private @Nullable Mark next;
  }

  /** Null while no mark needs the next eviction. */
  private @Nullable Mark tail;

  private int evictionsSinceLastMark;

  Mark createMark() {
    evictionsSinceLastMark = 0;
    if (tail == null) {
      tail = new Mark();
    }
    return tail;
  }

  void addEviction(SortedWrites writes) {
    if (tail == null || ++evictionsSinceLastMark > MAX_EVICTIONS_PER_MARK) {
      expireMarks();
      return;
    }
    tail.writes = writes;
    tail.next = new Mark();
    tail = tail.next;
  }

  void expireMarks() {
    tail = null;
  }

  /** Returns the evictions since {@code mark}, oldest first, or null if they are not all known. */
  @Nullable List<SortedWrites> findEvictionsSince(Mark mark) {
    List<SortedWrites> evictions = new ArrayList<>(0);
    for (Mark current = mark; !current.equals(tail); current = current.next) {
      if (current.writes == null
          || current.next == null
          || evictions.size() == MAX_EVICTIONS_PER_MARK) {
        return null;
      }
      evictions.add(current.writes);
    }
    return evictions;
  }
}
