package io.cellgate.storage;

import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.MapCursor;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** An {@link Engine} with no files, for tests and simulation. It never stalls. */
public final class MemoryEngine implements Engine {
  private State state = new State(new TreeMap<>(KeyRange.KEY_ORDER));

  @Override
  public synchronized byte @Nullable [] get(byte[] key) {
    return state.get(key);
  }

  @Override
  public synchronized Cursor scan(KeyRange range, boolean descending) {
    return state.scan(range, descending);
  }

  @Override
  public synchronized boolean tryWrite(List<Write> writes, List<KeyRange> deletedRanges) {
    if (state.readerCount.get() > 0) {
      state = new State(new TreeMap<>(state.entries));
    }
    state.apply(writes);
    for (KeyRange range : deletedRanges) {
      range.selectFrom(state.entries).clear();
    }
    return true;
  }

  @Override
  public void flush() {}

  @Override
  public synchronized Snapshot createSnapshot() {
    state.readerCount.incrementAndGet();
    return state;
  }

  /** Returns an independent engine with the same contents. */
  public synchronized MemoryEngine copy() {
    MemoryEngine copy = new MemoryEngine();
    copy.state = new State(new TreeMap<>(state.entries));
    return copy;
  }

  @Override
  public Checkpoint createCheckpoint() {
    return new MemoryCheckpoint(copy());
  }

  @Override
  public Checkpoint createEmptyCheckpoint() {
    return new MemoryCheckpoint(new MemoryEngine());
  }

  @Override
  public List<Checkpoint> getStoredCheckpoints() {
    return List.of();
  }

  @Override
  public long getFreeDiskBytes() {
    return Long.MAX_VALUE;
  }

  @Override
  public Import startImport() {
    State imported = new State(new TreeMap<>(KeyRange.KEY_ORDER));
    return new Import() {
      @Override
      public void add(List<Write> writes) {
        imported.apply(writes);
      }

      @Override
      public void persist() {}

      @Override
      public void activate() {
        state = imported;
      }

      @Override
      public void abort() {}
    };
  }

  @Override
  public void close() {}

  /** A map that is copied before a write while a snapshot or cursor reads it. */
  private static final class State implements Snapshot {
    final NavigableMap<byte[], byte[]> entries;
    final AtomicInteger readerCount = new AtomicInteger();

    State(NavigableMap<byte[], byte[]> entries) {
      this.entries = entries;
    }

    void apply(List<Write> writes) {
      for (Write write : writes) {
        byte[] value = write.value();
        if (value == null) {
          entries.remove(write.key());
        } else {
          entries.put(write.key(), value);
        }
      }
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      return entries.get(key);
    }

    @Override
    public Cursor scan(KeyRange range, boolean descending) {
      readerCount.incrementAndGet();
      return new MapCursor(entries, range, descending, readerCount::decrementAndGet);
    }

    @Override
    public void close() {
      readerCount.decrementAndGet();
    }
  }
}
