package io.cellgate.node.primary;

import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.LockMode;
import io.cellgate.node.state.RangeLock;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Finds the range locks on a key. The key space is cut into segments with equal holders. */
final class RangeLockIndex {
  /** A segment ends where the next starts. Neighbours differ, and the last has no holders. */
  private final NavigableMap<byte[], Map<LockOwner, LockMode>> holdersByStart =
      new TreeMap<>(KeyRange.KEY_ORDER);

  /** Returns the strongest mode in which each owner holds {@code key}. */
  Map<LockOwner, LockMode> getHolders(byte[] key) {
    var segment = holdersByStart.floorEntry(key);
    return segment == null ? Map.of() : segment.getValue();
  }

  boolean isHeld(LockOwner owner, RangeLock lock) {
    KeyRange range = lock.range();
    return isHeld(getHolders(range.start()), owner, lock.mode())
        && range.selectFrom(holdersByStart).values().stream()
            .allMatch(holders -> isHeld(holders, owner, lock.mode()));
  }

  private static boolean isHeld(Map<LockOwner, LockMode> holders, LockOwner owner, LockMode mode) {
    LockMode heldMode = holders.get(owner);
    return heldMode != null && heldMode.covers(mode);
  }

  void add(LockOwner owner, RangeLock lock) {
    updateSegments(
        lock.range(),
        holders ->
            holders.merge(owner, lock.mode(), (held, added) -> held.covers(added) ? held : added));
  }

  void remove(LockOwner owner, KeyRange range) {
    updateSegments(range, holders -> holders.remove(owner));
  }

  int getSegmentCount() {
    return holdersByStart.size();
  }

  private void updateSegments(KeyRange range, Consumer<Map<LockOwner, LockMode>> update) {
    splitAt(range.start());
    splitAt(range.end());
    range.selectFrom(holdersByStart).values().forEach(update);
    var before = holdersByStart.lowerEntry(range.start());
    Map<LockOwner, LockMode> previous = before == null ? Map.of() : before.getValue();
    Iterator<Map<LockOwner, LockMode>> segments =
        holdersByStart.subMap(range.start(), true, range.end(), true).values().iterator();
    while (segments.hasNext()) {
      Map<LockOwner, LockMode> holders = segments.next();
      if (holders.equals(previous)) {
        segments.remove();
      }
      previous = holders;
    }
  }

  private void splitAt(byte[] key) {
    if (!holdersByStart.containsKey(key)) {
      holdersByStart.put(key, new LinkedHashMap<>(getHolders(key)));
    }
  }
}
