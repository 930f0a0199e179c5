package io.cellgate.node.state;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.KeyValueReader;
import io.cellgate.node.service.MemoryBudget;
import io.cellgate.storage.Write;
import io.cellgate.transport.protocol.LogGap;
import io.cellgate.transport.protocol.Reply.Outcome;
import io.cellgate.transport.protocol.TransactionId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of recent commits on one shard, and the positions below which they are forgotten.
 */
public final class OutcomeTable {
  /** Cross-shard outcomes and fences. Replicated state, which only a log entry deletes. */
  private final Map<TransactionId, LoggedOutcome> logged = new LinkedHashMap<>();

  /** No other shard depends on these, so they are not stored and expire locally. */
  private final SingleShardOutcomes singleShard;

  private final SharedCommits sharedCommits;
  private long addedLoggedCount;
  private long watermark;

  OutcomeTable(KeyValueReader engine, long storedPosition) {
    singleShard = new SingleShardOutcomes(storedPosition);
    sharedCommits = new SharedCommits(engine);
    byte[] storedWatermark = engine.get(MetadataKey.WATERMARK.getKey());
    watermark = storedWatermark == null ? 0 : new ByteReader(storedWatermark).readLong();
    MetadataKey.OUTCOME.forEachEntry(
        engine, (id, value) -> logged.put(id, LoggedOutcome.decode(id, value)));
  }

  public SharedCommits getSharedCommits() {
    return sharedCommits;
  }

  /**
   * Returns a commit of this shard whose PREPARE {@code shard} has lost in {@code gap}, or null.
   */
  public SharedCommits.@Nullable Commit findLostCommit(int shard, LogGap gap) {
    return sharedCommits.findLostCommit(shard, gap, getLogged());
  }

  public long getWatermark() {
    return watermark;
  }

  @Nullable Outcome find(TransactionId id) {
    LoggedOutcome outcome = logged.get(id);
    return outcome == null ? singleShard.find(id) : outcome.toReply();
  }

  /** Returns whether a missing record of {@code id} could have existed once. */
  public boolean mayBeExpired(TransactionId id, boolean crossShard) {
    return id.position() < (crossShard ? watermark : Math.max(watermark, singleShard.getFloor()));
  }

  /** Returns the cross-shard outcomes and the fences, roughly oldest first. */
  public Collection<LoggedOutcome> getLogged() {
    return logged.values();
  }

  /** Returns how many of them were added since this table was opened. */
  public long getAddedLoggedCount() {
    return addedLoggedCount;
  }

  void addSingleShard(TransactionId id, long position, byte[] output) {
    singleShard.add(id, position, output);
  }

  public void expireSingleShardBelow(long position) {
    singleShard.expireBelow(position);
  }

  /**
   * Charges the single-shard outcomes to {@code memory}, and expires the oldest beyond its limit.
   * The newest stays, since its reply is not sent yet.
   */
  public void limitSingleShardMemory(MemoryBudget.Account memory) {
    singleShard.limitMemory(memory.getLimitBytes(1));
    memory.setUsedBytes(singleShard.getMemoryBytes());
  }

  /** Records an outcome and returns the write that stores it. */
  Write addLogged(TransactionId id, long commitPosition, List<Integer> participants) {
    LoggedOutcome outcome = LoggedOutcome.create(id, commitPosition, participants);
    logged.put(id, outcome);
    addedLoggedCount++;
    return new Write(MetadataKey.OUTCOME.getKey(id), outcome.encode());
  }

  /**
   * Makes every unknown transaction below {@code position} expired, and deletes no outcome. Returns
   * the write that stores this.
   */
  Write expireUnknownBelow(long position) {
    watermark = Math.max(watermark, position);
    return new Write(MetadataKey.WATERMARK.getKey(), encodePosition(watermark));
  }

  /** Applies {@link Command.ExpireOutcomes} and returns the writes that store it. */
  List<Write> expireOutcomes(long position, List<TransactionId> ids) {
    List<Write> writes = new ArrayList<>();
    writes.add(expireUnknownBelow(position));
    sharedCommits.recordOutcomes(
        ids.stream().map(logged::get).filter(Objects::nonNull).toList(), writes);
    for (TransactionId id : ids) {
      logged.remove(id);
      writes.add(new Write(MetadataKey.OUTCOME.getKey(id), null));
    }
    return writes;
  }

  /** Applies {@link Command.Watermark} and returns the writes that store it. */
  List<Write> expireAllBelow(long position) {
    return expireOutcomes(
        position,
        getLogged().stream()
            .filter(outcome -> outcome.isBelow(position))
            .map(LoggedOutcome::id)
            .toList());
  }

  private static byte[] encodePosition(long position) {
    return new ByteWriter(Long.BYTES).writeLong(position).toByteArray();
  }
}
