package io.cellgate.storage;

import io.cellgate.core.shard.KeyRange;
import java.util.List;

/** A {@link Checkpoint} that holds its own copy of the state, for tests and simulation. */
public class MemoryCheckpoint extends AbstractCheckpoint<MemoryEngine> {
  /** Takes ownership of {@code state}. */
  public MemoryCheckpoint(MemoryEngine state) {
    super(state, new byte[0]);
  }

  @Override
  public void addWrites(List<Write> writes) {
    state.tryWrite(writes, List.of());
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
