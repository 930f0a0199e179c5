package io.cellgate.storage;

import io.cellgate.core.shard.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The oldest changes of a {@link VersionStore}, on their way into the engine.
 *
 * @param marker is written atomically with them, and names the last
 */
public record Eviction(Engine engine, List<VersionStore.Change> changes, Write marker) {
  public long getMemoryBytes() {
    return changes.stream().mapToLong(VersionStore.Change::getMemoryBytes).sum();
  }

  /** Returns what {@link Engine#tryWrite} does. It can run off the event loop. */
  public boolean tryWrite() {
    NavigableMap<byte[], Write> writes = new TreeMap<>(KeyRange.KEY_ORDER);
    List<KeyRange> discardedRanges = new ArrayList<>();
    for (VersionStore.Change change : changes) {
      change.versions().forEach(version -> writes.put(version.write().key(), version.write()));
      change.metadata().forEach(write -> writes.put(write.key(), write));
      discardedRanges.addAll(change.discardedRanges());
    }
    List<Write> batch = new ArrayList<>(writes.values());
    batch.add(marker);
    return engine.tryWrite(batch, discardedRanges);
  }
}
