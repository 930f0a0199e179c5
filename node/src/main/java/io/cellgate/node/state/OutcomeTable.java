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
  /** Cross-shard outcomes and fences. Replicated state, forgotten only by a logged horizon. */
  private final Map<TransactionId, Outcome> logged = new LinkedHashMap<>();

  /** In log order. No other shard depends on these, so they are not stored and expire locally. */
  private final LinkedHashMap<TransactionId, Outcome> singleShard = new LinkedHashMap<>();

  private long horizon;

  /** Every single-shard commit above this position is in {@link #singleShard}. */
  private long singleShardFloor;

  OutcomeTable(KeyValueReader engine, long storedPosition) {
    singleShardFloor = storedPosition;
    byte[] storedHorizon = engine.get(MetadataKey.HORIZON.getKey());
    horizon = storedHorizon == null ? 0 : new ByteReader(storedHorizon).readLong();
    MetadataKey.OUTCOME.forEachEntry(
        engine, (id, value) -> logged.put(id, toOutcome(value.readLong())));
  }

  public long getHorizon() {
    return horizon;
  }

  @Nullable Outcome find(TransactionId id) {
    Outcome outcome = logged.get(id);
    return outcome == null ? singleShard.get(id) : outcome;
  }

  /** Returns whether a missing record of {@code id} could have existed once. */
  public boolean mayBeForgotten(TransactionId id, boolean crossShard) {
    return id.position() < (crossShard ? horizon : Math.max(horizon, singleShardFloor));
  }

  /** Returns whether a horizon at {@code position} would forget anything. */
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

  /** Applies a horizon and returns the writes that store it. */
  List<Write> raiseHorizon(long position) {
    horizon = Math.max(horizon, position);
    List<Write> writes = new ArrayList<>();
    writes.add(new Write(MetadataKey.HORIZON.getKey(), encodePosition(horizon)));
    for (var entries = logged.entrySet().iterator(); entries.hasNext(); ) {
      var entry = entries.next();
      if (isBelow(entry, horizon)) {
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
