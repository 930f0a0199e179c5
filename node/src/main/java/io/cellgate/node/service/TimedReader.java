package io.cellgate.node.service;

import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.KeyValueReader;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Measures point reads, so that a task with many of them is not taken for a slow disk. */
final class TimedReader implements KeyValueReader {
  private final KeyValueReader source;
  private final LongSupplier nanoClock;
  private long slowestReadNanos = -1;

  TimedReader(KeyValueReader source, LongSupplier nanoClock) {
    this.source = source;
    this.nanoClock = nanoClock;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    long startNanoTime = nanoClock.getAsLong();
    byte[] value = source.get(key);
    slowestReadNanos = Math.max(slowestReadNanos, nanoClock.getAsLong() - startNanoTime);
    return value;
  }

  @Override
  public Cursor scan(KeyRange range, boolean descending) {
    return source.scan(range, descending);
  }

  /** Returns the time of the slowest point read, or {@link DiskQueue#UNMEASURED} without one. */
  long getSlowestReadNanos() {
    return slowestReadNanos < 0 ? DiskQueue.UNMEASURED : slowestReadNanos;
  }
}
