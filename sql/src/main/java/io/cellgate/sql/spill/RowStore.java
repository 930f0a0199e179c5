package io.cellgate.sql.spill;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.execution.RowSource;
import io.cellgate.sql.program.EncodedRow;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An append-only list of serialized rows, in memory or in the statement's temporary file. Rows are
 * packed into chunks, so that the garbage collector has few objects to copy.
 */
public final class RowStore {
  /** {@code bytes} is null if the chunk is in the file. */
  private record Chunk(byte @Nullable [] bytes, long fileOffset, int length) {}

  private final QueryMemory memory;
  private final List<Chunk> chunks = new ArrayList<>();
  private ByteWriter openChunk = new ByteWriter();
  private long retainedBytes;
  private long rowCount;
  private boolean isOnDisk;

  public RowStore(QueryMemory memory) {
    this.memory = memory;
  }

  /** Starts a row, whose bytes the caller appends to the result. */
  public ByteWriter startRow() {
    if (openChunk.getSize() >= memory.getChunkBytes()) {
      sealChunk();
    }
    rowCount++;
    // The marker gives a row without values a length.
    return openChunk.writeByte(0);
  }

  /** Like {@link #startRow}, and moves the store to disk if memory is short. */
  public ByteWriter startRowOrSpill() {
    if (memory.shouldSpill(retainedBytes)) {
      spill();
    }
    return startRow();
  }

  /** Returns the address, for {@link #readAt}, of the next byte of the open row. */
  public long getAddress() {
    return (long) chunks.size() << Integer.SIZE | openChunk.getSize();
  }

  /** The store is in memory. */
  public ByteReader readAt(long address) {
    int chunkIndex = (int) (address >> Integer.SIZE);
    byte[] bytes =
        chunkIndex == chunks.size() ? openChunk.getBuffer() : loadChunk(chunks.get(chunkIndex));
    return new ByteReader(bytes, (int) address, bytes.length - (int) address);
  }

  /** Moves all rows, and later ones, to disk. */
  public RowStore spill() {
    isOnDisk = true;
    chunks.replaceAll(chunk -> chunk.bytes == null ? chunk : writeChunk(chunk.bytes));
    releaseMemory();
    return this;
  }

  public long getRowCount() {
    return rowCount;
  }

  public long getRetainedBytes() {
    return retainedBytes;
  }

  /** Stops counting the rows as query memory; the caller drops the store. */
  public void releaseMemory() {
    memory.addBytes(-retainedBytes);
    retainedBytes = 0;
  }

  /** Returns a cursor over the rows. No row is added afterwards. */
  public Cursor openCursor() {
    if (openChunk.getSize() > 0) {
      sealChunk();
    }
    return new Cursor();
  }

  private void sealChunk() {
    byte[] bytes = openChunk.toByteArray();
    if (bytes.length > 2 * memory.getChunkBytes()) {
      openChunk = new ByteWriter();
    }
    openChunk.truncate(0);
    if (isOnDisk) {
      chunks.add(writeChunk(bytes));
    } else {
      chunks.add(new Chunk(bytes, 0, bytes.length));
      retainedBytes += bytes.length;
      memory.addBytes(bytes.length);
    }
  }

  private Chunk writeChunk(byte[] bytes) {
    return new Chunk(null, memory.getSpillFile().append(bytes), bytes.length);
  }

  private byte[] loadChunk(Chunk chunk) {
    return chunk.bytes == null
        ? memory.getSpillFile().read(chunk.fileOffset, chunk.length)
        : chunk.bytes;
  }

  /** Reads the rows in order. As a {@link RowSource}, it takes them for {@link EncodedRow}s. */
  public final class Cursor implements RowSource {
    private ByteReader reader = new ByteReader(new byte[0]);
    private int chunkIndex;

    /** Returns a reader at the next row, which the caller reads to its end, or null. */
    public @Nullable ByteReader nextRow() {
      if (reader.getRemaining() == 0) {
        if (chunkIndex == chunks.size()) {
          return null;
        }
        reader = new ByteReader(loadChunk(chunks.get(chunkIndex++)));
      }
      reader.skip(1);
      return reader;
    }

    @Override
    public @Nullable EncodedRow pollRow() {
      ByteReader row = nextRow();
      return row == null ? null : EncodedRow.readFrom(row);
    }

    @Override
    public boolean isFinished() {
      return true;
    }
  }
}
