package io.cellgate.storage;

import io.cellgate.core.file.FileSource;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.KeyValueReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link Checkpoint} that holds its own copy of the state, for tests and simulation. */
public class MemoryCheckpoint implements Checkpoint {
  private final MemoryEngine state;
  private volatile byte[] description = {};

  /** Takes ownership of {@code state}. */
  public MemoryCheckpoint(MemoryEngine state) {
    this.state = state;
  }

  @Override
  public void complete(byte[] newDescription) {
    description = newDescription;
  }

  @Override
  public void replaceDescription(byte[] newDescription) {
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

  @Override
  public void addWrites(List<Write> writes) {
    state.tryWrite(writes, List.of());
  }

  @Override
  public FileSource getFiles() {
    return state.encodeFiles();
  }

  @Override
  public long getRetainedBytes() {
    return 0;
  }

  @Override
  public long estimateBytes(KeyRange range) {
    return 0;
  }

  @Override
  public void close() {}
}
