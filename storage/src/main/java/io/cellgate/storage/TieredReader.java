package io.cellgate.storage;

import io.cellgate.core.shard.KeyValueReader;

/** A reader whose own methods may wait for a disk, and so run off the event loop. */
public interface TieredReader extends KeyValueReader {
  /**
   * Returns the same data for an event loop: it throws {@link CacheMissException} and never waits.
   */
  default KeyValueReader getMemoryTier() {
    return this;
  }
}
