package io.cellgate.replication.log;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.replication.LogCorruptedException;
import io.cellgate.replication.disk.DiskFile;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;

/**
 * One log file: a header, one frame per group commit, then zeros. Each frame is synced before the
 * next is written, so only the last one can be torn. One thread at a time appends; any may read.
 */
final class Segment {
  final String name;
  final SegmentHeader header;
  private final DiskFile file;

  /** 0, the offset of the header, until there is another frame. */
  private int lastFrameOffset;

  private int allocatedSize;
  private volatile int size = SegmentHeader.BYTES;

  Segment(String name, DiskFile file, SegmentHeader header) {
    this.name = name;
    this.file = file;
    this.header = header;
  }

  /**
   * Passes the body and the checksum of each intact frame to {@code visitor}. Offsets in a body are
   * those of the file.
   *
   * @throws LogCorruptedException if an intact frame of the newest segment follows a corrupted one
   */
  void recover(boolean newest, ObjIntConsumer<ByteReader> visitor) throws IOException {
    byte[] bytes = file.read(0, Math.toIntExact(file.getSize()));
    ByteReader body;
    while ((body = Frames.decode(header.salt() + size, bytes, size)) != null) {
      lastFrameOffset = size;
      size = body.getOffset() + body.getRemaining();
      visitor.accept(body, Frames.readBodyChecksum(bytes, lastFrameOffset));
    }
    if (newest && Frames.hasFrameAfter(header.salt(), bytes, size)) {
      throw describeCorruption(getEndAddress());
    }
  }

  /**
   * Removes a torn frame, and syncs what a crashed process left in the page cache. It writes the
   * last frame again, because Linux marks pages clean when their fsync fails.
   */
  void prepareForAppends() throws IOException {
    file.truncate(size);
    file.write(lastFrameOffset, file.read(lastFrameOffset, size - lastFrameOffset));
    file.sync();
  }

  /**
   * Durably appends one frame, and returns its checksum. After a failure, the call may be repeated.
   *
   * @param paddingBytes zeros to add when the file grows, so that most syncs write no metadata
   */
  int append(ByteWriter body, int paddingBytes) throws IOException {
    int offset = size;
    byte[] frame = Frames.encode(header.salt() + offset, body);
    byte[] padded =
        offset + frame.length <= allocatedSize
            ? frame
            : Arrays.copyOf(frame, frame.length + paddingBytes);
    file.write(offset, padded);
    file.sync();
    allocatedSize = Math.max(allocatedSize, offset + padded.length);
    size = offset + frame.length;
    return Frames.readBodyChecksum(frame, 0);
  }

  byte[] read(long address, int length) throws IOException {
    return file.read(address - header.startAddress(), length);
  }

  LogCorruptedException describeCorruption(long address) {
    return new LogCorruptedException(
        "log segment %s has a corrupted frame at offset %d"
            .formatted(name, address - header.startAddress()));
  }

  int getSize() {
    return size;
  }

  long getEndAddress() {
    return header.startAddress() + size;
  }

  void close() throws IOException {
    file.close();
  }
}
