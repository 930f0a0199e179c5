package io.cellgate.node.primary;

import static io.cellgate.core.shard.KeyRange.KEY_ORDER;

import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.LockMode;
import io.cellgate.node.primary.IntervalTree.Entry;
import io.cellgate.node.state.RangeLock;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * Finds the range locks on a key. Each owner's locks are cut into disjoint segments of its
 * strongest mode. Other owners cut none, so an owner has at most two segments for each lock.
 */
final class RangeLockIndex {
  private record Holder(LockOwner owner, LockMode mode) {}

  /** One tree for each mode, so that a scanned row costs nothing per compatible holder. */
  private final Map<LockMode, IntervalTree<Holder>> segmentsByMode = new EnumMap<>(LockMode.class);

  /** The entries of {@link #segmentsByMode}, by owner and start. */
  private final Map<LockOwner, NavigableMap<byte[], Entry<Holder>>> segmentsByOwner =
      new HashMap<>();

  /**
   * Passes each owner that holds {@code key} to {@code visitor}, with its strongest mode if that
   * passes {@code modeFilter}, until the visitor returns false.
   */
  void visitHolders(
      byte[] key, Predicate<LockMode> modeFilter, BiPredicate<LockOwner, LockMode> visitor) {
    for (Map.Entry<LockMode, IntervalTree<Holder>> segments : segmentsByMode.entrySet()) {
      if (modeFilter.test(segments.getKey())
          && !segments
              .getValue()
              .visitContaining(key, holder -> visitor.test(holder.owner(), holder.mode()))) {
        return;
      }
    }
  }

  boolean isEmpty() {
    return segmentsByOwner.isEmpty();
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
    int count = 0;
    for (IntervalTree<Holder> segments : segmentsByMode.values()) {
      count += segments.getSize();
    }
    return count;
  }

  private IntervalTree<Holder> getSegments(LockMode mode) {
    return segmentsByMode.computeIfAbsent(mode, _ -> new IntervalTree<>());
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
          .put(range.start(), getSegments(holder.mode()).add(range, holder));
    }
  }

  private void removeOverlap(Entry<Holder> segment, KeyRange range) {
    getSegments(segment.value.mode()).remove(segment);
    segmentsByOwner.computeIfPresent(
        segment.value.owner(),
        (_, owned) -> {
          owned.remove(segment.range.start());
          return owned.isEmpty() ? null : owned;
        });
    segment.range.subtract(range).forEach(part -> addSegment(part, segment.value));
  }
}
