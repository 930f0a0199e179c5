package io.cellgate.core.shard;

import io.cellgate.core.error.DatabaseException;
import org.jspecify.annotations.Nullable;

/** Counts the pages that a {@link ShardSession} holds while it waits for the rest of a batch. */
@FunctionalInterface
public interface PageMeter {
  PageMeter NONE = _ -> null;

  /**
   * Returns null, or the error with which the batch fails if the session must drop the page. {@code
   * byteCount} is negative for pages that the session has discarded.
   */
  @Nullable DatabaseException addBytes(long byteCount);
}
