package io.cellgate.sql.spill;

import static java.util.Objects.requireNonNull;

import io.cellgate.sql.execution.QueryResources;
import org.jspecify.annotations.Nullable;

/**
 * Counts the memory of one statement against the limits of {@link QueryResources}, and owns its
 * temporary file. One thread at a time uses it.
 */
public final class QueryMemory {
  /** Reserving in steps keeps small statements off the counter that event loops share. */
  private static final long STEP_BYTES = 16 << 10;

  private static final int MAX_CHUNK_BYTES = 32 << 10;
  private static final int CHUNKS_PER_LIMIT = 1024;

  /** Under pressure, each operator may still keep this part of the limit. */
  private static final int SHARES_PER_LIMIT = 32;

  private final QueryResources resources;
  private long usedBytes;
  private long reservedBytes;
  private @Nullable SpillFile spillFile;

  public QueryMemory(QueryResources resources) {
    this.resources = resources;
  }

  /** {@code byteCount} is negative for memory that is no longer used. */
  public void addBytes(long byteCount) {
    usedBytes += byteCount;
    if (Math.abs(usedBytes - reservedBytes) > STEP_BYTES) {
      resources.resizeReservation(reservedBytes, usedBytes);
      reservedBytes = usedBytes;
    }
  }

  /** Returns whether the statement is large enough to leave the event loop. */
  public boolean exceedsShare() {
    return usedBytes > getShareBytes();
  }

  /** The calling thread may block from now on. */
  public void enableSpilling() {
    spillFile = new SpillFile(resources);
  }

  /** Returns whether an operator that holds {@code operatorBytes} must move them to disk. */
  public boolean shouldSpill(long operatorBytes) {
    return spillFile != null
        && operatorBytes > getShareBytes()
        && (usedBytes > resources.getQueryMemoryBytes() / 2 || resources.isMemoryShort());
  }

  /**
   * Returns whether an operator must write {@code runBytes} of rows to disk. They are read only
   * once, and if they stayed on the heap, collecting them would pause the whole router.
   */
  public boolean shouldWriteRun(long runBytes) {
    return spillFile != null && runBytes > getShareBytes();
  }

  public long getShareBytes() {
    return resources.getQueryMemoryBytes() / SHARES_PER_LIMIT;
  }

  public long getSpilledBytes() {
    return spillFile == null ? 0 : spillFile.getSize();
  }

  public void releaseAll() {
    if (reservedBytes != 0) {
      resources.resizeReservation(reservedBytes, 0);
    }
    usedBytes = 0;
    reservedBytes = 0;
    SpillFile file = spillFile;
    spillFile = null;
    if (file != null) {
      file.close();
    }
  }

  int getChunkBytes() {
    return (int) Math.min(resources.getQueryMemoryBytes() / CHUNKS_PER_LIMIT, MAX_CHUNK_BYTES);
  }

  SpillFile getSpillFile() {
    return requireNonNull(spillFile);
  }
}
