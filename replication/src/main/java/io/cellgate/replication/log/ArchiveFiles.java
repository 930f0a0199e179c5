package io.cellgate.replication.log;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.disk.Disk;
import io.cellgate.replication.disk.DiskFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * Reads and writes the immutable, consecutively numbered files of a {@link LogArchive}. Every call
 * blocks, and none leaves a file open.
 *
 * <pre>
 * file       [directory offset:8][directory length:4][block]...[directory]
 * block      a frame of [previous id][entries], all of one replica
 * directory  a frame with one {@link Section} for each replica that has an archived range
 * </pre>
 */
final class ArchiveFiles {
  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;
  private static final int BLOCK_BYTES = 256 << 10;
  private static final Pattern FILE_NAME = Pattern.compile("[0-9]{16}\\.archive");

  record BlockLocation(long lastIndex, long offset, int length) {}

  /**
   * One replica's part of a file: the entries above {@code previousIndex}, which may be none.
   *
   * @param range the replica's whole range once this file was written
   */
  record Section(int shard, long previousIndex, ArchivedRange range, List<BlockLocation> blocks) {
    long getLastIndex() {
      return range.last().index();
    }

    void writeTo(ByteWriter writer) {
      range.writeTo(writer.writeVarInt(shard).writeVarLong(previousIndex));
      writer.writeList(
          blocks,
          (block, output) ->
              output
                  .writeVarLong(block.lastIndex())
                  .writeVarLong(block.offset())
                  .writeVarInt(block.length()));
    }

    static Section readFrom(ByteReader reader) {
      return new Section(
          reader.readVarInt(),
          reader.readVarLong(),
          ArchivedRange.readFrom(reader),
          reader.readList(input ->
              new BlockLocation(input.readVarLong(), input.readVarLong(), input.readVarInt())));
    }
  }

  /** Extends {@code range} by the entries of {@code extents}, which may be none. */
  record Addition(int shard, ArchivedRange range, List<Extent> extents) {}

  record WrittenFile(long sizeBytes, List<Section> sections) {}

  /** {@code nextSequence} is the first file that can have the entry after {@code block}. */
  record FoundBlock(EntryBlock block, long nextSequence) {}

  private final Disk disk;
  private final long clusterId;

  ArchiveFiles(Disk disk, long clusterId) {
    this.disk = disk;
    this.clusterId = clusterId;
  }

  private static String getName(long sequence) {
    return String.format(Locale.ROOT, "%016d.archive", sequence);
  }

  /** A frame of another cluster, format, file or offset fails its checksum. */
  private long getSeed(long sequence, long offset) {
    return clusterId + ((long) FORMAT_VERSION << 60) + (sequence << Integer.SIZE) + offset;
  }

  /** Returns the files' numbers in ascending order. */
  List<Long> listSequences() throws IOException {
    return disk.listFiles().stream()
        .filter(FILE_NAME.asMatchPredicate())
        .map(name -> Long.parseLong(name, 0, name.indexOf('.'), 10))
        .sorted()
        .toList();
  }

  long readSize(long sequence) throws IOException {
    try (DiskFile file = disk.openExistingFile(getName(sequence))) {
      return file.getSize();
    }
  }

  /** Writes the header last, so a file with an intact directory has all of its blocks. */
  WrittenFile writeFile(
      long sequence, List<Addition> additions, Function<List<Extent>, List<LogEntry>> readEntries)
      throws IOException {
    List<Section> sections = new ArrayList<>();
    long offset = HEADER_BYTES;
    ByteWriter body = new ByteWriter();
    try (DiskFile file = disk.openFile(getName(sequence))) {
      file.truncate(0);
      for (Addition addition : additions) {
        ArchivedRange range = addition.range();
        List<BlockLocation> blocks = new ArrayList<>();
        for (List<Extent> extents : splitIntoBlocks(addition.extents())) {
          List<LogEntry> entries = readEntries.apply(extents);
          range.last().writeTo(body);
          int length =
              writeFrame(file, sequence, offset, body.writeList(entries, LogEntry::writeTo));
          range = range.appendEntries(entries);
          blocks.add(new BlockLocation(range.last().index(), offset, length));
          offset += length;
        }
        sections.add(new Section(addition.shard(), addition.range().last().index(), range, blocks));
      }
      int length = writeFrame(file, sequence, offset, body.writeList(sections, Section::writeTo));
      file.sync();
      file.write(0, body.writeLong(offset).writeInt(length).toByteArray());
      file.sync();
      offset += length;
    }
    disk.syncDirectory();
    return new WrittenFile(offset, sections);
  }

