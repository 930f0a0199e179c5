package io.cellgate.core.shard;

/** What a lock excludes. Each mode is stronger than those before it. */
public enum LockMode {
  /**
   * Excludes only inserts. It is the lock on an absent key, and on index entries, which the locks
   * on their rows keep from changing.
   */
  GAP,
  SHARED,
  EXCLUSIVE;

  public boolean covers(LockMode other) {
    return compareTo(other) >= 0;
  }
}
