package io.cellgate.sql.spill;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.runtime.BudgetReservation;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.execution.QueryResources;
import org.jspecify.annotations.Nullable;

/**
 * Counts the memory of one statement against the limits of {@link QueryResources}, and owns its
 * temporary file. One thread at a time uses it.
 */
public final class QueryMemory {
  /** The two uncharged steps of each of 20,000 connections take a twelfth of the heap. */
  private static final int STEPS_PER_HEAP = 12 * 2 * 20_000;

  /** A counter that stays at or below this reserves nothing, so its user may skip it. */
  public static final int MIN_STEP_BYTES = 2 << 10;

  /** Reserving in steps keeps small statements off the budget that event loops share. */
  private static final long STEP_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / STEPS_PER_HEAP, MIN_STEP_BYTES, 16 << 10);

  private static final int MAX_CHUNK_BYTES = 32 << 10;
  private static final int CHUNKS_PER_LIMIT = 1024;

  /** Under pressure, each operator may still keep this part of the limit. */
  private static final int SHARES_PER_LIMIT = 32;

  private final QueryResources resources;
  private final BudgetReservation reservation;
  private final long maxBytes;

  /** Null unless this came from {@link #createScope}. */
  private final @Nullable QueryMemory parent;

  private final QueryMemory root;
  private long usedBytes;
  private @Nullable SpillFile spillFile;

  public QueryMemory(QueryResources resources, BudgetReservation reservation, long maxBytes) {
    this(resources, reservation, maxBytes, null);
  }

  private QueryMemory(
      QueryResources resources,
      BudgetReservation reservation,
      long maxBytes,
      @Nullable QueryMemory parent) {
    this.resources = resources;
    this.reservation = reservation;
    this.maxBytes = maxBytes;
    this.parent = parent;
    root = parent == null ? this : parent.root;
  }

  /**
   * Returns a counter whose bytes also count here, and whose {@link #releaseAll} releases only
   * them.
   */
  public QueryMemory createScope() {
    return new QueryMemory(resources, reservation, maxBytes, this);
  }

  /** {@code byteCount} is negative for memory that is no longer used. */
  public void addBytes(long byteCount) {
    setBytes(usedBytes + byteCount);
  }

  /** Throws error 3170 or 9002, and changes nothing, if {@code byteCount} is refused. */
  public void setBytes(long byteCount) {
    if (parent != null) {
      parent.addBytes(byteCount - usedBytes);
    } else if (Math.abs(byteCount - reservation.getBytes()) > STEP_BYTES) {
      if (byteCount > maxBytes) {
        throw SqlError.QUERY_MEMORY_EXCEEDED.toException(
            "The statement needs more than the %d bytes of query memory for rows that cannot spill to disk"
                .formatted(maxBytes));
      }
      reservation.reserve(byteCount - reservation.getBytes(), SqlError.QUERY_MEMORY_EXCEEDED);
    }
    usedBytes = byteCount;
  }

  public long getBytes() {
    return usedBytes;
  }

  /** Returns whether the statement is large enough to leave the event loop. */
  public boolean exceedsShare() {
    return root.usedBytes > getShareBytes();
  }

  /**
   * The calling thread may block from now on. Each use of the disk runs {@code checkNotAborted}.
   */
  public void enableSpilling(Runnable checkNotAborted) {
    root.spillFile =
        new SpillFile(resources, resources.createSpillSpace(reservation), checkNotAborted);
  }

  /** Returns whether an operator that holds {@code operatorBytes} must move them to disk. */
  public boolean shouldSpill(long operatorBytes) {
    return root.spillFile != null
        && operatorBytes > getShareBytes()
        && (root.usedBytes > resources.getQueryMemoryBytes() / 2 || resources.isMemoryShort());
  }

  /**
   * Returns whether an operator must write {@code runBytes} of rows to disk. They are read only
   * once, and if they stayed on the heap, collecting them would pause the whole router.
   */
  public boolean shouldWriteRun(long runBytes) {
    return root.spillFile != null && runBytes > getShareBytes();
  }

  public long getShareBytes() {
    return resources.getQueryMemoryBytes() / SHARES_PER_LIMIT;
  }

  public long getSpilledBytes() {
    return root.spillFile == null ? 0 : root.spillFile.getSize();
  }

  public void releaseAll() {
    if (parent != null) {
      setBytes(0);
      return;
    }
    reservation.releaseAll();
    usedBytes = 0;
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
    return requireNonNull(root.spillFile);
  }
}
