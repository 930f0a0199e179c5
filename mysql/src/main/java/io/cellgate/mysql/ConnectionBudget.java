package io.cellgate.mysql;

import io.cellgate.core.runtime.BudgetReservation;
import io.cellgate.core.runtime.SharedBudget;
import java.util.function.LongSupplier;

/** One connection's part of a server's budget, with the protocol's errors. Not thread-safe. */
public final class ConnectionBudget {
  private final BudgetReservation reservation;

  ConnectionBudget(SharedBudget budget, LongSupplier owner) {
    this.reservation = new BudgetReservation(budget, owner);
  }

  /** Reserves {@code byteCount}. Throws error 9002, or 1226 if a retry cannot succeed. */
  public void reserve(long byteCount) {
    reservation.reserve(byteCount, ProtocolError.RESOURCE_LIMIT_REACHED);
  }

  /** Returns false, and reserves nothing, if the budget refuses {@code byteCount} more. */
  public boolean tryReserve(long byteCount) {
    return reservation.tryReserve(byteCount);
  }

  public void release(long byteCount) {
    reservation.release(byteCount);
  }

  /** Throws error 1153 if a payload that needs {@code byteCount} more can never fit. */
  void checkPayloadLimit(long byteCount) {
    reservation.checkLimit(byteCount, ProtocolError.PACKET_TOO_LARGE);
  }
}
