package io.cellgate.replication.log;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.replication.LogCorruptedException;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.disk.Disk;
import io.cellgate.replication.disk.DiskFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A node's log on disk: segments that form one address space, and that are only appended to and
 * deleted oldest first. One thread at a time appends, one deletes, and any may read.
 */
final class SegmentFiles {
  private static final int MAX_PADDING_BYTES = 256 << 10;
  private static final int MAX_RETAINED_BUFFER_BYTES = 512 << 10;

  /** Copying this many unneeded bytes costs less than another system call. */
  private static final int MAX_READ_GAP_BYTES = 4096;

  /**
   * One durable group commit. Its body is {@code [nonce:8][minAddress][records]}.
   *
   * @param id identifies the log's whole history through this frame
   * @param minAddress the log needs no segment below this address
   * @param addresses the address of each record, then the end of the last
   */
  record Frame(long id, long minAddress, List<LogRecord> records, List<Long> addresses) {}

  private final Disk disk;
  private final long clusterId;
  private final int segmentBytes;
  private final RandomGenerator random;
  private final NavigableMap<Long, Segment> segmentsByAddress = new ConcurrentSkipListMap<>();
  private ByteWriter buffer = new ByteWriter();
  private long nextSequence = 1;
  private long recoveredMinAddress;

  /** Raised before a segment is closed, so that a concurrent read can explain its failure. */
  private volatile long deletedEndAddress;

  SegmentFiles(Disk disk, long clusterId, int segmentBytes, long seed) {
    this.disk = disk;
    this.clusterId = clusterId;
    this.segmentBytes = segmentBytes;
    this.random = new SplittableRandom(seed);
  }

  /** Deletes each file durably before the next, so that a crash leaves no gap between segments. */
  static void deleteDurably(Disk disk, Collection<String> names) throws IOException {
    for (String name : names) {
      disk.deleteFile(name);
      disk.syncDirectory();
    }
  }

  /** Checks the segments of the shared formats, and passes their frames to {@code visitor}. */
  void recover(NavigableMap<String, SegmentHeader.Encoded> headers, Consumer<Frame> visitor)
      throws IOException {
    for (Map.Entry<String, SegmentHeader.Encoded> entry : headers.entrySet()) {
      String name = entry.getKey();
      nextSequence = Long.parseLong(name, 0, name.indexOf('.'), 10) + 1;
      if (entry.getValue().version() >= SegmentHeader.SHARED_FORMAT_VERSION) {
        SegmentHeader header = SegmentHeader.readFrom(entry.getValue());
        addRecoveredSegment(name, header)
            .recover(
                name.equals(headers.lastKey()),
                (body, checksum) -> visitor.accept(decodeFrame(header, body, checksum)));
      }
    }
    if (!segmentsByAddress.isEmpty() && getStartAddress() > recoveredMinAddress) {
      throw new LogCorruptedException(
          "the log needs address %d, but its oldest segment starts at %d"
              .formatted(recoveredMinAddress, getStartAddress()));
    }
  }

  private Segment addRecoveredSegment(String name, SegmentHeader header) throws IOException {
    if (header.clusterId() != clusterId) {
      throw new IllegalStateException(
          "log segment %s belongs to cluster %016x, not to %016x"
              .formatted(name, header.clusterId(), clusterId));
    }
    if (!segmentsByAddress.isEmpty() && getEndAddress() != header.startAddress()) {
      throw new LogCorruptedException(
          "the intact frames of log segment %s end at address %d, but %s starts at %d"
              .formatted(getNewestSegment().name, getEndAddress(), name, header.startAddress()));
    }
    Segment segment = new Segment(name, disk.openFile(name), header);
    segmentsByAddress.put(header.startAddress(), segment);
    return segment;
  }

  private Frame decodeFrame(SegmentHeader header, ByteReader body, int checksum) {
    long nonce = body.readLong();
    recoveredMinAddress = body.readVarLong();
    List<LogRecord> records = new ArrayList<>();
    List<Long> addresses = new ArrayList<>();
    addresses.add(header.startAddress() + body.getOffset());
    while (body.getRemaining() > 0) {
      records.add(LogRecord.readFrom(body));
      addresses.add(header.startAddress() + body.getOffset());
    }
    return new Frame(nonce + checksum, recoveredMinAddress, records, addresses);
  }

  /** Makes what {@link #recover} found durable. */
  void prepareForAppends() throws IOException {
    if (!segmentsByAddress.isEmpty()) {
      getNewestSegment().prepareForAppends();
      disk.syncDirectory();
    }
  }

  /** Durably appends one frame. After a failure, the next call must pass the same arguments. */
  Frame append(long minAddress, List<LogRecord> records) throws IOException {
    if (segmentsByAddress.isEmpty()
        || getNewestSegment().getSize() >= segmentBytes
        || getNewestSegment().header.version() < SegmentHeader.FORMAT_VERSION) {
      startSegment();
    }
    long bodyAddress = getEndAddress() + Frames.HEADER_BYTES;
    long nonce = random.nextLong();
    ByteWriter body = buffer;
    body.truncate(0);
    body.writeLong(nonce).writeVarLong(minAddress);
    List<Long> addresses = new ArrayList<>(records.size() + 1);
    addresses.add(bodyAddress + body.getSize());
    for (LogRecord record : records) {
      record.writeTo(body);
      addresses.add(bodyAddress + body.getSize());
    }
    if (body.getSize() > MAX_RETAINED_BUFFER_BYTES) {
      buffer = new ByteWriter();
    }
    int checksum = getNewestSegment().append(body, Math.min(MAX_PADDING_BYTES, segmentBytes / 4));
    // The checksum separates frames of a machine that was reverted with this generator's state.
    return new Frame(nonce + checksum, minAddress, records, addresses);
  }

