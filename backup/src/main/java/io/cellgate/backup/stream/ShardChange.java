package io.cellgate.backup.stream;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.node.state.BeforeImages;
import io.cellgate.sql.catalog.LoadPrograms;
import io.cellgate.storage.Write;
import io.cellgate.transport.protocol.TransactionId;
import java.util.Comparator;
import java.util.List;

/**
 * What one committed transaction wrote on one shard: the new values of rows, index entries and
 * catalog entries. All parts of a transaction have the same {@code position} and {@code id}.
 *
 * @param beforeImages see {@link BeforeImages}. {@link #writeTo} omits them
 */
public record ShardChange(
    long position,
    TransactionId id,
    int shard,
    List<Write> writes,
    List<KeyRange> discardedRanges,
    byte[] beforeImages) {
  public static final Comparator<ShardChange> COMMIT_ORDER =
      Comparator.comparingLong(ShardChange::position)
          .thenComparing(ShardChange::id)
          .thenComparingInt(ShardChange::shard);

  public ShardChange(
      long position,
      TransactionId id,
      int shard,
      List<Write> writes,
      List<KeyRange> discardedRanges) {
    this(position, id, shard, writes, discardedRanges, BeforeImages.NONE);
  }

  public long getMemoryBytes() {
    return Write.sumMemoryBytes(writes) + beforeImages.length;
  }

  public void writeTo(ByteWriter writer) {
    id.writeTo(writer.writeLong(position));
    writer
        .writeVarInt(shard)
        .writeList(writes, Write::writeTo)
        .writeList(discardedRanges, KeyRange::writeTo);
  }

  public static ShardChange readFrom(ByteReader reader) {
    return new ShardChange(
        reader.readLong(),
        TransactionId.readFrom(reader),
        reader.readVarInt(),
        reader.readList(Write::readFrom),
        reader.readList(KeyRange::readFrom));
  }

  /**
   * Returns whether this change makes rows visible that came as table files, and are in no change.
   */
  public boolean publishesIngestedRows() {
    return writes.stream()
        .anyMatch(write -> LoadPrograms.isPublication(write.key(), write.value()));
  }
}
