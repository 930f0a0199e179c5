package io.cellgate.router.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.router.cluster.ClusterClient;
import io.cellgate.sql.catalog.NamedLockStore;
import io.cellgate.sql.catalog.NamedLockStore.Change;
import io.cellgate.sql.catalog.NamedLockStore.LockState;
import io.cellgate.sql.catalog.NamedLockStore.Owner;
import java.util.function.Consumer;

/**
 * One call of GET_LOCK. It polls the lock, and has one operation of the store running at a time.
 */
final class LockAcquisition implements Cancellable {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** Other calls lock the key of a free lock too, and a failed router until a node notices that. */
  private static final long MIN_KEY_WAIT_NANOS = SECONDS.toNanos(5);

  private final SessionState state;
  private final NamedLocks locks;
  private final EventLoop loop;
  private final NamedLockStore store;
  private final long sessionId;
  private final String name;
  private final long deadlineNanoTime;
  private final Callback<Boolean> callback;
  private Cancellable runningOperation = Cancellable.NONE;
  private boolean isCancelled;
  private boolean hasBegunWait;

  /** {@code callback} gets whether the lock was taken within {@code timeoutNanos}. */
  LockAcquisition(
      SessionState state,
      long sessionId,
      String name,
      long timeoutNanos,
      Callback<Boolean> callback) {
    this.state = state;
    this.locks = state.namedLocks;
    this.loop = state.loop.loop;
    this.store = locks.getStore();
    this.sessionId = sessionId;
    this.name = name;
    this.deadlineNanoTime = loop.nanoTime() + timeoutNanos;
    this.callback = callback;
  }

  /**
   * An attempt locks the key for a round trip, so a router runs one at a time for each name. The
   * queue on the key, in which renewals wait too, then does not grow with the number of waiters.
   */
  void start() {
    if (!tryStartAttempt()) {
      pollLock();
    }
  }

  @Override
  public void cancel() {
    isCancelled = true;
    runningOperation.cancel();
  }

  /** Each attempt has a new id, since an earlier one may have expired and been fenced. */
  private boolean tryStartAttempt() {
    if (!state.server.namesInAcquisition.add(name)) {
      return false;
    }
    tryAcquire(
        new Owner(
            loop.getRandom().nextLong(),
            sessionId,
            Integer.toUnsignedLong(state.connection.getId())));
    return true;
  }

  private void pollLock() {
    if (isInterrupted()) {
      failCall(ClusterClient.createInterruptedError());
      return;
    }
    Consumer<LockState> onState =
        lock -> {
          if (isInterrupted()) {
            failCall(ClusterClient.createInterruptedError());
          } else if (lock.holder().isPresent()) {
            waitForHolder();
          } else if (!tryStartAttempt()) {
            // The other attempt can fail, so the timeout does not end the call yet.
            loop.schedule(POLL_INTERVAL_NANOS, this::pollLock);
          }
        };
    runningOperation =
        getStoreUntilDeadline()
            .findHolder(name, Callback.of(onState, error -> retryOrFail(error, this::pollLock)));
  }

  private void tryAcquire(Owner owner) {
    long startTime = locks.getProofTime();
    Consumer<DatabaseException> onFailure =
        error -> {
          state.server.namesInAcquisition.remove(name);
          store.changeLock(name, Change.RELEASE, owner, Callback.of(_ -> {}, _ -> {}));
          retryOrFail(error, this::pollLock);
        };
    Consumer<LockState> onState =
        lock -> {
          if (isInterrupted()) {
            onFailure.accept(ClusterClient.createInterruptedError());
          } else if (!lock.isOwnedBy(owner)) {
            state.server.namesInAcquisition.remove(name);
            waitForHolder();
          } else if (locks.getProofTime() - startTime > NamedLocks.VALIDITY_NANOS / 2) {
            // After a failover, too little of the lease is known to be left.
            tryAcquire(owner);
          } else {
            state.server.namesInAcquisition.remove(name);
            state.transaction.coverPosition(lock.position());
            locks.addLock(name, owner, startTime);
            endWait(() -> callback.onSuccess(true));
          }
        };
    runningOperation =
        getStoreUntilDeadline()
            .changeLock(name, Change.ACQUIRE, owner, Callback.of(onState, onFailure));
  }

  private NamedLockStore getStoreUntilDeadline() {
    return store.limitWaits(Math.max(MIN_KEY_WAIT_NANOS, deadlineNanoTime - loop.nanoTime()));
  }

  /** The lock counts as held while its key or its fence is, as by a commit that is undecided. */
  private void retryOrFail(DatabaseException error, Runnable retry) {
    if (!error.hasCode(ClusterError.LOCK_WAIT_TIMEOUT)) {
      failCall(error);
    } else if (isInterrupted()) {
      failCall(ClusterClient.createInterruptedError());
    } else if (deadlineNanoTime - loop.nanoTime() <= 0) {
      endWait(() -> callback.onSuccess(false));
    } else {
      retry.run();
    }
  }

  private boolean isInterrupted() {
    return isCancelled || state.connection.isClosed();
  }

  private void waitForHolder() {
    long remainingNanos = deadlineNanoTime - loop.nanoTime();
    if (remainingNanos <= 0) {
      endWait(() -> callback.onSuccess(false));
    } else if (hasBegunWait || locks.isEmpty()) {
      loop.schedule(Math.min(remainingNanos, POLL_INTERVAL_NANOS), this::pollLock);
    } else {
      // Only a connection that holds a lock can be part of a deadlock.
      beginWait();
    }
  }

  private void beginWait() {
    hasBegunWait = true;
    runningOperation =
        getStoreUntilDeadline()
            .beginWait(
                sessionId,
                name,
                Callback.of(_ -> waitForHolder(), error -> retryOrFail(error, this::beginWait)));
  }

  private void failCall(DatabaseException error) {
    endWait(() -> callback.onFailure(error));
  }

  /** A wait that outlasted its call would give other connections false deadlocks. */
  private void endWait(Runnable respond) {
    if (!hasBegunWait) {
      respond.run();
      return;
    }
    store.endWait(
        sessionId,
        Callback.of(
            _ -> respond.run(),
            _ ->
                locks.closeConnection(
                    ClusterError.INTERRUPTED,
                    "its router could not end its wait for '" + name + "'")));
  }
}
