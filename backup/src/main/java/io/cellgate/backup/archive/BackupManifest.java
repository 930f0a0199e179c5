package io.cellgate.backup.archive;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Describes a complete backup of the cut {@code position}.
 *
 * @param fileCounts by shard
 * @param entryBytes the size of the entries before compression
 * @param streamId the change stream that continues this backup's history, or empty
 * @param firstSequence no earlier segment of that stream has a change above {@code position}
 * @param streamEnd that of the newest stream just after the cut; null if its head was damaged, and
 *     in a manifest of release 7db1afcd
 */
public record BackupManifest(
    String id,
    long clusterId,
    long position,
    Instant time,
    List<Integer> fileCounts,
    long entryBytes,
    long fileBytes,
    String streamId,
    long firstSequence,
    @Nullable StreamEnd streamEnd) {

  /** {@code streamId} is empty if the archive had no stream. */
  public record StreamEnd(String streamId, long position) {}

  /** One file of a shard's entries. A shard's files are in key order. */
  public record DataFile(int shard, int index) {}

  /** Returns all files, with the shards interleaved. */
  public List<DataFile> listFiles() {
    return IntStream.range(0, fileCounts.size())
        .boxed()
        .flatMap(shard ->
            IntStream.range(0, fileCounts.get(shard)).mapToObj(index -> new DataFile(shard, index)))
        .sorted(Comparator.comparingInt(DataFile::index))
        .toList();
  }

  ByteWriter encode() {
    ByteWriter output =
        new ByteWriter()
            .writeLong(clusterId)
            .writeLong(position)
            .writeString(time.toString())
            .writeList(fileCounts, (count, writer) -> writer.writeVarInt(count))
            .writeLong(entryBytes)
            .writeLong(fileBytes)
            .writeString(streamId)
            .writeLong(firstSequence);
    return streamEnd == null
        ? output
        : output.writeString(streamEnd.streamId).writeLong(streamEnd.position);
  }

  static BackupManifest decode(String id, ByteReader reader) {
    return new BackupManifest(
        id,
        reader.readLong(),
        reader.readLong(),
        Instant.parse(reader.readString()),
        reader.readList(ByteReader::readVarInt),
        reader.readLong(),
        reader.readLong(),
        reader.readString(),
        reader.readLong(),
        reader.getRemaining() == 0 ? null : new StreamEnd(reader.readString(), reader.readLong()));
  }
}
