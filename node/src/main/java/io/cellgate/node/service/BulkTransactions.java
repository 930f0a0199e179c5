package io.cellgate.node.service;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.ThreadSafe;
import io.cellgate.transport.protocol.TransactionId;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The large open transactions of a node. Above a soft limit on their memory, the oldest grows and
 * the others wait, so that they finish one by one. See journal/write-contention.md.
 */
@ThreadSafe
public final class BulkTransactions {
  /** A transaction that has not run for this long may wait for a lock of a younger one. */
  private static final long ACTIVITY_TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** Forgets the transactions of a replica that has stopped. */
  private static final long ENTRY_TIMEOUT_NANOS = SECONDS.toNanos(60);

  /** A transaction below this fraction of the limit never waits. */
  private static final int MIN_SIZE_DIVISOR = 128;

  /**
   * One transaction on one shard.
   *
   * @param nanoTime when it last ran a batch, or began to wait
   * @param askNanoTime when it last asked to run
   * @param abort rolls it back if it waits, and is null if it runs
   */
  private record Entry(
      TransactionId id,
      long byteCount,
      long nanoTime,
      long askNanoTime,
      @Nullable Runnable abort) {}

  private final long softLimitBytes;
  private final Map<Object, Entry> entries = new LinkedHashMap<>();

  /** When a transaction last ended, or ran a batch soon after its previous one. */
  private long progressNanoTime;

  /** Whether one has ended since the last update of {@link #progressNanoTime}. */
  private boolean hasEnded = true;

  public BulkTransactions(long softLimitBytes) {
    this.softLimitBytes = softLimitBytes;
  }

  public boolean isBulk(long byteCount) {
    return byteCount > softLimitBytes / MIN_SIZE_DIVISOR;
  }

  /**
   * Returns whether the transaction {@code id}, which holds {@code byteCount} on one shard, may run
   * a batch now. If not, it must ask again.
   *
   * @param key identifies its state on that shard
   * @param isAwaited whether others wait for its locks there, so that only its end lets them end
   */
  public synchronized boolean tryRun(
      Object key, TransactionId id, long byteCount, long now, boolean isAwaited, Runnable abort) {
    Entry previous = entries.remove(key);
    entries.values().removeIf(entry -> now - entry.askNanoTime() > ENTRY_TIMEOUT_NANOS);
    boolean hasWaited = previous != null && previous.abort() != null;
    long waitNanoTime = hasWaited ? requireNonNull(previous).nanoTime() : now;
    if (hasEnded
        || (previous != null && !hasWaited && now - previous.nanoTime() < ACTIVITY_TIMEOUT_NANOS)) {
      progressNanoTime = now;
      hasEnded = false;
    }
    long usedBytes = byteCount;
    boolean isOlderRunning = false;
    for (Entry entry : entries.values()) {
      usedBytes += entry.byteCount();
      isOlderRunning |=
          entry.abort() == null
              && now - entry.nanoTime() < ACTIVITY_TIMEOUT_NANOS
              && entry.id().compareTo(id) < 0;
    }
    // The older ones may all wait for this one's locks, and would each take a timeout in turn.
    boolean isStalled =
        now - waitNanoTime >= ACTIVITY_TIMEOUT_NANOS
            && now - progressNanoTime >= ACTIVITY_TIMEOUT_NANOS;
    boolean waits = !isAwaited && isOlderRunning && usedBytes > softLimitBytes && !isStalled;
    entries.put(
        key, new Entry(id, byteCount, waits ? waitNanoTime : now, now, waits ? abort : null));
    return !waits;
  }

  public synchronized void remove(Object key) {
    hasEnded |= entries.remove(key) != null;
  }

  /**
   * Rolls back waiting transactions, youngest first, until {@code excessBytes} are free. It must
   * run exclusively.
   */
  public void abortWaiting(long excessBytes) {
    List<Map.Entry<Object, Entry>> waiting =
        entries.entrySet().stream()
            .filter(entry -> entry.getValue().abort() != null)
            .sorted(Map.Entry.comparingByValue(Comparator.comparing(Entry::id).reversed()))
            .map(Map.Entry::copyOf)
            .toList();
    for (int index = 0; index < waiting.size() && excessBytes > 0; index++) {
      Entry entry = waiting.get(index).getValue();
      entries.remove(waiting.get(index).getKey());
      excessBytes -= entry.byteCount();
      requireNonNull(entry.abort()).run();
    }
  }
}
