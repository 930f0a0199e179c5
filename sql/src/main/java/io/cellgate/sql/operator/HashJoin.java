package io.cellgate.sql.operator;

import io.cellgate.sql.spill.RowStore;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * An inner join on equal keys; without keys, a cross join. It reads {@code build} when the first
 * row of {@code probe} arrives.
 *
 * @param cacheSlots if not null, later executions reuse the table while these slots are unchanged
 * @param keepsOrder whether the rows stay in the order of {@code probe} even if the table spills
 */
public record HashJoin(Side probe, Side build, int @Nullable [] cacheSlots, boolean keepsOrder)
    implements PlanNode {
  /** An input, of which the join keeps {@code slots}. */
  public record Side(PlanNode node, JoinKeys keys, int[] slots) {
    /**
     * Returns a side that has each row once for each of {@code alternatives}, whose index is in
     * {@code selectorSlot}.
     */
    public Side withAlternatives(JoinKeys alternatives, int selectorSlot) {
      List<@Nullable Object[]> indexes =
          LongStream.range(0, alternatives.types().size())
              .<@Nullable Object[]>mapToObj(index -> new Object[] {index})
              .toList();
      return new Side(
          new LateralJoin(node, new ConstantRows(new int[] {selectorSlot}, indexes)),
          new JoinKeys(
              alternatives.expressions(),
              alternatives.types(),
              alternatives.nullSafeIndexes(),
              selectorSlot),
          IntStream.concat(Arrays.stream(slots), IntStream.of(selectorSlot)).toArray());
    }
  }

  private static final class Cache {
    @Nullable JoinTable table;
    @Nullable Object[] slotValues = {};
  }

  /** Joins the rows of the probe side that it receives, and then {@link #finish}es. */
  final class Prober implements RowConsumer {
    private final TreeRun run;
    private final RowConsumer consumer;
    private @Nullable JoinTable table;
    private List<RowStore> deferredRows = List.of();
    private boolean isStopped;

    Prober(TreeRun run, RowConsumer consumer) {
      this.run = run;
      this.consumer = consumer;
    }

    @Override
    public boolean acceptRow() {
      byte[] key = probe.keys.encode(run);
      if (key == null) {
        return true;
      }
      if (table == null) {
        table = getTable(run);
        deferredRows = table.isOnDisk() && !keepsOrder ? table.createPartitions() : List.of();
      }
      if (deferredRows.isEmpty()) {
        isStopped = !table.probe(key, consumer);
      } else {
        deferredRows
            .get(JoinTable.getPartition(key))
            .addRow(writer -> run.writeSlots(probe.slots, writer.writeBytes(key)));
      }
      return !isStopped && !table.isEmpty();
    }

    /** Returns false if the consumer has stopped. */
    boolean finish() {
      if (table != null && !deferredRows.isEmpty()) {
        isStopped = !table.joinPartitions(deferredRows, probe.slots, consumer);
        deferredRows.forEach(RowStore::releaseMemory);
      }
      if (table != null && cacheSlots == null) {
        table.releaseMemory();
      }
      return !isStopped;
    }
  }

  @Override
  public boolean produceRows(TreeRun run, RowConsumer consumer) {
    Prober prober = new Prober(run, consumer);
    run.produceRows(probe.node, prober);
    return prober.finish();
  }

  private JoinTable getTable(TreeRun run) {
    if (cacheSlots == null) {
      return new JoinTable(build, !keepsOrder, run);
    }
    Cache cache = run.getState(this, Cache::new);
    @Nullable Object[] slotValues = run.copySlots(cacheSlots);
    if (cache.table == null || !Arrays.deepEquals(slotValues, cache.slotValues)) {
      if (cache.table != null) {
        cache.table.releaseMemory();
      }
      cache.table = new JoinTable(build, false, run);
      cache.slotValues = slotValues;
    }
    return cache.table;
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(probe.node, build.node);
  }

  @Override
  public String describe() {
    return probe.keys.types().isEmpty() ? "cross join" : "hash join";
  }
}
