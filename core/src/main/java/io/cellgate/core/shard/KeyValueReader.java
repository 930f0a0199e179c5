package io.cellgate.core.shard;

import org.jspecify.annotations.Nullable;

/** Ordered keys and values at one point in time. Callers keep but never modify returned arrays. */
public interface KeyValueReader {
  byte @Nullable [] get(byte[] key);

  Cursor scan(KeyRange range, boolean descending);

  /** Returns the state before the undecided write of {@code key}, or null if it knows of none. */
  default @Nullable PriorState findPriorState(byte[] key) {
    return null;
  }
}
