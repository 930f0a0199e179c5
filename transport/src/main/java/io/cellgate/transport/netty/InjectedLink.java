package io.cellgate.transport.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Delays what arrives from another site, and holds it during a partition. The end of the stream is
 * held too, so that a partitioned peer is only unresponsive, as on a real network. It works at the
 * receiver so that bytes in flight outlive a killed sender.
 */
final class InjectedLink {
  private static final long PARTITION_POLL_NANOS = MILLISECONDS.toNanos(20);
  private static final int MAX_HELD_BYTES = 16 << 20;

  private record Delivery(long dueNanoTime, int byteCount, Runnable action) {}

  private final EventLoop loop;
  private final long delayNanos;
  private final BooleanSupplier isPartitioned;
  private final LongSupplier limitBytes;
  private final Consumer<Boolean> setReading;
  private final Queue<Delivery> deliveries = new ArrayDeque<>();
  private long heldBytes;
  private boolean timerPending;

  InjectedLink(
      EventLoop loop,
      long delayNanos,
      BooleanSupplier isPartitioned,
      LongSupplier limitBytes,
      Consumer<Boolean> setReading) {
    this.loop = loop;
    this.delayNanos = delayNanos;
    this.isPartitioned = isPartitioned;
    this.limitBytes = limitBytes;
    this.setReading = setReading;
  }

  /** Runs {@code action}, which delivers {@code byteCount} bytes, after all earlier ones. */
  void addDelivery(int byteCount, Runnable action) {
    deliveries.add(new Delivery(loop.nanoTime() + delayNanos, byteCount, action));
    heldBytes += byteCount;
    if (!timerPending) {
      runDueDeliveries();
    } else if (isFull()) {
      setReading.accept(false);
    }
  }

  void discardDeliveries() {
    deliveries.clear();
  }

  private boolean isFull() {
    return heldBytes > Math.min(MAX_HELD_BYTES, limitBytes.getAsLong());
  }

  private void runDueDeliveries() {
    timerPending = true;
    for (Delivery next = deliveries.peek(); next != null; next = deliveries.peek()) {
      long waitNanos =
          isPartitioned.getAsBoolean()
              ? PARTITION_POLL_NANOS
              : next.dueNanoTime() - loop.nanoTime();
      if (waitNanos > 0) {
        loop.schedule(waitNanos, this::runDueDeliveries);
        return;
      }
      deliveries.remove();
      heldBytes -= next.byteCount();
      setReading.accept(!isFull());
      next.action().run();
    }
    timerPending = false;
  }
}
