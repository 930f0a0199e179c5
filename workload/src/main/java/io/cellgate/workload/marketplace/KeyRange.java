package io.cellgate.workload.marketplace;

import java.util.List;
import java.util.stream.LongStream;

/** The keys from {@code first} to {@code last}, both included. */
public record KeyRange(long first, long last) {
  public int getSize() {
    return Math.toIntExact(last - first + 1);
  }

  public boolean contains(long key) {
    return key >= first && key <= last;
  }

  public boolean overlaps(KeyRange other) {
    return first <= other.last && other.first <= last;
  }

  /** Splits this range into consecutive ranges of at most {@code size} keys. */
  public List<KeyRange> split(int size) {
    return LongStream.iterate(first, start -> start <= last, start -> start + size)
        .mapToObj(start -> new KeyRange(start, Math.min(start + size - 1, last)))
        .toList();
  }

  public String toCondition(String column) {
    return "%s BETWEEN %s AND %s".formatted(column, first, last);
  }
}
