package io.cellgate.router.cache;

import io.cellgate.transport.protocol.KeyChange;
import java.util.List;

/** A short, immutable list of key hashes with positions. Every cache hit searches it. */
final class KeyPositions {
  static final KeyPositions EMPTY = new KeyPositions(List.of());

  private final List<KeyChange> entries;
  private final int[] keyHashes;

  private KeyPositions(List<KeyChange> entries) {
    this.entries = entries;
    this.keyHashes = new int[entries.size()];
    for (int index = 0; index < keyHashes.length; index++) {
      keyHashes[index] = entries.get(index).keyHash();
    }
  }

  static KeyPositions copyOf(List<KeyChange> entries) {
    return entries.isEmpty() ? EMPTY : new KeyPositions(List.copyOf(entries));
  }

  List<KeyChange> getEntries() {
    return entries;
  }

  /** Returns whether the key has a position above {@code start} and at or below {@code end}. */
  boolean hasPositionIn(int keyHash, long start, long end) {
    for (int index = 0; index < keyHashes.length; index++) {
      if (keyHashes[index] == keyHash) {
        long position = entries.get(index).commitPosition();
        if (position > start && position <= end) {
          return true;
        }
      }
    }
    return false;
  }
}
