package io.cellgate.importer.sort;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.IntFunction;

/**
 * An immutable file with the sorted entries of some chunks of the input, by partition. Thread-safe.
 *
 * <pre>
 * file    block... footer [footer offset:8]
 * block   [length:4][a zstd frame with a checksum]
 * footer  a block with the chunk ids, the size of the stored entries, and the byte range of each partition
 * </pre>
 */
final class Run implements Closeable {
  private static final int BLOCK_BYTES = 64 << 10;

  private record Extent(long start, long end) {}

  private final Path path;
  private final FileChannel channel;
  private final List<Long> chunkIds;
  private final long entryBytes;
  private final NavigableMap<Integer, Extent> extentsByPartition = new TreeMap<>();

  Run(Path path) throws IOException {
    this.path = path;
    this.channel = FileChannel.open(path);
    try (ZstdDecompressCtx decompressor = new ZstdDecompressCtx()) {
      long footerEnd = channel.size() - Long.BYTES;
      ByteReader footer =
          new BlockReader(
                  new Extent(readBytes(footerEnd, Long.BYTES).getLong(), footerEnd), decompressor)
              .readBlock();
      chunkIds = footer.readList(ByteReader::readVarLong);
      entryBytes = footer.readVarLong();
      while (footer.getRemaining() > 0) {
        extentsByPartition.put(
            footer.readVarInt(), new Extent(footer.readVarLong(), footer.readVarLong()));
      }
    }
  }

  /**
   * Writes a synced run with the ascending entries that {@code getEntries} has for each partition.
   */
  static void writeRun(
      Path path,
      Collection<Long> chunkIds,
      SortedSet<Integer> partitions,
      IntFunction<Iterator<SortEntry>> getEntries)
      throws IOException {
    try (FileChannel output = FileChannel.open(path, StandardOpenOption.WRITE);
        ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(-1).setChecksum(true)) {
      ByteWriter extents = new ByteWriter();
      long entryBytes = 0;
      ByteWriter block = new ByteWriter(2 * BLOCK_BYTES);
      for (int partition : partitions) {
        extents.writeVarInt(partition).writeVarLong(output.position());
        for (Iterator<SortEntry> entries = getEntries.apply(partition); entries.hasNext(); ) {
          SortEntry entry = entries.next();
          entry.writeTo(block);
          entryBytes +=
              entry.kind() == SortEntry.Kind.REFERENCE
                  ? 0
                  : entry.key().length + entry.value().length;
          if (block.getSize() >= BLOCK_BYTES || !entries.hasNext()) {
            writeBlock(output, compressor, block);
          }
        }
        extents.writeVarLong(output.position());
      }
      long footerStart = output.position();
      block.writeList(chunkIds, (id, writer) -> writer.writeVarLong(id)).writeVarLong(entryBytes);
      writeBlock(output, compressor, block.writeRaw(extents.toByteArray()));
      writeFully(output, ByteBuffer.allocate(Long.BYTES).putLong(0, footerStart));
      output.force(false);
    }
  }

  private static void writeBlock(FileChannel output, ZstdCompressCtx compressor, ByteWriter block)
      throws IOException {
    byte[] frame = new byte[Integer.BYTES + Math.toIntExact(Zstd.compressBound(block.getSize()))];
    int length =
        compressor.compressByteArray(
            frame,
            Integer.BYTES,
            frame.length - Integer.BYTES,
            block.getBuffer(),
            0,
            block.getSize());
    writeFully(output, ByteBuffer.wrap(frame, 0, Integer.BYTES + length).putInt(0, length));
    block.truncate(0);
  }

  private static void writeFully(FileChannel output, ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) {
      output.write(bytes);
    }
  }

  Path getPath() {
    return path;
  }

  List<Long> getChunkIds() {
    return chunkIds;
  }

  long getEntryBytes() {
    return entryBytes;
  }

  Set<Integer> getPartitions() {
    return extentsByPartition.keySet();
  }

  /** The result throws {@link UncheckedIOException}. */
  Iterator<SortEntry> iterateEntries(int partition, ZstdDecompressCtx decompressor) {
    return new BlockReader(
        extentsByPartition.getOrDefault(partition, new Extent(0, 0)), decompressor);
  }

  private ByteBuffer readBytes(long offset, int length) throws IOException {
    if (offset < 0 || length < 0 || offset + length > channel.size()) {
      throw new EOFException(path + " is corrupted");
    }
    ByteBuffer bytes = ByteBuffer.allocate(length);
    while (bytes.hasRemaining()) {
      channel.read(bytes, offset + bytes.position());
    }
    return bytes.flip();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private final class BlockReader implements Iterator<SortEntry> {
    private final ZstdDecompressCtx decompressor;
    private final long endOffset;
    private long offset;
    private ByteReader block = new ByteReader(new byte[0]);

    BlockReader(Extent extent, ZstdDecompressCtx decompressor) {
      this.decompressor = decompressor;
      this.offset = extent.start;
      this.endOffset = extent.end;
    }

    ByteReader readBlock() {
      try {
        byte[] frame =
            readBytes(offset + Integer.BYTES, readBytes(offset, Integer.BYTES).getInt()).array();
        offset += Integer.BYTES + frame.length;
        return new ByteReader(
            decompressor.decompress(frame, (int) Zstd.getFrameContentSize(frame)));
      } catch (IOException | ZstdException e) {
        throw new UncheckedIOException("cannot read " + path + ": " + e, new IOException(e));
      }
    }

    @Override
    public boolean hasNext() {
      return block.getRemaining() > 0 || offset < endOffset;
    }

    @Override
    public SortEntry next() {
      if (block.getRemaining() == 0) {
        block = readBlock();
      }
      return SortEntry.readFrom(block);
    }
  }
}
