package io.cellgate.router.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.router.cluster.ClusterClient;
import io.cellgate.sql.catalog.NamedLockStore;
import io.cellgate.sql.catalog.NamedLockStore.Change;
import io.cellgate.sql.catalog.NamedLockStore.Holder;
import io.cellgate.sql.catalog.NamedLockStore.Owner;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One call of GET_LOCK. It polls the lock, and has one operation of the store running at a time.
 */
final class LockAcquisition implements Cancellable {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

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

  /** Each attempt has a new id, since an earlier one may have expired and been fenced. */
  void start() {
    tryAcquire(
        new Owner(
            loop.getRandom().nextLong(),
            sessionId,
            Integer.toUnsignedLong(state.connection.getId())));
  }

  @Override
  public void cancel() {
    isCancelled = true;
    runningOperation.cancel();
  }

  private void tryAcquire(Owner owner) {
    long startTime = locks.getProofTime();
    Consumer<DatabaseException> onFailure =
        error -> {
          store.changeLock(name, Change.RELEASE, owner, Callback.of(_ -> {}, _ -> {}));
          failCall(error);
        };
    Consumer<Optional<Holder>> onHolder =
        holder -> {
          if (isCancelled || state.connection.isClosed()) {
            onFailure.accept(ClusterClient.createInterruptedError());
          } else if (!NamedLocks.isOwnedBy(holder, owner)) {
            waitForHolder();
          } else if (locks.getProofTime() - startTime > NamedLocks.RENEWAL_INTERVAL_NANOS) {
            // After a failover, too little of the lease is known to be left.
            tryAcquire(owner);
          } else {
            locks.addLock(name, owner, startTime);
            endWait(() -> callback.onSuccess(true));
          }
        };
    runningOperation =
        store.changeLock(name, Change.ACQUIRE, owner, Callback.of(onHolder, onFailure));
  }

  private void waitForHolder() {
    long remainingNanos = deadlineNanoTime - loop.nanoTime();
    if (remainingNanos <= 0) {
      endWait(() -> callback.onSuccess(false));
    } else if (hasBegunWait || locks.isEmpty()) {
      loop.schedule(Math.min(remainingNanos, POLL_INTERVAL_NANOS), this::retryUnlessCancelled);
    } else {
      // Only a connection that holds a lock can be part of a deadlock.
      hasBegunWait = true;
      runningOperation =
          store.beginWait(sessionId, name, Callback.of(_ -> waitForHolder(), this::failCall));
    }
  }

  private void retryUnlessCancelled() {
    if (isCancelled) {
      failCall(ClusterClient.createInterruptedError());
    } else {
      start();
    }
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
