package io.cellgate.sql.operator;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.spill.QueryMemory;
import io.cellgate.sql.spill.RowStore;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Returns the rows of {@code input}, which only the first execution computes. Later executions of
 * any operator with the same {@code tableKey} replay them.
 *
 * @param tableKey compared by identity
 * @param slots all columns of the table
 * @param outerSlots the slots of enclosing queries; each combination of their values has its own
 *     rows
 */
public record SharedRows(PlanNode input, Object tableKey, int[] slots, int[] outerSlots)
    implements PlanNode {
  private static final int ENTRY_OVERHEAD_BYTES = 512;
  private static final int MAX_CACHE_SHARES = 4;

  private static final class Entry {
    final QueryMemory memory;
    final RowStore rows;
    int readerCount;

    Entry(QueryMemory cacheMemory) {
      memory = cacheMemory.createScope();
      rows = new RowStore(memory);
    }
  }

  private record Cache(QueryMemory memory, Map<ByteBuffer, Entry> entries) {
    void evictIfLarge() {
      if (memory.getBytes() > MAX_CACHE_SHARES * memory.getShareBytes()) {
        entries
            .values()
            .removeIf(entry -> {
              if (entry.readerCount == 0) {
                entry.memory.releaseAll();
              }
              return entry.readerCount == 0;
            });
      }
    }
  }

  @Override
  public boolean produceRows(TreeRun run, RowConsumer consumer) {
    Cache cache =
        run.getState(tableKey, () -> new Cache(run.memory.createScope(), new HashMap<>()));
    ByteBuffer key = ByteBuffer.wrap(run.writeSlots(outerSlots, new ByteWriter(16)).toByteArray());
    Entry entry = cache.entries.get(key);
    if (entry == null) {
      cache.evictIfLarge();
      entry = new Entry(cache.memory);
      entry.memory.addBytes((long) ENTRY_OVERHEAD_BYTES + key.capacity());
      storeRows(run, entry.rows);
      cache.entries.put(key, entry);
    }
    entry.readerCount++;
    boolean isComplete = run.replayRows(entry.rows, slots, consumer);
    entry.readerCount--;
    return isComplete;
  }

  private void storeRows(TreeRun run, RowStore rows) {
    run.produceRows(
        input,
        () -> {
          rows.addRowOrSpill(writer -> run.writeSlots(slots, writer));
          return true;
        });
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(input);
  }

  @Override
  public String describe() {
    return "shared rows";
  }
}
