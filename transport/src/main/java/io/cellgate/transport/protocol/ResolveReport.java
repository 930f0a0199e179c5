package io.cellgate.transport.protocol;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * States that every PREPARE of {@code shard} at or below {@code position} has a committed RESOLVE,
 * except those of {@code inDoubt}. That stays true, so any node may relay it at any later time.
 *
 * @param gaps the shard's recent gaps; empty before cluster version 8
 */
public record ResolveReport(
    int shard, long position, Set<TransactionId> inDoubt, List<LogGap> gaps) {
  /** Added to the shard number of a report that ends with gaps. */
  private static final int GAP_FLAG = 1 << 30;

  public ResolveReport(int shard, long position, Set<TransactionId> inDoubt) {
    this(shard, position, inDoubt, List.of());
  }

  public ResolveReport withGaps(List<LogGap> newGaps) {
    return new ResolveReport(shard, position, inDoubt, newGaps);
  }

  /** Returns whether the RESOLVE of {@code id} is committed. No PREPARE is above its commit. */
  public boolean confirmsResolve(TransactionId id, long commitPosition) {
    return commitPosition <= position && !inDoubt.contains(id);
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarInt(gaps.isEmpty() ? shard : shard | GAP_FLAG);
    writer.writeLong(position).writeList(inDoubt, TransactionId::writeTo);
    if (!gaps.isEmpty()) {
      writer.writeList(gaps, LogGap::writeTo);
    }
  }

  static ResolveReport readFrom(ByteReader reader) {
    // A report of a shard that is too high is never looked up.
    int header = Objects.checkIndex(reader.readVarInt(), Integer.MAX_VALUE);
    return new ResolveReport(
        header & ~GAP_FLAG,
        reader.readLong(),
        new LinkedHashSet<>(reader.readList(TransactionId::readFrom)),
        (header & GAP_FLAG) == 0 ? List.of() : reader.readList(LogGap::readFrom));
  }
}
