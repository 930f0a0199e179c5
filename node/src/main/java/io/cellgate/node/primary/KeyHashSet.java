package io.cellgate.node.primary;

import io.cellgate.core.codec.ByteKey;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The hashes of a transaction's keys for its router. Past a limit it stands for every key. */
final class KeyHashSet {
  private static final int[] EMPTY = {};

  private int @Nullable [] hashes = EMPTY;

  void add(byte[] key, int maxCount) {
    if (hashes == null) {
      return;
    }
    int hash = ByteKey.computeHash(key);
    for (int present : hashes) {
      if (present == hash) {
        return;
      }
    }
    if (hashes.length >= maxCount) {
      addAllKeys();
    } else {
      hashes = Arrays.copyOf(hashes, hashes.length + 1);
      hashes[hashes.length - 1] = hash;
    }
  }

  void addAllKeys() {
    hashes = null;
  }

  /** Empties the set, and returns its hashes, or null for every key. */
  int @Nullable [] removeAll() {
    int[] removed = hashes;
    hashes = EMPTY;
    return removed;
  }
}
