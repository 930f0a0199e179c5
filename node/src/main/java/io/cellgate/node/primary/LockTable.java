package io.cellgate.node.primary;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteKey;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.transport.Connection;
import io.cellgate.transport.protocol.TransactionId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Exclusive key locks, for one primary term. The oldest waiting transaction is granted first: it is
 * the likeliest to hold other locks, and one order on all shards makes fewer deadlocks.
 */
final class LockTable {
  static final int MAX_RELEASES_PER_STEP = 4096;

  /** The holder of a set of locks: an open transaction, and later its PREPARE. */
  static final class Owner {
    final TransactionId id;
    List<byte[]> keys = new ArrayList<>();
    long keyBytes;

    /** The connection to the owner's router, or null once the owner can wait for nothing more. */
    @Nullable Connection connection;

    Owner(TransactionId id, @Nullable Connection connection) {
      this.id = id;
      this.connection = connection;
    }

    private void addKey(byte[] key) {
      keys.add(key);
      keyBytes += key.length;
    }
  }

  private record Waiter(Owner owner, long sequence) {}

  private static final Comparator<Waiter> GRANT_ORDER =
      Comparator.<Waiter, TransactionId>comparing(waiter -> waiter.owner().id)
          .thenComparingLong(Waiter::sequence);

  private static final class Lock {
    Owner holder;
    @Nullable NavigableMap<Waiter, Runnable> waiters;

    Lock(Owner holder) {
      this.holder = holder;
    }
  }

  private final Map<ByteKey, Lock> locks = new HashMap<>();
  private final Consumer<Runnable> scheduleStep;
  private long lastSequence;

  LockTable(Consumer<Runnable> scheduleStep) {
    this.scheduleStep = scheduleStep;
  }

  /** Returns whether {@code owner} now holds the lock on {@code key}. */
  boolean tryAcquire(byte[] key, Owner owner) {
    Lock existing = locks.putIfAbsent(new ByteKey(key), new Lock(owner));
    if (existing == null) {
      owner.addKey(key);
    }
    return existing == null || existing.holder.equals(owner);
  }

  /** Queues {@code owner} for a held lock. {@code onGranted} must only schedule work. */
  Cancellable enqueue(byte[] key, Owner owner, Runnable onGranted) {
    Lock lock = requireNonNull(locks.get(new ByteKey(key)));
    if (lock.waiters == null) {
      lock.waiters = new TreeMap<>(GRANT_ORDER);
    }
    Map<Waiter, Runnable> waiters = lock.waiters;
    Waiter waiter = new Waiter(owner, ++lastSequence);
    waiters.put(waiter, onGranted);
    return () -> waiters.remove(waiter);
  }

  @Nullable Owner findHolder(byte[] key) {
    Lock lock = locks.get(new ByteKey(key));
    return lock == null ? null : lock.holder;
  }

  /** Releases the locks of {@code owner}. Beyond the first few thousand, later tasks do so. */
  void releaseAll(Owner owner) {
    List<byte[]> keys = owner.keys;
    owner.keys = new ArrayList<>();
    owner.keyBytes = 0;
    releaseFrom(keys, 0);
  }

  private void releaseFrom(List<byte[]> keys, int startIndex) {
    int endIndex = Math.min(keys.size(), startIndex + MAX_RELEASES_PER_STEP);
    for (byte[] key : keys.subList(startIndex, endIndex)) {
      locks.computeIfPresent(new ByteKey(key), (_, lock) -> passToNextWaiter(key, lock));
    }
    if (endIndex < keys.size()) {
      scheduleStep.accept(() -> releaseFrom(keys, endIndex));
    }
  }

  int getCount() {
    return locks.size();
  }

  private static @Nullable Lock passToNextWaiter(byte[] key, Lock lock) {
    Map.Entry<Waiter, Runnable> next = lock.waiters == null ? null : lock.waiters.pollFirstEntry();
    if (next == null) {
      return null;
    }
    lock.holder = next.getKey().owner();
    lock.holder.addKey(key);
    next.getValue().run();
    return lock;
  }
}
