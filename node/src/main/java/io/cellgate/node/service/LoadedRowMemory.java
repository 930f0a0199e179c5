package io.cellgate.node.service;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.runtime.ThreadSafe;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Bounds the rows that one class of request has loaded from disk, on all replicas of a node. No
 * load starts while the requests that can run hold the capacity, and those that wait may hold as
 * much again.
 */
@ThreadSafe
public final class LoadedRowMemory {
  /** The limits on waiting requests bound the sum of smaller loads. */
  private static final int MIN_COUNTED_BYTES = 8 << 10;

  /** A request can be dropped without an answer. One that is only slow loads its rows again. */
  private static final long MAX_IDLE_NANOS = SECONDS.toNanos(3);

  private record Charge(long byteCount, boolean isRunnable, long nanoTime) {}

  private final long capacityBytes;
  private final EventLoop loop;

  /** Oldest first. */
  private final SequencedMap<RowLoader, Charge> chargesByLoader = new LinkedHashMap<>();

  private long runnableBytes;
  private long waitingBytes;
  private boolean isExpiryScheduled;

  LoadedRowMemory(long capacityBytes, EventLoop loop) {
    this.capacityBytes = capacityBytes;
    this.loop = loop;
  }

  boolean canStartLoad() {
    discardIdleRows();
    return runnableBytes < capacityBytes;
  }

  /** Charges the rows of a load that has ended. */
  synchronized void chargeRunnable(RowLoader loader, long byteCount) {
    release(loader);
    addCharge(loader, byteCount, true);
  }

  /** Charges the rows that {@code loader} keeps during a wait, or returns false. */
  synchronized boolean tryChargeWaiting(RowLoader loader, long byteCount) {
    release(loader);
    discardIdleRows();
    if (byteCount >= MIN_COUNTED_BYTES && waitingBytes >= capacityBytes) {
      return false;
    }
    addCharge(loader, byteCount, false);
    return true;
  }

  synchronized void release(RowLoader loader) {
    Charge charge = chargesByLoader.isEmpty() ? null : chargesByLoader.remove(loader);
    if (charge != null) {
      addBytes(-charge.byteCount, charge.isRunnable);
    }
  }

  private void addCharge(RowLoader loader, long byteCount, boolean isRunnable) {
    if (byteCount >= MIN_COUNTED_BYTES) {
      chargesByLoader.put(loader, new Charge(byteCount, isRunnable, loop.nanoTime()));
      addBytes(byteCount, isRunnable);
      scheduleExpiry();
    }
  }

  /** The rows of a dropped request also retain all later evictions, even if no load follows. */
  private void scheduleExpiry() {
    if (isExpiryScheduled || chargesByLoader.isEmpty()) {
      return;
    }
    isExpiryScheduled = true;
    loop.schedule(
        MAX_IDLE_NANOS,
        () -> {
          isExpiryScheduled = false;
          discardIdleRows();
          scheduleExpiry();
        });
  }

  private void addBytes(long byteCount, boolean isRunnable) {
    if (isRunnable) {
      runnableBytes += byteCount;
    } else {
      waitingBytes += byteCount;
    }
  }

  private void discardIdleRows() {
    if (loop.isParallel()) {
      // The rows can belong to another partition. The next load or the timer discards them.
      return;
    }
    for (var oldest = chargesByLoader.firstEntry();
        oldest != null && loop.nanoTime() - oldest.getValue().nanoTime > MAX_IDLE_NANOS;
        oldest = chargesByLoader.firstEntry()) {
      oldest.getKey().discardRows();
    }
  }
}
