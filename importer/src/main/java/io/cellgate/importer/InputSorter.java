package io.cellgate.importer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.backup.ParallelTasks;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.importer.input.InputRecord;
import io.cellgate.importer.input.InvalidInputException;
import io.cellgate.importer.sort.RunDirectory;
import io.cellgate.importer.sort.SortBuffer;
import io.cellgate.sql.Warnings;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes all chunks of the input into sorted runs. A thread has a reader only while it parses one
 * chunk, so all threads share a single large file.
 */
final class InputSorter {
  private static final long MAX_BUFFER_BYTES = 128 << 20;
  private static final long MIN_BUFFER_BYTES = 8 << 20;

  /** A buffer doubles as it grows, and its entries become objects while they are sorted. */
  private static final int HEAP_BYTES_PER_BUFFER_BYTE = 10;

  private static final long POLL_MILLIS = 20;

  private final RunDirectory runs;
  private final InputErrors errors;
  private final BlockingDeque<ChunkReader> idleReaders = new LinkedBlockingDeque<>();
  private final AtomicInteger unfinishedCount = new AtomicInteger();
  private final LongAdder chunkCount = new LongAdder();
  private final LongAdder rowCount = new LongAdder();
  private final LongAdder adjustedCount = new LongAdder();
  private final AtomicReference<@Nullable String> adjustment = new AtomicReference<>();

  InputSorter(RunDirectory runs, InputErrors errors) {
    this.runs = runs;
    this.errors = errors;
  }

  /** Throws {@link io.cellgate.importer.input.InvalidInputException} if a record is invalid. */
  void sortChunks(List<ChunkReader> readers, PrintWriter output) throws InterruptedException {
    long totalBytes = Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_BUFFER_BYTE;
    int threadCount =
        Math.clamp(totalBytes / MIN_BUFFER_BYTES, 1, Runtime.getRuntime().availableProcessors());
    long bufferBytes = Math.min(totalBytes / threadCount, MAX_BUFFER_BYTES);
    idleReaders.addAll(readers);
    unfinishedCount.set(readers.size());
    try {
      ParallelTasks.runForAll(
          IntStream.range(0, threadCount).boxed().toList(),
          threadCount,
          _ -> encodeChunks(bufferBytes));
    } finally {
      readers.forEach(ChunkReader::close);
    }
    errors.requireNone();
    runs.markComplete(chunkCount.sum());
    if (adjustment.get() != null) {
      output.printf(
          Locale.ROOT,
          "Warning: values of %,d rows were rounded or shortened, as INSERT does. For example, %s.%n",
          adjustedCount.sum(),
          adjustment.get());
    }
  }

  long getRowCount() {
    return rowCount.sum();
  }

  private void encodeChunks(long bufferBytes) throws InterruptedException {
    SortBuffer buffer = new SortBuffer();
    while (unfinishedCount.get() > 0 && !errors.isFull()) {
      ChunkReader.Chunk chunk = takeChunk();
      if (chunk == null) {
        continue;
      }
      chunkCount.increment();
      rowCount.add(chunk.records().size());
      if (!runs.hasChunk(chunk.id())) {
        Warnings warnings = new Warnings();
        warnings.runCollecting(() -> encodeChunk(chunk, warnings, buffer));
      }
      if (buffer.getByteCount() >= bufferBytes) {
        flushBuffer(buffer);
      }
    }
    flushBuffer(buffer);
  }

  /** A run must have every record of its chunks, since a resumed import would not read them. */
  private void flushBuffer(SortBuffer buffer) {
    if (errors.isEmpty()) {
      buffer.flushTo(runs);
    } else {
      buffer.clear();
    }
  }

  private ChunkReader.@Nullable Chunk takeChunk() throws InterruptedException {
    ChunkReader reader = idleReaders.pollFirst(POLL_MILLIS, MILLISECONDS);
    if (reader == null) {
      return null;
    }
    ChunkReader.Chunk chunk = reader.readChunk();
    if (reader.hasRemaining()) {
      idleReaders.addFirst(reader);
    } else {
      unfinishedCount.decrementAndGet();
    }
    return chunk;
  }

  private void encodeChunk(ChunkReader.Chunk chunk, Warnings warnings, SortBuffer buffer) {
    int fileIndex = chunk.encoder().getFileIndex();
    for (int index = 0; index < chunk.records().size(); index++) {
      InputRecord record = chunk.records().get(index);
      warnings.clear();
      warnings.setStrict(true);
      Warnings.setRowNumber(Warnings.UNKNOWN_ROW_NUMBER);
      try {
        chunk.encoder().encodeRecord(record, chunk.generatedIds()[index], buffer);
      } catch (InvalidInputException | DatabaseException e) {
        errors.addProblem(fileIndex, record.number(), String.valueOf(e.getMessage()));
      }
      if (warnings.getCount() > 0) {
        adjustedCount.increment();
        if (adjustment.get() == null) {
          adjustment.set(
              errors.describeRecord(fileIndex, record.number())
                  + ": "
                  + warnings.getRetained().getFirst().condition().getMessage());
        }
      }
    }
    buffer.addChunk(chunk.id());
  }
}
