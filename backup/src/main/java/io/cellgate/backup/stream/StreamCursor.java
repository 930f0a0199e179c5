package io.cellgate.backup.stream;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.replication.EntryId;
import java.util.List;

/**
 * Where a {@link ChangeStream} resumes.
 *
 * @param position the cut through which the consumer has every transaction
 * @param shards by shard number
 */
public record StreamCursor(long position, List<Shard> shards) {
  /**
   * One shard's part.
   *
   * @param resumeIndex the entries above it have all writes that commit above the position
   * @param last the newest entry that the stream has seen. Its chained checksum identifies the
   *     shard's history
   */
  public record Shard(long resumeIndex, EntryId last) {}

  public void writeTo(ByteWriter writer) {
    writer
        .writeLong(position)
        .writeList(
            shards, (shard, output) -> shard.last.writeTo(output.writeVarLong(shard.resumeIndex)));
  }

  public static StreamCursor readFrom(ByteReader reader) {
    return new StreamCursor(
        reader.readLong(),
        reader.readList(input -> new Shard(input.readVarLong(), EntryId.readFrom(input))));
  }
}
