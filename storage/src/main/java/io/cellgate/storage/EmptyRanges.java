package io.cellgate.storage;

import io.cellgate.core.shard.KeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A cache of the key ranges in which scans found only tombstones. The head of a queue-like table is
 * such a range until compaction, and every scan would cross it again. See journal/tombstones.md.
 */
final class EmptyRanges {
  private static final int MAX_RANGE_COUNT = 256;

  /** {@code range} has no row at {@code position}, and no version above it. */
  private record Entry(KeyRange range, long position) {}

  private final ChainIndex chains;

  /** Disjoint, by start key. */
  private final NavigableMap<byte[], Entry> entries = new TreeMap<>(KeyRange.KEY_ORDER);

  EmptyRanges(ChainIndex chains) {
    this.chains = chains;
  }

  /** Records that a scan at {@code position} has just found no row in {@code range}. */
  void addRange(KeyRange range, long position) {
    long newestPosition = 0;
    for (Iterator<VersionChain> remaining = chains.iterateChains(range, false);
        remaining.hasNext(); ) {
      newestPosition = Math.max(newestPosition, remaining.next().getNewest().commitPosition());
    }
    if (newestPosition <= position) {
      removeRange(range);
      insertEntry(new Entry(range, newestPosition), 0);
      limitSize();
    }
  }

  /** Must be called for each new version of {@code key}. */
  void removeKey(byte[] key) {
    if (findEntry(key) != null) {
      removeRange(KeyRange.ofKey(key));
      limitSize();
    }
  }

  /** Returns {@code range} without the first keys of its scan that are known to have no row. */
  KeyRange trimRange(KeyRange range, boolean descending, long position) {
    KeyRange remaining = range;
    while (!remaining.isEmpty()) {
      Entry entry = descending ? findEntryBelow(remaining.end()) : findEntry(remaining.start());
      if (entry == null || entry.position() > position) {
        break;
      }
      remaining =
          descending
              ? new KeyRange(range.start(), entry.range().start())
              : new KeyRange(entry.range().end(), range.end());
    }
    return remaining;
  }

  /** Returns the parts of {@code range} that can have a row at {@code position} or later. */
  List<KeyRange> subtractFrom(KeyRange range, long position) {
    List<KeyRange> parts = new ArrayList<>(1);
    KeyRange remaining = trimRange(range, false, position);
    for (Entry entry : remaining.selectFrom(entries).values()) {
      if (entry.position() <= position) {
        parts.add(new KeyRange(remaining.start(), entry.range().start()));
        remaining = new KeyRange(entry.range().end(), range.end());
      }
    }
    parts.add(remaining);
    return parts;
  }

  private @Nullable Entry findEntry(byte[] key) {
    Map.Entry<byte[], Entry> floor = entries.floorEntry(key);
    return floor != null && floor.getValue().range().contains(key) ? floor.getValue() : null;
  }

  /** Returns the entry that holds the keys just below {@code key}. */
  private @Nullable Entry findEntryBelow(byte[] key) {
    Map.Entry<byte[], Entry> lower = entries.lowerEntry(key);
    return lower != null && Arrays.compareUnsigned(lower.getValue().range().end(), key) >= 0
        ? lower.getValue()
        : null;
  }

  /** Must be called when {@code range} gets rows that have no versions. */
  void removeRange(KeyRange range) {
    splitEntryAt(range.start());
    splitEntryAt(range.end());
    range.selectFrom(entries).clear();
  }

  private void splitEntryAt(byte[] key) {
    Entry entry = findEntry(key);
    if (entry != null) {
      byte[] start = entry.range().start();
      entries.put(start, new Entry(new KeyRange(start, key), entry.position()));
      entries.put(key, new Entry(new KeyRange(key, entry.range().end()), entry.position()));
    }
  }

  /**
   * Joins {@code entry} with each neighbour of the same position, counting all positions up to
   * {@code oldPosition} as the same. Other neighbours stay apart, for the scans between the two.
   */
  private void insertEntry(Entry entry, long oldPosition) {
    Entry joined = entry;
    for (Entry neighbour :
        new @Nullable Entry[] {
          findEntryBelow(entry.range().start()), entries.get(entry.range().end())
        }) {
      if (neighbour != null
          && Math.max(neighbour.position(), oldPosition)
              == Math.max(entry.position(), oldPosition)) {
        entries.remove(neighbour.range().start());
        joined = joinEntries(joined, neighbour);
      }
    }
    entries.put(joined.range().start(), joined);
  }

  private static Entry joinEntries(Entry left, Entry right) {
    return Arrays.compareUnsigned(left.range().start(), right.range().start()) > 0
        ? joinEntries(right, left)
        : new Entry(
            new KeyRange(left.range().start(), right.range().end()),
            Math.max(left.position(), right.position()));
  }

  private void limitSize() {
    if (entries.size() <= MAX_RANGE_COUNT) {
      return;
    }
    List<Entry> all = List.copyOf(entries.values());
    long medianPosition =
        all.stream().mapToLong(Entry::position).sorted().toArray()[all.size() / 2];
    entries.clear();
    all.forEach(entry -> insertEntry(entry, medianPosition));
    if (entries.size() > MAX_RANGE_COUNT * 3 / 4) {
      entries.clear();
    }
  }
}