  private void startSegment() throws IOException {
    String name = String.format(Locale.ROOT, "%016d.log", nextSequence);
    long startAddress = segmentsByAddress.isEmpty() ? 0 : getEndAddress();
    SegmentHeader header =
        new SegmentHeader(SegmentHeader.FORMAT_VERSION, clusterId, random.nextLong(), startAddress);
    try (DiskFile file = disk.openFile(name)) {
      file.write(0, header.encode());
      file.sync();
    }
    disk.syncDirectory();
    segmentsByAddress.put(startAddress, new Segment(name, disk.openFile(name), header));
    nextSequence++;
  }

  /** Returns the entries of {@code extents}, in order. Nearby records share one read. */
  List<LogEntry> read(List<Extent> extents) throws IOException {
    return read(extents, Segment::read);
  }

  private interface ByteSource {
    byte[] readBytes(Segment segment, long address, int length) throws IOException;
  }

  /** Reads entries of many replicas, with one system call for all those in one segment. */
  final class BulkReader {
    private final long segmentAddress;
    private byte[] segmentContent = new byte[0];

    /** {@code segmentAddress} is the start of a segment that is no longer appended to. */
    BulkReader(long segmentAddress) {
      this.segmentAddress = segmentAddress;
    }

    List<LogEntry> readEntries(List<Extent> extents) {
      try {
        return read(extents, this::readBytes);
      } catch (IOException error) {
        throw LogCorruptedException.translate(
            "cannot read the log at " + extents.getFirst(), error);
      }
    }

    private byte[] readBytes(Segment segment, long address, int length) throws IOException {
      if (segment.header.startAddress() != segmentAddress) {
        return segment.read(address, length);
      }
      if (segmentContent.length == 0) {
        segmentContent = segment.read(segmentAddress, segment.getSize());
      }
      // The zeros that stand in for the end of a shortened file fail the record's checksum.
      int offset = (int) Math.min(address - segmentAddress, segmentContent.length);
      return Arrays.copyOfRange(segmentContent, offset, offset + length);
    }
  }

  private List<LogEntry> read(List<Extent> extents, ByteSource source) throws IOException {
    List<LogEntry> entries = new ArrayList<>();
    for (int first = 0, end; first < extents.size(); first = end) {
      long address = extents.get(first).address();
      Map.Entry<Long, Segment> floor = segmentsByAddress.floorEntry(address);
      if (floor == null || isDeleted(address)) {
        throw new IOException("the log segment of address " + address + " is deleted");
      }
      Segment segment = floor.getValue();
      end = first + 1;
      while (end < extents.size() && isAdjacent(extents.get(end - 1), extents.get(end), segment)) {
        end++;
      }
      byte[] bytes =
          source.readBytes(
              segment, address, (int) (extents.get(end - 1).getEndAddress() - address));
      for (Extent extent : extents.subList(first, end)) {
        int offset = (int) (extent.address() - address);
        if (!(LogRecord.decode(bytes, offset, extent.length()) instanceof LogRecord.Entries record)
            || !extent.selectEntries(record.entries(), entries)) {
          throw segment.describeCorruption(extent.address());
        }
      }
    }
    return entries;
  }

  private static boolean isAdjacent(Extent previous, Extent next, Segment segment) {
    long gapBytes = next.address() - previous.getEndAddress();
    return gapBytes >= 0
        && gapBytes <= MAX_READ_GAP_BYTES
        && next.address() < segment.getEndAddress();
  }

  /** Deletes the segments below {@code address}. After a failure, the call may be repeated. */
  void deleteBelow(long address) throws IOException {
    for (Segment segment : segmentsByAddress.headMap(address).values()) {
      deletedEndAddress = segment.getEndAddress();
      segment.close();
      deleteDurably(disk, List.of(segment.name));
      segmentsByAddress.remove(segment.header.startAddress());
    }
  }

  boolean isDeleted(long address) {
    return address < deletedEndAddress;
  }

  /** Deletes every segment, newest first. */
  void deleteAll() throws IOException {
    close();
    deleteDurably(
        disk, segmentsByAddress.reversed().values().stream().map(file -> file.name).toList());
    segmentsByAddress.clear();
  }

  long getStartAddress() {
    return segmentsByAddress.firstKey();
  }

  long getEndAddress() {
    return getNewestSegment().getEndAddress();
  }

  /** Returns the start of the first segment above {@code address}, or else {@code address}. */
  long findNextSegment(long address) {
    Long next = segmentsByAddress.higherKey(address);
    return next == null ? address : next;
  }

  private Segment getNewestSegment() {
    return segmentsByAddress.lastEntry().getValue();
  }

  void close() throws IOException {
    for (Segment segment : segmentsByAddress.values()) {
      segment.close();
    }
  }
}
