package io.cellgate.backup.archive;

import io.cellgate.backup.stream.StreamCursor;
import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/**
 * The end of an archived change stream, which is one unforked history of one cluster. It is
 * replaced after each segment is written, and a segment counts only once the head includes it.
 *
 * @param time the wall time of the cursor's position
 * @param segmentCount the sequence number of the next segment
 * @param segmentPosition that of the last segment, or the start of the stream
 * @param writers in ascending {@code firstSequence}. Each names its segments with its own id, so
 *     two processes never replace each other's
 * @param inexactTimes the times whose positions are unknown, because the cluster was down at
 *     unknown positions
 */
public record StreamHead(
    String id,
    long clusterId,
    StreamCursor cursor,
    Instant time,
    long segmentCount,
    long segmentPosition,
    List<Writer> writers,
    List<TimeRange> inexactTimes) {

  /** A process that wrote the segments from {@code firstSequence} to that of the next one. */
  public record Writer(long firstSequence, long id) {}

  public StreamHead withWriter(long writerId) {
    return new StreamHead(
        id,
        clusterId,
        cursor,
        time,
        segmentCount,
        segmentPosition,
        Stream.concat(
                writers.stream().filter(writer -> writer.firstSequence < segmentCount),
                Stream.of(new Writer(segmentCount, writerId)))
            .toList(),
        inexactTimes);
  }

  public StreamHead withInexactTimes(TimeRange range) {
    return new StreamHead(
        id,
        clusterId,
        cursor,
        time,
        segmentCount,
        segmentPosition,
        writers,
        Stream.concat(inexactTimes.stream(), Stream.of(range)).toList());
  }

  long getWriterId(long sequence) {
    return writers.reversed().stream()
        .filter(writer -> writer.firstSequence <= sequence)
        .findFirst()
        .orElseThrow()
        .id;
  }

  ByteWriter encode() {
    ByteWriter output = new ByteWriter().writeLong(clusterId);
    cursor.writeTo(output);
    return output
        .writeString(time.toString())
        .writeLong(segmentCount)
        .writeLong(segmentPosition)
        .writeList(
            writers,
            (writer, element) -> element.writeLong(writer.firstSequence).writeLong(writer.id))
        .writeList(inexactTimes, TimeRange::writeTo);
  }

  static StreamHead decode(String id, ByteReader reader) {
    return new StreamHead(
        id,
        reader.readLong(),
        StreamCursor.readFrom(reader),
        Instant.parse(reader.readString()),
        reader.readLong(),
        reader.readLong(),
        reader.readList(element -> new Writer(element.readLong(), element.readLong())),
        // Release 7db1afcd neither writes nor reads these.
        reader.getRemaining() == 0 ? List.of() : reader.readList(TimeRange::readFrom));
  }
}
