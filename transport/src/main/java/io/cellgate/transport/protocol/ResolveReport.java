package io.cellgate.transport.protocol;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;

/**
 * States that every PREPARE of {@code shard} at or below {@code position} has a committed RESOLVE,
 * except those of {@code inDoubt}. That stays true, so any node may relay it at any later time.
 */
public record ResolveReport(int shard, long position, Set<TransactionId> inDoubt) {
  /** Returns whether the RESOLVE of {@code id} is committed. No PREPARE is above its commit. */
  public boolean confirmsResolve(TransactionId id, long commitPosition) {
    return commitPosition <= position && !inDoubt.contains(id);
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarInt(shard).writeLong(position).writeList(inDoubt, TransactionId::writeTo);
  }

  static ResolveReport readFrom(ByteReader reader) {
    // A report of a shard that is too high is never looked up.
    return new ResolveReport(
        Objects.checkIndex(reader.readVarInt(), Integer.MAX_VALUE),
        reader.readLong(),
        new LinkedHashSet<>(reader.readList(TransactionId::readFrom)));
  }
}
