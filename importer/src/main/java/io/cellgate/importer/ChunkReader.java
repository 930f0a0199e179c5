package io.cellgate.importer;

import io.cellgate.backup.TransferProgress;
import io.cellgate.importer.input.InputRecord;
import io.cellgate.importer.input.InvalidInputException;
import io.cellgate.importer.input.RecordSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Divides some files of one table into chunks of records, the same ones in every process, and
 * generates their AUTO_INCREMENT values in the order of the files. Not thread-safe.
 */
final class ChunkReader implements AutoCloseable {
  private static final int CHUNK_BYTES = 512 << 10;

  /** What a record and each of its fields add to the memory of a chunk. */
  private static final int FIELD_OVERHEAD_BYTES = 16;

  /** {@code generatedIds} has a value for each record, or 0. */
  record Chunk(long id, RecordEncoder encoder, List<InputRecord> records, long[] generatedIds) {}

  /** A file whose header was read. */
  record OpenFile(RecordSource source, RecordEncoder encoder) {}

  private final Deque<Integer> fileIndexes;
  private final IntFunction<OpenFile> openFile;
  private final TransferProgress progress;
  private final InputErrors errors;
  private @Nullable OpenFile current;
  private long nextId;
  private int chunkCount;
  private long reportedBytes;

  /** {@code firstId} is the lowest value to generate, or 0 to generate none. */
  ChunkReader(
      List<Integer> fileIndexes,
      long firstId,
      IntFunction<OpenFile> openFile,
      TransferProgress progress,
      InputErrors errors) {
    this.fileIndexes = new ArrayDeque<>(fileIndexes);
    this.nextId = firstId;
    this.openFile = openFile;
    this.progress = progress;
    this.errors = errors;
  }

  boolean hasRemaining() {
    return !fileIndexes.isEmpty();
  }

  /** Returns the next chunk, or null if a file could not be opened. */
  @Nullable Chunk readChunk() {
    int fileIndex = fileIndexes.getFirst();
    List<InputRecord> records = new ArrayList<>();
    boolean hasMore = false;
    try {
      if (current == null) {
        chunkCount = 0;
        reportedBytes = 0;
        current = openFile.apply(fileIndex);
      }
      hasMore = readRecords(current, records);
    } catch (InvalidInputException e) {
      errors.addFileProblem(fileIndex, e);
    }
    Chunk chunk =
        current == null
            ? null
            : new Chunk(
                (long) fileIndex << Integer.SIZE | chunkCount++,
                current.encoder,
                records,
                generateIds(current.encoder, records));
    if (!hasMore) {
      fileIndexes.removeFirst();
      close();
    }
    return chunk;
  }

  /** Returns whether more may follow. */
  private boolean readRecords(OpenFile file, List<InputRecord> records) {
    InputRecord record;
    long byteCount = 0;
    while (byteCount < CHUNK_BYTES && (record = file.source.readRecord()) != null) {
      if (!file.encoder.isSkipped(record)) {
        records.add(record);
        byteCount += record.byteCount() + (long) FIELD_OVERHEAD_BYTES * record.fields().length;
      }
    }
    long readBytes = file.source.getReadBytes();
    progress.addBytes(readBytes - reportedBytes);
    reportedBytes = readBytes;
    return byteCount >= CHUNK_BYTES;
  }

  private long[] generateIds(RecordEncoder encoder, List<InputRecord> records) {
    long[] ids = new long[records.size()];
    for (int index = 0; nextId > 0 && index < ids.length; index++) {
      Long explicitId = encoder.findId(records.get(index));
      ids[index] = nextId;
      long usedId = explicitId == null ? nextId : explicitId;
      nextId = Math.max(nextId, Math.max(usedId, usedId + 1));
    }
    return ids;
  }

  @Override
  public void close() {
    if (current != null) {
      current.source.close();
      current = null;
    }
  }
}
