package io.cellgate.replication.log;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogCorruptedException;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.disk.DiskFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;

/**
 * One log file: a header, one frame per group commit, then zeros. A frame holds the {@link
 * HardState} and consecutive entries. Each frame is synced before the next is written, so only the
 * last one can be torn.
 *
 * <p>The writing thread owns a segment, except that the event loop calls {@link #readBlock} and the
 * getters.
 */
final class Segment {
  private static final int BLOCK_BYTES = 64 << 10;

  final String name;
  final SegmentHeader header;
  private final DiskFile file;

  /** The first index and the file offset of one frame about every {@link #BLOCK_BYTES}. */
  private final NavigableMap<Long, Long> blockOffsets = new ConcurrentSkipListMap<>();

  private long nextBlockOffset;

  /** 0, the offset of the header, until there is another frame. */
  private long lastFrameOffset;

  private long allocatedSize;
  private volatile long size = SegmentHeader.MAX_BYTES;
  private EntryId last;
  private HardState state;

  Segment(String name, DiskFile file, SegmentHeader header) {
    this.name = name;
    this.file = file;
    this.header = header;
    this.last = header.previous();
    this.state = header.state();
  }

  /**
   * Reads the intact frames, and passes their entries to {@code visitor}.
   *
   * @throws LogCorruptedException if an intact frame follows a corrupted one
   */
  void recover(Consumer<LogEntry> visitor) throws IOException {
    byte[] bytes = file.read(0, Math.toIntExact(file.getSize()));
    ByteReader body;
    while ((body = Frames.decode(header.salt() + size, bytes, (int) size)) != null) {
      int frameBytes = Frames.HEADER_BYTES + body.getRemaining();
      HardState frameState = HardState.readFrom(body);
      List<LogEntry> entries = body.readList(LogEntry::readFrom);
      entries.forEach(visitor);
      recordFrame(frameState, entries, frameBytes);
    }
    for (int offset = (int) size + 1; offset < bytes.length; offset++) {
      if (Frames.decode(header.salt() + offset, bytes, offset) != null) {
        throw describeCorruption(size);
      }
    }
  }

  /**
   * Removes a torn frame, and syncs what a crashed process left in the page cache. It writes the
   * last frame again, because Linux marks pages clean when their fsync fails.
   */
  void prepareForAppends() throws IOException {
    file.truncate(size);
    file.write(
        lastFrameOffset, file.read(lastFrameOffset, Math.toIntExact(size - lastFrameOffset)));
    file.sync();
  }

  /**
   * Durably appends one frame. After a failure, the same call may be repeated.
   *
   * @param paddingBytes zeros to add when the file grows, so that most syncs write no metadata
   */
  void append(HardState frameState, List<LogEntry> entries, int paddingBytes) throws IOException {
    ByteWriter body =
        new ByteWriter(64 + entries.stream().mapToInt(LogEntry::getMemoryBytes).sum());
    frameState.writeTo(body);
    byte[] frame = Frames.encode(header.salt() + size, body.writeList(entries, LogEntry::writeTo));
    byte[] padded =
        size + frame.length <= allocatedSize
            ? frame
            : Arrays.copyOf(frame, frame.length + paddingBytes);
    file.write(size, padded);
    file.sync();
    allocatedSize = Math.max(allocatedSize, size + padded.length);
    recordFrame(frameState, entries, frame.length);
  }

  private void recordFrame(HardState frameState, List<LogEntry> entries, int frameBytes) {
    long offset = size;
    lastFrameOffset = offset;
    size = offset + frameBytes;
    state = frameState;
    if (!entries.isEmpty()) {
      last = entries.getLast().getId();
      if (offset >= nextBlockOffset) {
        blockOffsets.put(entries.getFirst().index(), offset);
        nextBlockOffset = offset + BLOCK_BYTES;
      }
    }
  }

  /** Returns the entry {@code firstIndex} and the rest of its block, through {@code maxIndex}. */
  List<LogEntry> readBlock(long firstIndex, long maxIndex) throws IOException {
    long segmentEnd = size;
    long start = requireNonNull(blockOffsets.floorEntry(firstIndex)).getValue();
    Map.Entry<Long, Long> nextBlock = blockOffsets.higherEntry(firstIndex);
    int length = Math.toIntExact((nextBlock == null ? segmentEnd : nextBlock.getValue()) - start);
    byte[] bytes = file.read(start, length);
    List<LogEntry> entries = new ArrayList<>();
    for (int offset = 0; offset < length; ) {
      ByteReader body = Frames.decode(header.salt() + start + offset, bytes, offset);
      if (body == null) {
        throw describeCorruption(start + offset);
      }
      HardState.readFrom(body);
      entries.addAll(body.readList(LogEntry::readFrom));
      offset = body.getOffset();
    }
    entries.removeIf(entry -> entry.index() < firstIndex || entry.index() > maxIndex);
    return entries;
  }

  private LogCorruptedException describeCorruption(long offset) {
    return new LogCorruptedException(
        "log segment %s has a corrupted frame at offset %d".formatted(name, offset));
  }

  long getSize() {
    return size;
  }

  EntryId getLast() {
    return last;
  }

  HardState getState() {
    return state;
  }

  void close() throws IOException {
    file.close();
  }
}