  private static List<List<Extent>> splitIntoBlocks(List<Extent> extents) {
    List<List<Extent>> blocks = new ArrayList<>();
    for (int start = 0, end = 0; start < extents.size(); start = end) {
      for (long bytes = 0; end < extents.size() && bytes < BLOCK_BYTES; end++) {
        bytes += extents.get(end).length();
      }
      blocks.add(extents.subList(start, end));
    }
    return blocks;
  }

  /** Writes and empties {@code body}, and returns the length of its frame. */
  private int writeFrame(DiskFile file, long sequence, long offset, ByteWriter body)
      throws IOException {
    byte[] frame = Frames.encode(getSeed(sequence, offset), body);
    body.truncate(0);
    file.write(offset, frame);
    return frame.length;
  }

  /** Returns the sections of a file by shard. */
  Map<Integer, Section> readDirectory(long sequence) throws IOException {
    try (DiskFile file = disk.openExistingFile(getName(sequence))) {
      return readDirectory(file, sequence);
    }
  }

  private Map<Integer, Section> readDirectory(DiskFile file, long sequence) throws IOException {
    ByteReader header = new ByteReader(file.read(0, HEADER_BYTES));
    if (header.getRemaining() < HEADER_BYTES) {
      throw describeCorruption(sequence, 0);
    }
    long offset = header.readLong();
    int length = header.readInt();
    if (offset < HEADER_BYTES || length <= 0 || offset + length != file.getSize()) {
      throw describeCorruption(sequence, 0);
    }
    Map<Integer, Section> sections = new LinkedHashMap<>();
    readFrame(file, sequence, offset, length)
        .readList(Section::readFrom)
        .forEach(section -> sections.put(section.shard(), section));
    return sections;
  }

  /**
   * Returns the block with the entry {@code index} of {@code shard}, by a binary search of the
   * files {@code minSequence} through {@code maxSequence} that starts at {@code likelySequence}.
   */
  FoundBlock findBlock(
      int shard, long index, long minSequence, long maxSequence, long likelySequence)
      throws IOException {
    long low = minSequence;
    long high = maxSequence;
    for (long sequence = Math.clamp(likelySequence, low, high);
        low <= high;
        sequence = (low + high) >>> 1) {
      try (DiskFile file = disk.openExistingFile(getName(sequence))) {
        Section section = readDirectory(file, sequence).get(shard);
        if (section == null || index > section.getLastIndex()) {
          low = sequence + 1;
        } else if (index <= section.previousIndex()) {
          high = sequence - 1;
        } else {
          BlockLocation location =
              section.blocks().stream()
                  .filter(block -> block.lastIndex() >= index)
                  .findFirst()
                  .orElseThrow();
          ByteReader body = readFrame(file, sequence, location.offset(), location.length());
          return new FoundBlock(
              new EntryBlock(EntryId.readFrom(body), body.readList(LogEntry::readFrom)),
              location.lastIndex() == section.getLastIndex() ? sequence + 1 : sequence);
        }
      }
    }
    throw new IOException("no archive file has entry %d of shard %d".formatted(index, shard));
  }

  private ByteReader readFrame(DiskFile file, long sequence, long offset, int length)
      throws IOException {
    ByteReader body = Frames.decode(getSeed(sequence, offset), file.read(offset, length), 0);
    if (body == null) {
      throw describeCorruption(sequence, offset);
    }
    return body;
  }

  private static IOException describeCorruption(long sequence, long offset) {
    return new IOException("%s is corrupted at offset %d".formatted(getName(sequence), offset));
  }

  void deleteFile(long sequence) throws IOException {
    SegmentFiles.deleteDurably(disk, List.of(getName(sequence)));
  }
}
