package io.cellgate.router.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.catalog.NamedLockStore;
import io.cellgate.sql.catalog.NamedLockStore.Change;
import io.cellgate.sql.catalog.NamedLockStore.Holder;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The locks that one connection holds through GET_LOCK. If it cannot renew one, it closes the
 * connection before anyone else can take that lock: a client knows that its locks end with it.
 */
final class NamedLocks {
  private static final int MAX_LOCK_COUNT = 1024;
  private static final long RENEWAL_INTERVAL_NANOS = NamedLockStore.LEASE.toNanos() / 10;

  /** The rest of the lease is for differences between clocks, and for a commit in flight. */
  private static final long VALIDITY_NANOS = NamedLockStore.LEASE.toNanos() * 2 / 3;

  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final Callback<Optional<Holder>> IGNORE = Callback.of(_ -> {}, _ -> {});

  private final SessionState state;
  private final Map<String, HeldLock> locks = new HashMap<>(0);
  private Cancellable renewalTimer = Cancellable.NONE;
  private Cancellable runningAcquisition = Cancellable.NONE;

  private static final class HeldLock {
    private final long ownerId;
    private long depth = 1;
    private long validUntilNanoTime;
    private boolean isRenewing;

    HeldLock(long ownerId, long validUntilNanoTime) {
      this.ownerId = ownerId;
      this.validUntilNanoTime = validUntilNanoTime;
    }
  }

  NamedLocks(SessionState state) {
    this.state = state;
  }

  /** Returns whether it got the lock before {@code timeoutNanos} had passed. */
  void acquire(String name, long timeoutNanos, Callback<Boolean> callback) {
    HeldLock held = locks.get(name);
    if (held != null) {
      held.depth++;
      callback.onSuccess(true);
    } else if (locks.size() >= MAX_LOCK_COUNT) {
      throw SqlError.LIMIT_REACHED.toException(
          "A connection can hold at most " + MAX_LOCK_COUNT + " named locks");
    } else {
      tryAcquire(
          name,
          state.loop.loop.getRandom().nextLong(),
          state.loop.loop.nanoTime() + timeoutNanos,
          callback);
    }
  }

  /** Returns false if this connection does not hold the lock. */
  void release(String name, Callback<Boolean> callback) {
    HeldLock held = locks.get(name);
    if (held == null || --held.depth > 0) {
      callback.onSuccess(held != null);
    } else {
      locks.remove(name);
      changeLock(
          name,
          Change.RELEASE,
          held.ownerId,
          Callback.of(_ -> callback.onSuccess(true), callback::onFailure));
    }
  }

  /**
   * Passes on the number of acquisitions that it has undone. A lock that it cannot free expires.
   */
  void releaseAll(LongConsumer onReleased) {
    interruptAcquisition();
    long depthSum = locks.values().stream().mapToLong(held -> held.depth).sum();
    Map<String, HeldLock> released = Map.copyOf(locks);
    locks.clear();
    renewalTimer.cancel();
    if (released.isEmpty()) {
      onReleased.accept(0);
    }
    Set<String> pendingNames = new HashSet<>(released.keySet());
    released.forEach((name, held) -> {
      Runnable onEnd =
          () -> {
            if (pendingNames.remove(name) && pendingNames.isEmpty()) {
              onReleased.accept(depthSum);
            }
          };
      changeLock(
          name, Change.RELEASE, held.ownerId, Callback.of(_ -> onEnd.run(), _ -> onEnd.run()));
    });
  }

  void findHolder(String name, Callback<Optional<Holder>> callback) {
    changeLock(name, Change.NONE, 0, callback);
  }

  void interruptAcquisition() {
    runningAcquisition.cancel();
  }

  /** Closes the connection and returns false if a lock may have expired, as during a pause. */
  boolean checkLeases() {
    if (locks.isEmpty()) {
      return true;
    }
    for (Map.Entry<String, HeldLock> lock : locks.entrySet()) {
      if (state.loop.loop.nanoTime() - lock.getValue().validUntilNanoTime >= 0) {
        closeConnection(lock.getKey());
        return false;
      }
    }
    return true;
  }

