package io.cellgate.storage;

import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.KeyValueReader;
import org.jspecify.annotations.Nullable;

/** The reads and the description of a {@link Checkpoint}, whatever stores its keys. */
abstract class AbstractCheckpoint<T extends TieredReader> implements Checkpoint {
  final T state;
  private volatile byte[] description;

  AbstractCheckpoint(T state, byte[] description) {
    this.state = state;
    this.description = description;
  }

  @Override
  public void complete(byte[] newDescription) {
    description = newDescription;
  }

  @Override
  public byte[] getDescription() {
    return description;
  }

  @Override
  public KeyValueReader getMemoryTier() {
    return state.getMemoryTier();
  }

  @Override
  public Cursor scan(KeyRange range, boolean descending) {
    return state.scan(range, descending);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return state.get(key);
  }
}
