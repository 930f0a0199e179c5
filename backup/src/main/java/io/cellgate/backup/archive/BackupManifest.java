package io.cellgate.backup.archive;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Describes a complete backup of the cut {@code position}.
 *
 * @param fileCounts by shard
 * @param entryBytes the size of the entries before compression
 * @param streamId the change stream that continues this backup's history, or empty
 * @param firstSequence no earlier segment of that stream has a change above {@code position}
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
    long firstSequence) {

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
    return new ByteWriter()
        .writeLong(clusterId)
        .writeLong(position)
        .writeString(time.toString())
        .writeList(fileCounts, (count, writer) -> writer.writeVarInt(count))
        .writeLong(entryBytes)
        .writeLong(fileBytes)
        .writeString(streamId)
        .writeLong(firstSequence);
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
        reader.readLong());
  }
}