  private void tryAcquire(
      String name, long ownerId, long deadlineNanoTime, Callback<Boolean> callback) {
    long startNanoTime = state.loop.loop.nanoTime();
    Consumer<DatabaseException> fail =
        error -> {
          runningAcquisition = Cancellable.NONE;
          changeLock(name, Change.RELEASE, ownerId, IGNORE);
          callback.onFailure(error);
        };
    runningAcquisition =
        changeLock(
            name,
            Change.ACQUIRE,
            ownerId,
            Callback.of(
                holder -> {
                  runningAcquisition = Cancellable.NONE;
                  long nowNanoTime = state.loop.loop.nanoTime();
                  if (state.connection.isClosed()) {
                    fail.accept(createInterruptedError());
                  } else if (!isOwnedBy(holder, ownerId)) {
                    waitAndRetry(
                        deadlineNanoTime - nowNanoTime,
                        () -> tryAcquire(name, ownerId, deadlineNanoTime, callback),
                        callback);
                  } else if (nowNanoTime - startNanoTime > RENEWAL_INTERVAL_NANOS) {
                    // After a failover, too little of the lease is known to be left.
                    tryAcquire(name, ownerId, deadlineNanoTime, callback);
                  } else {
                    locks.put(name, new HeldLock(ownerId, startNanoTime + VALIDITY_NANOS));
                    if (locks.size() == 1) {
                      scheduleRenewal();
                    }
                    callback.onSuccess(true);
                  }
                },
                fail));
  }

  private void waitAndRetry(long remainingNanos, Runnable retry, Callback<Boolean> callback) {
    if (remainingNanos <= 0) {
      callback.onSuccess(false);
      return;
    }
    Cancellable timer =
        state.loop.loop.schedule(Math.min(remainingNanos, POLL_INTERVAL_NANOS), retry);
    runningAcquisition =
        () -> {
          runningAcquisition = Cancellable.NONE;
          timer.cancel();
          callback.onFailure(createInterruptedError());
        };
  }

  private void scheduleRenewal() {
    renewalTimer.cancel();
    renewalTimer =
        state.loop.loop.schedule(
            RENEWAL_INTERVAL_NANOS,
            () -> {
              if (!locks.isEmpty() && checkLeases()) {
                scheduleRenewal();
                Map.copyOf(locks).forEach(this::renewLock);
              }
            });
  }

  private void renewLock(String name, HeldLock held) {
    if (held.isRenewing) {
      return;
    }
    held.isRenewing = true;
    long startNanoTime = state.loop.loop.nanoTime();
    changeLock(
        name,
        Change.RENEW,
        held.ownerId,
        Callback.of(
            holder -> {
              held.isRenewing = false;
              if (isOwnedBy(holder, held.ownerId)) {
                held.validUntilNanoTime = startNanoTime + VALIDITY_NANOS;
              } else if (held.equals(locks.get(name))) {
                closeConnection(name);
              }
            },
            _ -> held.isRenewing = false));
  }

  private void closeConnection(String name) {
    state.connection.closeWithError(
        ClusterError.INTERRUPTED.toException(
            "The connection is closed, because its router could not renew the lock '"
                + name
                + "'"));
  }

  private Cancellable changeLock(
      String name, Change change, long ownerId, Callback<Optional<Holder>> callback) {
    return new NamedLockStore(state.loop.cluster, state.loop.loop)
        .changeLock(
            name, change, ownerId, Integer.toUnsignedLong(state.connection.getId()), callback);
  }

  private static boolean isOwnedBy(Optional<Holder> holder, long ownerId) {
    return holder.isPresent() && holder.get().ownerId() == ownerId;
  }

  private static DatabaseException createInterruptedError() {
    return ClusterError.INTERRUPTED.toException("Query execution was interrupted");
  }
}
