package io.cellgate.node.primary;

import io.cellgate.core.codec.ByteKey;
import io.cellgate.core.shard.KeyRange;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The key locks that a statement has taken during a scan, and the scan keys that depend on each.
 * Several outer rows of a join can depend on one inner row, in any order if a page runs again.
 */
final class ScanLocks {
  private record ScanKeys(byte[] lowest, byte[] highest) {
    ScanKeys addKey(byte[] key) {
      if (KeyRange.KEY_ORDER.compare(key, lowest) < 0) {
        return new ScanKeys(key, highest);
      }
      return KeyRange.KEY_ORDER.compare(key, highest) > 0 ? new ScanKeys(lowest, key) : this;
    }
  }

  private final Map<ByteKey, ScanKeys> scanKeysByLockedKey = new LinkedHashMap<>(0);

  /** Records a new lock on {@code key}. */
  void addLock(byte[] scanKey, byte[] key) {
    scanKeysByLockedKey.put(new ByteKey(key), new ScanKeys(scanKey, scanKey));
  }

  /** Records another use of {@code key}. Without {@code scanKey}, no release includes it. */
  void recordUse(byte @Nullable [] scanKey, byte[] key) {
    if (!scanKeysByLockedKey.isEmpty()) {
      scanKeysByLockedKey.computeIfPresent(
          new ByteKey(key), (_, scanKeys) -> scanKey == null ? null : scanKeys.addKey(scanKey));
    }
  }

  /** Forgets and returns the locked keys whose scan keys are all in {@code range}. */
  Set<ByteKey> removeLocks(KeyRange range) {
    Set<ByteKey> keys = new LinkedHashSet<>();
    scanKeysByLockedKey.forEach((key, scanKeys) -> {
      if (range.contains(scanKeys.lowest) && range.contains(scanKeys.highest)) {
        keys.add(key);
      }
    });
    keys.forEach(scanKeysByLockedKey::remove);
    return keys;
  }

  void clear() {
    scanKeysByLockedKey.clear();
  }
}
