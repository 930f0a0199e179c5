package io.cellgate.core.shard;

import org.jspecify.annotations.Nullable;

/** Ordered keys and values at one point in time. Callers keep but never modify returned arrays. */
public interface KeyValueReader {
  byte @Nullable [] get(byte[] key);

  Cursor scan(KeyRange range, boolean descending);
}
