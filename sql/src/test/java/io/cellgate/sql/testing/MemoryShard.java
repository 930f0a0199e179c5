package io.cellgate.sql.testing;

import io.cellgate.core.shard.KeyRange;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Every committed version of the keys of one shard. An empty version is a deletion. */
final class MemoryShard {
  long recoveryEpoch;
  long processStartPosition;
  private final NavigableMap<byte[], NavigableMap<Long, Optional<byte[]>>> versions =
      new TreeMap<>(KeyRange.KEY_ORDER);

  byte @Nullable [] get(byte[] key, long position) {
    var version = versions.getOrDefault(key, Collections.emptyNavigableMap()).floorEntry(position);
    return version == null ? null : version.getValue().orElse(null);
  }

  boolean isModifiedAfter(byte[] key, long position) {
    return versions.containsKey(key) && versions.get(key).lastKey() > position;
  }

  /** Returns the keys in {@code range} that have any version. */
  NavigableSet<byte[]> getKeys(KeyRange range) {
    return range.selectFrom(versions).navigableKeySet();
  }

  void write(byte[] key, Optional<byte[]> value, long position) {
    versions.computeIfAbsent(key, _ -> new TreeMap<>()).put(position, value);
  }

  NavigableMap<byte[], byte[]> copyEntries(long position) {
    NavigableMap<byte[], byte[]> entries = new TreeMap<>(KeyRange.KEY_ORDER);
    for (byte[] key : versions.keySet()) {
      byte[] value = get(key, position);
      if (value != null) {
        entries.put(key, value);
      }
    }
    return entries;
  }
}
