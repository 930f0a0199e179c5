package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.KeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A range of index keys, or the single key {@code start} if {@code end} is null. */
public record KeySpan(byte[] start, byte @Nullable [] end) {
  private static final Comparator<KeySpan> START_ORDER =
      Comparator.comparing(KeySpan::start, KeyRange.KEY_ORDER);

  public static KeySpan ofKey(byte[] key) {
    return new KeySpan(key, null);
  }

  static KeySpan ofRange(KeyRange range) {
    return new KeySpan(range.start(), range.end());
  }

  /** Returns disjoint spans, in scan order, that cover the same keys as {@code spans}. */
  public static List<KeySpan> sortAndMerge(List<KeySpan> spans, boolean descending) {
    if (spans.size() < 2) {
      return spans;
    }
    List<KeySpan> merged = new ArrayList<>(spans.size());
    List<KeySpan> sorted = new ArrayList<>(spans);
    sorted.sort(START_ORDER);
    for (KeySpan span : sorted) {
      if (merged.isEmpty() || Arrays.compareUnsigned(merged.getLast().getEnd(), span.start) <= 0) {
        merged.add(span);
      } else if (Arrays.compareUnsigned(merged.getLast().getEnd(), span.getEnd()) < 0) {
        merged.add(new KeySpan(merged.removeLast().start, span.getEnd()));
      }
    }
    return descending ? merged.reversed() : merged;
  }

  /** Returns the part of this span that a scan visits from {@code key} on, inclusive. */
  KeySpan getPartFrom(byte[] key, boolean descending) {
    if (end == null) {
      return this;
    }
    return descending ? new KeySpan(start, KeyRange.getSuccessor(key)) : new KeySpan(key, end);
  }

  public KeyRange toRange() {
    return new KeyRange(start, getEnd());
  }

  private byte[] getEnd() {
    return end == null ? KeyRange.getSuccessor(start) : end;
  }

  void writeTo(ByteWriter writer) {
    writer.writeBytes(start).writeNullableBytes(end);
  }

  static KeySpan readFrom(ByteReader reader) {
    return new KeySpan(reader.readBytes(), reader.readNullableBytes());
  }
}
