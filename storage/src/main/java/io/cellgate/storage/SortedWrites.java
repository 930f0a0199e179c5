package io.cellgate.storage;

import io.cellgate.core.shard.KeyRange;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Searches writes that are in key order, with at most one for a key, without indexing them. */
public record SortedWrites(List<Write> writes) {
  private static final Comparator<Write> WRITE_ORDER =
      Comparator.comparing(Write::key, KeyRange.KEY_ORDER);

  public @Nullable Write findWrite(byte[] key) {
    int index = searchKey(key);
    return index < 0 ? null : writes.get(index);
  }

  /** Returns a view of the writes in {@code range}, in the order of a scan. */
  public List<Write> selectWrites(KeyRange range, boolean descending) {
    int startIndex = findCeilingIndex(range.start());
    List<Write> selected =
        writes.subList(startIndex, Math.max(startIndex, findCeilingIndex(range.end())));
    return descending ? selected.reversed() : selected;
  }

  private int findCeilingIndex(byte[] key) {
    int index = searchKey(key);
    return index < 0 ? ~index : index;
  }

  private int searchKey(byte[] key) {
    return Collections.binarySearch(writes, new Write(key, null), WRITE_ORDER);
  }
}
