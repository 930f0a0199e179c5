package io.cellgate.core.runtime;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.ErrorCode;
import java.util.function.LongSupplier;

/** The part of a {@link SharedBudget} that one connection or statement holds. Not thread-safe. */
public final class BudgetReservation {
  private final SharedBudget budget;
  private final LongSupplier ownerSupplier;
  private long owner;
  private long reservedBytes;

  /** {@code ownerSupplier} is asked before each growth, since a login or a GRANT changes it. */
  public BudgetReservation(SharedBudget budget, LongSupplier ownerSupplier) {
    this.budget = budget;
    this.ownerSupplier = ownerSupplier;
  }

  /** Returns an empty reservation of the same owner in {@code otherBudget}. */
  public BudgetReservation createReservationIn(SharedBudget otherBudget) {
    return new BudgetReservation(otherBudget, ownerSupplier);
  }

  public long getBytes() {
    return reservedBytes;
  }

  /** Throws {@code tooLargeError} if {@code byteCount} more would not fit even an idle budget. */
  public void checkLimit(long byteCount, ErrorCode tooLargeError) {
    updateOwner();
    long maxBytes = budget.getMaxBytes(owner);
    if (reservedBytes + byteCount > maxBytes) {
      throw tooLargeError.toException(
          "The request needs %d bytes for %s, but the router's limit%s is %d bytes"
              .formatted(
                  reservedBytes + byteCount,
                  budget.getPurpose(),
                  owner == SharedBudget.RESTRICTED_OWNER ? " for accounts without rights" : "",
                  maxBytes));
    }
  }

  /**
   * Reserves {@code byteCount} more, which may be negative. Throws as {@link #checkLimit} does, or
   * {@link ClusterError#OVERLOADED} if other reservations hold the memory.
   */
  public void reserve(long byteCount, ErrorCode tooLargeError) {
    if (byteCount <= 0) {
      release(-byteCount);
      return;
    }
    checkLimit(byteCount, tooLargeError);
    if (!tryReserve(byteCount)) {
      throw ClusterError.OVERLOADED.toException(
          "Router is overloaded: its %d bytes for %s are in use"
              .formatted(budget.getMaxBytes(owner), budget.getPurpose()));
    }
  }

  /** Returns false, and reserves nothing, if the budget refuses {@code byteCount} more. */
  public boolean tryReserve(long byteCount) {
    updateOwner();
    boolean isGranted = budget.tryReserve(owner, byteCount);
    reservedBytes += isGranted ? byteCount : 0;
    return isGranted;
  }

  public void release(long byteCount) {
    if (byteCount != 0) {
      budget.addBytes(owner, -byteCount);
      reservedBytes -= byteCount;
    }
  }

  public void releaseAll() {
    release(reservedBytes);
  }

  private void updateOwner() {
    long newOwner = ownerSupplier.getAsLong();
    if (newOwner != owner && reservedBytes != 0) {
      budget.addBytes(newOwner, reservedBytes);
      budget.addBytes(owner, -reservedBytes);
    }
    owner = newOwner;
  }
}
