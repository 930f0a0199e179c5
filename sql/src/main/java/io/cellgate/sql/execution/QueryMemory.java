package io.cellgate.sql.execution;

import io.cellgate.core.runtime.BudgetReservation;
import io.cellgate.sql.SqlError;
import java.util.function.LongSupplier;

/** Counts the memory of one statement against the limits of {@link QueryResources}. */
public final class QueryMemory {
  /** The two uncharged steps of each of 20,000 connections take a twelfth of the heap. */
  private static final int STEPS_PER_HEAP = 12 * 2 * 20_000;

  /** Reserving in steps keeps small statements off the budget that event loops share. */
  private static final long STEP_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / STEPS_PER_HEAP, 2 << 10, 16 << 10);

  private final BudgetReservation reservation;
  private final long maxBytes;
  private long usedBytes;

  QueryMemory(QueryResources resources, LongSupplier owner, long maxBytes) {
    this.reservation = new BudgetReservation(resources.getBudget(), owner);
    this.maxBytes = maxBytes;
  }

  /** {@code byteCount} is negative for memory that is no longer used. */
  void addBytes(long byteCount) {
    setBytes(usedBytes + byteCount);
  }

  /** Throws error 3170 or 9002, and changes nothing, if {@code byteCount} is refused. */
  public void setBytes(long byteCount) {
    long change = byteCount - reservation.getBytes();
    if (Math.abs(change) > STEP_BYTES) {
      if (byteCount > maxBytes) {
        throw SqlError.QUERY_MEMORY_EXCEEDED.toException(
            ("The statement needs more than the %d bytes of query memory to sort, group or collect"
                    + " rows; add a LIMIT or an index in that order")
                .formatted(maxBytes));
      }
      reservation.reserve(change, SqlError.QUERY_MEMORY_EXCEEDED);
    }
    usedBytes = byteCount;
  }

  public void releaseAll() {
    reservation.releaseAll();
    usedBytes = 0;
  }
}
