package io.cellgate.simulation.runtime;

import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.KeyValueReader;
import io.cellgate.node.state.ForwardingCursor;
import io.cellgate.storage.CacheMissException;
import org.jspecify.annotations.Nullable;

/** A cache that misses at random, at its machine's rate, even what was read a moment ago. */
record SimulatedMemoryTier(KeyValueReader disk, SimulatedProcess process)
    implements KeyValueReader {
  @Override
  public byte @Nullable [] get(byte[] key) {
    if (drawMiss()) {
      throw new CacheMissException(new CacheMissException.Get(key));
    }
    return disk.get(key);
  }

  @Override
  public Cursor scan(KeyRange range, boolean descending) {
    return new ForwardingCursor(disk.scan(range, descending)) {
      private int entryCount;

      @Override
      public boolean advance() {
        if (!range.isEmpty() && drawMiss()) {
          throw new CacheMissException(new CacheMissException.Scan(range, descending, entryCount));
        }
        entryCount++;
        return super.advance();
      }
    };
  }

  private boolean drawMiss() {
    Machine machine = process.getMachine();
    return machine.getCacheMissRate() > 0
        && process.getRandom().nextDouble() < machine.getCacheMissRate();
  }
}
