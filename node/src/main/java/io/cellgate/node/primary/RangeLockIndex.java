package io.cellgate.node.primary;

import static io.cellgate.core.shard.KeyRange.KEY_ORDER;

import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.LockMode;
import io.cellgate.node.primary.IntervalTree.Entry;
import io.cellgate.node.state.RangeLock;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Finds the range locks on a key. Each owner's locks are cut into disjoint segments of its
 * strongest mode. Other owners cut none, so an owner has at most two segments for each lock.
 */
final class RangeLockIndex {
  private record Holder(LockOwner owner, LockMode mode) {}

  private final IntervalTree<Holder> segments = new IntervalTree<>();

  /** The entries of {@link #segments}, by owner and start. */
  private final Map<LockOwner, NavigableMap<byte[], Entry<Holder>>> segmentsByOwner =
      new HashMap<>();

  /** Returns the strongest mode in which each owner holds {@code key}. */
  Map<LockOwner, LockMode> getHolders(byte[] key) {
    if (segments.getSize() == 0) {
      return Map.of();
    }
    Map<LockOwner, LockMode> holders = new LinkedHashMap<>();
    segments.visitContaining(key, holder -> holders.put(holder.owner(), holder.mode()));
    return holders;
  }

  boolean isHeld(LockOwner owner, RangeLock lock) {
    byte[] heldEnd = lock.range().start();
    for (Entry<Holder> segment : findOverlapping(owner, lock.range())) {
      if (!segment.range.contains(heldEnd) || !segment.value.mode().covers(lock.mode())) {
        return false;
      }
      heldEnd = segment.range.end();
    }
    return KEY_ORDER.compare(heldEnd, lock.range().end()) >= 0;
  }

  void add(LockOwner owner, RangeLock lock) {
    Holder holder = new Holder(owner, lock.mode());
    byte[] start = lock.range().start();
    for (Entry<Holder> segment : new ArrayList<>(findOverlapping(owner, lock.range()))) {
      if (lock.mode().covers(segment.value.mode())) {
        removeOverlap(segment, lock.range());
      } else {
        addSegment(new KeyRange(start, segment.range.start()), holder);
        start = segment.range.end();
      }
    }
    addSegment(new KeyRange(start, lock.range().end()), holder);
  }

  void remove(LockOwner owner, KeyRange range) {
    List.copyOf(findOverlapping(owner, range)).forEach(segment -> removeOverlap(segment, range));
  }

  int getSegmentCount() {
    return segments.getSize();
  }

  private Collection<Entry<Holder>> findOverlapping(LockOwner owner, KeyRange range) {
    NavigableMap<byte[], Entry<Holder>> owned = segmentsByOwner.get(owner);
    if (owned == null) {
      return List.of();
    }
    var first = owned.floorEntry(range.start());
    boolean overlapsStart = first != null && first.getValue().range.contains(range.start());
    return owned.subMap(overlapsStart ? first.getKey() : range.start(), range.end()).values();
  }

  private void addSegment(KeyRange range, Holder holder) {
    if (!range.isEmpty()) {
      segmentsByOwner
          .computeIfAbsent(holder.owner(), _ -> new TreeMap<>(KEY_ORDER))
          .put(range.start(), segments.add(range, holder));
    }
  }

  private void removeOverlap(Entry<Holder> segment, KeyRange range) {
    segments.remove(segment);
    segmentsByOwner.computeIfPresent(
        segment.value.owner(),
        (_, owned) -> {
          owned.remove(segment.range.start());
          return owned.isEmpty() ? null : owned;
        });
    segment.range.subtract(range).forEach(part -> addSegment(part, segment.value));
  }
}
