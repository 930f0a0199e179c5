package io.cellgate.node.state;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.KeyValueReader;
import io.cellgate.storage.Write;
import io.cellgate.transport.protocol.Reply.Outcome;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.TransactionId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of recent commits on one shard, and the positions below which they are forgotten.
 */
public final class OutcomeTable {
  /** Cross-shard outcomes and fences. Replicated state, forgotten only by a logged watermark. */
  private final Map<TransactionId, Outcome> logged = new LinkedHashMap<>();

  /** In log order. No other shard depends on these, so they are not stored and expire locally. */
  private final LinkedHashMap<TransactionId, Outcome> singleShard = new LinkedHashMap<>();

  private long watermark;

  /** Every single-shard commit above this position is in {@link #singleShard}. */
  private long singleShardFloor;

  OutcomeTable(KeyValueReader engine, long storedPosition) {
    singleShardFloor = storedPosition;
    byte[] storedWatermark = engine.get(MetadataKey.WATERMARK.getKey());
    watermark = storedWatermark == null ? 0 : new ByteReader(storedWatermark).readLong();
    MetadataKey.OUTCOME.forEachEntry(
        engine, (id, value) -> logged.put(id, toOutcome(value.readLong())));
  }

  public long getWatermark() {
    return watermark;
  }

  @Nullable Outcome find(TransactionId id) {
    Outcome outcome = logged.get(id);
    return outcome == null ? singleShard.get(id) : outcome;
  }

  /** Returns whether a missing record of {@code id} could have existed once. */
  public boolean mayBeExpired(TransactionId id, boolean crossShard) {
    return id.position() < (crossShard ? watermark : Math.max(watermark, singleShardFloor));
  }

  /** Returns whether a watermark at {@code position} would forget anything. */
  public boolean hasOutcomeBelow(long position) {
    return logged.entrySet().stream().anyMatch(entry -> isBelow(entry, position));
  }

  void addSingleShard(TransactionId id, long position, byte[] output) {
    singleShard.put(id, new Outcome(Outcome.State.COMMITTED, position, output));
  }

  public void expireSingleShardBelow(long position) {
    while (!singleShard.isEmpty() && singleShard.firstEntry().getValue().position() < position) {
      singleShardFloor = singleShard.pollFirstEntry().getValue().position();
    }
  }

  /** Records an outcome and returns the write that stores it. */
  Write addLogged(TransactionId id, long commitPosition) {
    logged.put(id, toOutcome(commitPosition));
    return new Write(MetadataKey.OUTCOME.getKey(id), encodePosition(commitPosition));
  }

  /**
   * Makes every unknown transaction below {@code position} expired, and deletes no outcome. Returns
   * the write that stores this.
   */
  Write expireUnknownBelow(long position) {
    watermark = Math.max(watermark, position);
    return new Write(MetadataKey.WATERMARK.getKey(), encodePosition(watermark));
  }

  /** Applies a watermark and returns the writes that store it. */
  List<Write> raiseWatermark(long position) {
    List<Write> writes = new ArrayList<>();
    writes.add(expireUnknownBelow(position));
    for (var entries = logged.entrySet().iterator(); entries.hasNext(); ) {
      var entry = entries.next();
      if (isBelow(entry, watermark)) {
        writes.add(new Write(MetadataKey.OUTCOME.getKey(entry.getKey()), null));
        entries.remove();
      }
    }
    return writes;
  }

  private static boolean isBelow(Map.Entry<TransactionId, Outcome> entry, long position) {
    return Math.max(entry.getKey().position(), entry.getValue().position()) < position;
  }

  private static Outcome toOutcome(long commitPosition) {
    return commitPosition == Request.Resolve.ABORTED
        ? Outcome.ABORTED
        : new Outcome(Outcome.State.COMMITTED, commitPosition);
  }

  private static byte[] encodePosition(long position) {
    return new ByteWriter(Long.BYTES).writeLong(position).toByteArray();
  }
}
