package io.cellgate.sql.spill;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.execution.RowSource;
import io.cellgate.sql.program.EncodedRow;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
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

  /** Between calls, its size is below {@link QueryMemory#getChunkBytes}. */
  private ByteWriter openChunk = new ByteWriter();

  private long rowCount;
  private int maxChunkBytes;
  private boolean isOnDisk;

  public RowStore(QueryMemory parentMemory) {
    memory = parentMemory.createScope();
  }

  /** Adds what {@code writeRow} appends, and returns its address for {@link #readAt}. */
  public long addRow(Consumer<ByteWriter> writeRow) {
    int start = openChunk.getSize();
    // The marker gives a row without values a length.
    writeRow.accept(openChunk.writeByte(0));
    long address = (long) chunks.size() << Integer.SIZE | (start + 1);
    rowCount++;
    memory.addBytes((long) openChunk.getSize() - start);
    if (openChunk.getSize() >= memory.getChunkBytes()) {
      sealChunk();
    }
    return address;
  }

  /** Like {@link #addRow}, and moves the store to disk if memory is short. */
  public void addRowOrSpill(Consumer<ByteWriter> writeRow) {
    if (!isOnDisk && memory.shouldSpill(memory.getBytes())) {
      spill();
    }
    addRow(writeRow);
  }

  /** The store is in memory. */
  public ByteReader readAt(long address) {
    int chunkIndex = (int) (address >> Integer.SIZE);
    byte[] bytes =
        chunkIndex == chunks.size()
            ? openChunk.getBuffer()
            : requireNonNull(chunks.get(chunkIndex).bytes);
    return new ByteReader(bytes, (int) address, bytes.length - (int) address);
  }

  /** Moves all rows, and later ones, to disk. */
  public RowStore spill() {
    isOnDisk = true;
    chunks.replaceAll(chunk -> chunk.bytes == null ? chunk : writeChunk(chunk.bytes));
    return this;
  }

  public long getRowCount() {
    return rowCount;
  }

  public long getRetainedBytes() {
    return memory.getBytes();
  }

  /** Discards the rows. Neither the store nor its cursors are used afterwards. */
  public void releaseMemory() {
    chunks.clear();
    openChunk = new ByteWriter();
    memory.releaseAll();
  }

  /** Returns a cursor over the rows. No row is added afterwards. */
  public Cursor openCursor() {
    sealChunk();
    return new Cursor();
  }

  /** Returns the most that a cursor loads from disk at once. */
  int getMaxChunkBytes() {
    return maxChunkBytes;
  }

  void sealChunk() {
    if (openChunk.getSize() > 0) {
      byte[] bytes = openChunk.toByteArray();
      openChunk = new ByteWriter();
      maxChunkBytes = Math.max(maxChunkBytes, bytes.length);
      chunks.add(isOnDisk ? writeChunk(bytes) : new Chunk(bytes, 0, bytes.length));
    }
  }

  private Chunk writeChunk(byte[] bytes) {
    long fileOffset = memory.getSpillFile().append(bytes);
    memory.addBytes(-bytes.length);
    return new Chunk(null, fileOffset, bytes.length);
  }

  /** Reads the rows in order. As a {@link RowSource}, it takes them for {@link EncodedRow}s. */
  public final class Cursor implements RowSource {
    private final QueryMemory loadedChunk = memory.createScope();
    private ByteReader reader = new ByteReader(new byte[0]);
    private int chunkIndex;

    /** Returns a reader at the next row, which the caller reads to its end, or null. */
    public @Nullable ByteReader nextRow() {
      if (reader.getRemaining() == 0) {
        if (chunkIndex == chunks.size()) {
          releaseMemory();
          return null;
        }
        reader = new ByteReader(loadChunk(chunks.get(chunkIndex++)));
      }
      reader.skip(1);
      return reader;
    }

    /** Ends a cursor before its last row. */
    public void releaseMemory() {
      reader = new ByteReader(new byte[0]);
      loadedChunk.releaseAll();
    }

    private byte[] loadChunk(Chunk chunk) {
      if (chunk.bytes != null) {
        return chunk.bytes;
      }
      loadedChunk.setBytes(chunk.length);
      return memory.getSpillFile().read(chunk.fileOffset, chunk.length);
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
