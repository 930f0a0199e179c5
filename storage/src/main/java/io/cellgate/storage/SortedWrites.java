package io.cellgate.storage;

import io.cellgate.core.shard.KeyRange;
import java.util.ArrayList;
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

  /** Returns these writes with {@code newer} laid over them. Only the shorter list is compared. */
  SortedWrites merge(SortedWrites newer) {
    boolean isNewerShorter = newer.writes.size() <= writes.size();
    SortedWrites longer = isNewerShorter ? this : newer;
    List<Write> shorter = isNewerShorter ? newer.writes : writes;
    if (shorter.isEmpty()) {
      return longer;
    }
    List<Write> merged = new ArrayList<>(writes.size() + newer.writes.size());
    int copiedCount = 0;
    for (Write write : shorter) {
      int index = longer.searchKey(write.key());
      merged.addAll(longer.writes.subList(copiedCount, index < 0 ? ~index : index));
      merged.add(index < 0 || isNewerShorter ? write : longer.writes.get(index));
      copiedCount = index < 0 ? ~index : index + 1;
    }
    merged.addAll(longer.writes.subList(copiedCount, longer.writes.size()));
    return new SortedWrites(merged);
  }

  private int findCeilingIndex(byte[] key) {
    int index = searchKey(key);
    return index < 0 ? ~index : index;
  }

  private int searchKey(byte[] key) {
    return Collections.binarySearch(writes, new Write(key, null), WRITE_ORDER);
  }
}
