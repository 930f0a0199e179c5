package io.cellgate.workload.verify.locks;

import io.cellgate.workload.verify.history.GuardedWrite;
import io.cellgate.workload.verify.history.GuardedWrite.Guard;
import java.util.EnumMap;
import java.util.Map;

/** Allocates ids, and names the payment that each guard's clients contend for. Thread-safe. */
final class Subjects {
  private final Map<Guard, Long> paymentIds = new EnumMap<>(Guard.class);
  private long subjectCount;
  private long entryCount;

  synchronized long createSubjectId() {
    return subjectCount++;
  }

  synchronized long createEntryId() {
    return entryCount++;
  }

  /** Returns {@link GuardedWrite#NONE} if a client must create the next payment. */
  synchronized long getPayment(Guard guard) {
    return paymentIds.getOrDefault(getOwner(guard), (long) GuardedWrite.NONE);
  }

  /** Returns the current payment, which is {@code paymentId} unless another client was first. */
  synchronized long offerPayment(Guard guard, long paymentId) {
    return paymentIds.computeIfAbsent(getOwner(guard), _ -> paymentId);
  }

  synchronized void retirePayment(Guard guard, long paymentId) {
    paymentIds.remove(getOwner(guard), paymentId);
  }

  private static Guard getOwner(Guard guard) {
    return guard == Guard.CLOSE_PARENT ? Guard.SHARED_PARENT_LOCK : guard;
  }
}
