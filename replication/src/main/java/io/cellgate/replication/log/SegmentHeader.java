package io.cellgate.replication.log;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.replication.LogCorruptedException;
import io.cellgate.replication.disk.Disk;
import io.cellgate.replication.disk.DiskFile;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * The first frame of a segment.
 *
 * @param startAddress the address of the segment's first byte, at which the previous segment ends
 */
record SegmentHeader(int version, long clusterId, long salt, long startAddress) {
  /** The offset of the second frame, in every format. */
  static final int BYTES = 96;

  static final int FORMAT_VERSION = 4;

  /** The first format that several replicas share. Later ones only add kinds of record. */
  static final int SHARED_FORMAT_VERSION = 2;

  private static final Pattern SEGMENT_NAME = Pattern.compile("[0-9]{16}\\.log");

  /** A header of any format. {@code fields} follow the version. */
  record Encoded(int version, ByteReader fields) {}

  byte[] encode() {
    ByteWriter body = new ByteWriter().writeInt(version);
    body.writeLong(clusterId).writeLong(salt).writeLong(startAddress);
    return Arrays.copyOf(Frames.encode(0, body), BYTES);
  }

  static SegmentHeader readFrom(Encoded encoded) {
    ByteReader fields = encoded.fields();
    return new SegmentHeader(
        encoded.version(), fields.readLong(), fields.readLong(), fields.readLong());
  }

  /** Returns the header of each segment by file name, and deletes one whose creation was torn. */
  static NavigableMap<String, Encoded> readAll(Disk disk) throws IOException {
    List<String> names =
        disk.listFiles().stream().filter(SEGMENT_NAME.asMatchPredicate()).sorted().toList();
    NavigableMap<String, Encoded> headers = new TreeMap<>();
    for (String name : names) {
      byte[] bytes;
      try (DiskFile file = disk.openFile(name)) {
        bytes = file.read(0, BYTES + 1);
      }
      ByteReader body = Frames.decode(0, bytes, 0);
      if (body != null) {
        headers.put(name, new Encoded(checkVersion(body.readInt()), body));
      } else if (name.equals(names.getLast()) && bytes.length <= BYTES) {
        SegmentFiles.deleteDurably(disk, List.of(name));
      } else {
        throw new LogCorruptedException("log segment " + name + " has a corrupted header");
      }
    }
    return headers;
  }

  private static int checkVersion(int version) {
    if (version < 1 || version > FORMAT_VERSION) {
      throw new IllegalStateException(
          "log format version is %d; this build reads versions 1 to %d"
              .formatted(version, FORMAT_VERSION));
    }
    return version;
  }
}
