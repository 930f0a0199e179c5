package io.cellgate.sql.operator;

import io.cellgate.sql.spill.QueryMemory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An inner join that fetches only the rows with the keys of its input, a batch at a time. After
 * {@code maxKeyCount} keys it continues as {@code fullJoin}, which reads all rows once.
 *
 * @param batchJoin joins {@code batch} with the {@link Exchange} that reads {@code keySlot}
 * @param lookupKeys the values that the exchange seeks
 */
public record LookupJoin(
    HashJoin fullJoin,
    HashJoin batchJoin,
    BufferedRows batch,
    JoinKeys lookupKeys,
    int keySlot,
    long maxKeyCount)
    implements PlanNode {
  /** A key that does not determine its shard is sent to all of them. */
  private static final int MAX_KEYS_TIMES_SHARDS = 1 << 17;

  private static final int KEY_OVERHEAD_BYTES = 160;
  private static final int MIN_BATCH_ROW_COUNT = 512;
  private static final int MAX_BATCH_ROW_COUNT = 8192;

  @Override
  public boolean produceRows(TreeRun run, RowConsumer consumer) {
    long[] keyCount = run.getState(this, () -> new long[1]);
    int[] slots = batch.slots();
    int maxRowCount =
        Math.clamp(
            MAX_KEYS_TIMES_SHARDS / run.worker.getContext().getShardCount(),
            MIN_BATCH_ROW_COUNT,
            MAX_BATCH_ROW_COUNT);
    Map<ByteBuffer, @Nullable Object[]> keys = new LinkedHashMap<>();
    QueryMemory keyMemory = run.memory.createScope();
    InputBatches batches =
        new InputBatches(
            run,
            slots,
            maxRowCount,
            rows -> {
              run.slots[batch.storeSlot()] = rows;
              run.slots[keySlot] = new Exchange.LookupKeys(new ArrayList<>(keys.values()));
              keyCount[0] += keys.size();
              keys.clear();
              boolean proceeds = run.produceRows(batchJoin, consumer);
              run.slots[keySlot] = null;
              keyMemory.releaseAll();
              return proceeds;
            });
    HashJoin.Prober prober = fullJoin.new Prober(run, consumer);
    run.produceRows(
        fullJoin.probe().node(),
        () -> {
          if (keyCount[0] > maxKeyCount) {
            return prober.acceptRow();
          }
          byte[] key = lookupKeys.encode(run);
          if (key == null) {
            return true;
          }
          keys.computeIfAbsent(
              ByteBuffer.wrap(key), _ -> run.evaluateAll(lookupKeys.expressions()));
          keyMemory.addBytes(KEY_OVERHEAD_BYTES + 2L * key.length);
          return batches.acceptRow()
              && (keyMemory.getBytes() < run.memory.getShareBytes() / 2 || batches.flush());
        });
    boolean isComplete = batches.flush();
    keyMemory.releaseAll();
    return prober.finish() && isComplete;
  }

  @Override
  public List<PlanNode> getInputs() {
    return maxKeyCount == Long.MAX_VALUE
        ? List.of(fullJoin.probe().node(), getLookupNode())
        : List.of(fullJoin.probe().node(), getLookupNode(), fullJoin.build().node());
  }

  private PlanNode getLookupNode() {
    return batchJoin.probe().node() instanceof BufferedRows
        ? batchJoin.build().node()
        : batchJoin.probe().node();
  }

  @Override
  public String describe() {
    return maxKeyCount == Long.MAX_VALUE
        ? "lookup join"
        : "lookup join, or hash join after " + maxKeyCount + " keys";
  }
}
