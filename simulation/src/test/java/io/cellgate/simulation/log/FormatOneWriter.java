package io.cellgate.simulation.log;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.disk.Disk;
import io.cellgate.replication.disk.DiskFile;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/** Writes segments of log format 1, for an initialized replica of shard 0. */
final class FormatOneWriter {
  private static final int HEADER_BYTES = 96;
  private static final int PADDING_BYTES = 100;

  private final Disk disk;
  private int sequence;

  FormatOneWriter(Disk disk) {
    this.disk = disk;
  }

  /** Writes a segment with one frame for each entry of {@code term} through {@code lastIndex}. */
  void writeSegment(EntryId previous, boolean startsLog, long term, long lastIndex)
      throws IOException {
    long salt = 1000L * ++sequence;
    ByteWriter header = new ByteWriter().writeInt(1).writeLong(salt);
    previous.writeWithoutChecksum(header.writeLong(SimulatedLog.CLUSTER_ID).writeVarInt(0));
    header.writeBoolean(startsLog).writeVarLong(term).writeBoolean(true);
    ByteWriter content =
        new ByteWriter().writeRaw(Arrays.copyOf(encodeFrame(0, header), HEADER_BYTES));
    for (long index = previous.index() + 1; index <= lastIndex; index++) {
      ByteWriter body = new ByteWriter().writeVarLong(term).writeBoolean(true);
      body.writeList(
          List.of(SimulatedLog.createEntry(0, term, index)),
          (entry, output) ->
              entry.getId().writeWithoutChecksum(output).writeBytes(entry.payload()));
      content.writeRaw(encodeFrame(salt + content.getSize(), body));
    }
    try (DiskFile file = disk.openFile("%016d.log".formatted(sequence))) {
      file.write(0, content.writeRaw(new byte[PADDING_BYTES]).toByteArray());
      file.sync();
    }
    disk.syncDirectory();
  }

  private static byte[] encodeFrame(long seed, ByteWriter body) {
    ByteWriter frame = new ByteWriter().writeInt(body.getSize()).writeInt(computeChecksum(body));
    int headerChecksum =
        computeChecksum(new ByteWriter().writeLong(seed).writeRaw(frame.toByteArray()));
    return frame.writeInt(headerChecksum).writeRaw(body.toByteArray()).toByteArray();
  }

  private static int computeChecksum(ByteWriter bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.toByteArray());
    return (int) checksum.getValue();
  }
}
