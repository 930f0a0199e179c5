package io.cellgate.replication.log;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogCorruptedException;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.disk.Disk;
import io.cellgate.replication.disk.DiskFile;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads a log of format 1, which holds one replica. Each frame has the {@link HardState} and
 * consecutive entries, and a segment's header can void entries of older segments.
 */
final class FormatOneLog {
  private static final int MAX_RECORD_BYTES = 64 << 10;

  /** Durably writes one frame of the current format. */
  interface FrameWriter {
    void write(List<LogRecord> records) throws IOException;
  }

  /**
   * A segment's header.
   *
   * @param previous the entry before the segment's first; older segments are void after it
   * @param startsLog whether all older segments are void
   */
  private record Header(
      String name,
      long salt,
      long clusterId,
      int shard,
      EntryId previous,
      boolean startsLog,
      HardState state) {}

  private final Disk disk;
  private final List<Header> headers;
  private HardState state = HardState.EMPTY;

  private FormatOneLog(Disk disk, List<Header> headers) {
    this.disk = disk;
    this.headers = headers;
  }

  /** Returns the log that the segments of format 1 form, or null if there are none. */
  static @Nullable FormatOneLog find(Disk disk, NavigableMap<String, SegmentHeader.Encoded> all) {
    List<Header> headers = new ArrayList<>();
    for (Map.Entry<String, SegmentHeader.Encoded> entry : all.entrySet()) {
      if (entry.getValue().version() == 1) {
        ByteReader fields = entry.getValue().fields();
        Header header =
            new Header(
                entry.getKey(),
                fields.readLong(),
                fields.readLong(),
                fields.readVarInt(),
                EntryId.readWithoutChecksum(fields),
                fields.readBoolean(),
                HardState.readFrom(fields));
        Header first = headers.isEmpty() ? header : headers.getFirst();
        if (header.clusterId() != first.clusterId() || header.shard() != first.shard()) {
          throw new IllegalStateException(
              "log segments %s and %s belong to different shards"
                  .formatted(first.name(), header.name()));
        }
        headers.add(header);
      }
    }
    return headers.isEmpty() ? null : new FormatOneLog(disk, headers);
  }

  long getClusterId() {
    return headers.getFirst().clusterId();
  }

  int getShard() {
    return headers.getFirst().shard();
  }

  /** Passes the entries to {@code writer}, one frame per segment, and then the state. */
  void readRecords(FrameWriter writer) throws IOException {
    Deque<Header> live = new ArrayDeque<>();
    for (Header header : headers.reversed()) {
      Header successor = live.peekFirst();
      if (successor == null
          || (!successor.startsLog() && header.previous().index() < successor.previous().index())) {
        live.addFirst(header);
      }
    }
    EntryId base = live.getFirst().previous();
    while (!live.isEmpty()) {
      Header header = live.removeFirst();
      List<LogEntry> entries = readEntries(header);
      if (!live.isEmpty()) {
        EntryId end = live.getFirst().previous();
        entries.removeIf(entry -> entry.index() > end.index());
        if (entries.isEmpty() || !entries.getLast().getId().equals(end)) {
          throw new LogCorruptedException(
              "log segment %s does not reach %s, where the next segment starts"
                  .formatted(header.name(), end));
        }
      }
      if (!entries.isEmpty()) {
        writer.write(splitIntoRecords(entries));
      }
    }
    writer.write(List.of(new LogRecord.State(getShard(), state, base, /* startsLog= */ false)));
  }

  private List<LogEntry> readEntries(Header header) throws IOException {
    byte[] bytes;
    try (DiskFile file = disk.openFile(header.name())) {
      bytes = file.read(0, Math.toIntExact(file.getSize()));
    }
    state = header.state();
    List<LogEntry> entries = new ArrayList<>();
    int offset = SegmentHeader.BYTES;
    for (ByteReader body;
        (body = Frames.decode(header.salt() + offset, bytes, offset)) != null;
        offset = body.getOffset()) {
      state = HardState.readFrom(body);
      entries.addAll(body.readList(LogEntry::readWithoutChecksum));
    }
    if (Frames.hasFrameAfter(header.salt(), bytes, offset)) {
      throw new LogCorruptedException(
          "log segment %s has a corrupted frame at offset %d".formatted(header.name(), offset));
    }
    return entries;
  }

  private List<LogRecord> splitIntoRecords(List<LogEntry> entries) {
    List<LogRecord> records = new ArrayList<>();
    for (int start = 0, end = 0; start < entries.size(); start = end) {
      for (long bytes = 0; end < entries.size() && bytes < MAX_RECORD_BYTES; end++) {
        bytes += entries.get(end).getMemoryBytes();
      }
      records.add(new LogRecord.Entries(getShard(), entries.subList(start, end), false));
    }
    return records;
  }

  /** Deletes the oldest first, so that what a crash leaves is still a valid log. */
  void deleteSegments() throws IOException {
    SegmentFiles.deleteDurably(disk, headers.stream().map(Header::name).toList());
  }
}
