package io.cellgate.sql.spill;

import io.cellgate.sql.execution.RowSource;
import io.cellgate.sql.program.EncodedRow;
import io.cellgate.sql.program.RowSorter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Sorts rows by sort key; equal keys stay in arrival order. It sorts runs that fit the CPU's cache,
 * keeps them serialized, and merges them into a run on disk whenever they exceed their share.
 */
public final class ExternalSorter {
  /** Up to this limit, the first rows are kept in one run that evicts the others. */
  private static final long MAX_TOP_ROW_COUNT = 16_384;

  private static final int CHUNKS_PER_RUN = 8;

  private final QueryMemory memory;
  private final RowSorter sorter;
  private final boolean keepsTopRows;
  private final SortedRuns diskRuns;
  private final List<RowStore> memoryRuns = new ArrayList<>();
  private long runBytes;

  /** Rows after the first {@code rowLimit} need not be returned. */
  public ExternalSorter(long rowLimit, QueryMemory parentMemory) {
    memory = parentMemory.createScope();
    diskRuns = new SortedRuns(memory);
    sorter = new RowSorter(rowLimit);
    keepsTopRows = rowLimit <= MAX_TOP_ROW_COUNT;
  }

  /** Returns false if a row with {@code sortKey} cannot be among the first ones. */
  public boolean acceptsKey(byte[] sortKey) {
    byte[] cutoffKey = sorter.getCutoffKey();
    return cutoffKey == null || Arrays.compareUnsigned(sortKey, cutoffKey) < 0;
  }

  public void addRow(EncodedRow row) {
    long previousBytes = sorter.getRetainedBytes();
    sorter.addRow(row);
    long sorterBytes = sorter.getRetainedBytes();
    memory.addBytes(sorterBytes - previousBytes);
    if (memory.shouldWriteRun(runBytes + sorterBytes)) {
      finishRun();
      spillRuns();
    } else if (!keepsTopRows && sorterBytes >= (long) CHUNKS_PER_RUN * memory.getChunkBytes()) {
      finishRun();
    }
  }

  /** Ends the input, and returns the rows in order. They stay valid. */
  public RowSource finish() {
    finishRun();
    return diskRuns.mergeAll(memoryRuns);
  }

  public void releaseMemory() {
    memoryRuns.forEach(RowStore::releaseMemory);
    memory.releaseAll();
  }

  private void finishRun() {
    memory.addBytes(-sorter.getRetainedBytes());
    RowStore run = new RowStore(memory);
    sorter.drainTo(row -> run.addRow(row::writeTo));
    run.sealChunk();
    runBytes += run.getRetainedBytes();
    memoryRuns.add(run);
  }

  private void spillRuns() {
    diskRuns.addRun(diskRuns.mergeToDisk(memoryRuns));
    memoryRuns.clear();
    runBytes = 0;
  }
}
