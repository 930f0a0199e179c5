package io.cellgate.transport.protocol;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * States that every PREPARE of {@code shard} at or below {@code position} has a committed RESOLVE,
 * except those of {@code inDoubt}. That stays true, so any node may relay it at any later time.
 *
 * @param lastGap the shard's last outage; null before cluster version 8
 */
public record ResolveReport(
    int shard, long position, Set<TransactionId> inDoubt, @Nullable LogGap lastGap) {
  /** Added to the shard number of a report that ends with a gap. */
  private static final int GAP_FLAG = 1 << 30;

  public ResolveReport(int shard, long position, Set<TransactionId> inDoubt) {
    this(shard, position, inDoubt, null);
  }

  public ResolveReport withLastGap(@Nullable LogGap gap) {
    return new ResolveReport(shard, position, inDoubt, gap);
  }

  /** Returns whether the RESOLVE of {@code id} is committed. No PREPARE is above its commit. */
  public boolean confirmsResolve(TransactionId id, long commitPosition) {
    return commitPosition <= position && !inDoubt.contains(id);
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarInt(lastGap == null ? shard : shard | GAP_FLAG);
    writer.writeLong(position).writeList(inDoubt, TransactionId::writeTo);
    if (lastGap != null) {
      lastGap.writeTo(writer);
    }
  }

  static ResolveReport readFrom(ByteReader reader) {
    // A report of a shard that is too high is never looked up.
    int header = Objects.checkIndex(reader.readVarInt(), Integer.MAX_VALUE);
    return new ResolveReport(
        header & ~GAP_FLAG,
        reader.readLong(),
        new LinkedHashSet<>(reader.readList(TransactionId::readFrom)),
        (header & GAP_FLAG) == 0 ? null : LogGap.readFrom(reader));
  }
}
