package io.cellgate.storage;

import io.cellgate.core.shard.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/** The oldest changes of a {@link VersionStore}, on their way into the engine. */
public final class Eviction {
  final List<VersionStore.Change> changes;
  private final Engine engine;
  private final Write marker;

  /** The newest write of each key, once {@link #tryWrite} has run. */
  private SortedWrites sortedWrites = new SortedWrites(List.of());

  /** {@code marker} is written atomically with the changes, and names the last. */
  Eviction(Engine engine, List<VersionStore.Change> changes, Write marker) {
    this.engine = engine;
    this.changes = changes;
    this.marker = marker;
  }

  SortedWrites getSortedWrites() {
    return sortedWrites;
  }

  public long getMemoryBytes() {
    return changes.stream().mapToLong(VersionStore.Change::getMemoryBytes).sum();
  }

  /** Returns each key that has a version here, with the position of its newest one. */
  public Map<byte[], Long> findNewestPositions() {
    Map<byte[], Long> positions = new TreeMap<>(KeyRange.KEY_ORDER);
    for (VersionStore.Change change : changes) {
      change
          .versions()
          .forEach(version ->
              positions.merge(version.write().key(), version.commitPosition(), Math::max));
    }
    return positions;
  }

  /** Returns what {@link Engine#tryWrite} does. It can run off the event loop. */
  public boolean tryWrite() {
    return tryWrite(engine::tryWrite);
  }

  /** Like {@link #tryWrite()}, through a {@code writer} that wraps {@link Engine#tryWrite}. */
  public boolean tryWrite(BiPredicate<List<Write>, List<KeyRange>> writer) {
    NavigableMap<byte[], Write> writes = new TreeMap<>(KeyRange.KEY_ORDER);
    List<KeyRange> discardedRanges = new ArrayList<>();
    for (VersionStore.Change change : changes) {
      change.versions().forEach(version -> writes.put(version.write().key(), version.write()));
      change.metadata().forEach(write -> writes.put(write.key(), write));
      discardedRanges.addAll(change.discardedRanges());
    }
    List<Write> batch = new ArrayList<>(writes.values());
    batch.add(marker);
    sortedWrites = new SortedWrites(batch.subList(0, writes.size()));
    return writer.test(batch, discardedRanges);
  }
}
