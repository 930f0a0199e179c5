package io.cellgate.router.session;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.Footprint;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.Transaction;
import io.cellgate.router.cluster.ClusterClient;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.AccessLevel;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.catalog.ClusterTime;
import io.cellgate.sql.catalog.DdlChecks;
import io.cellgate.sql.catalog.DdlExecutor;
import io.cellgate.sql.catalog.DdlResult;
import io.cellgate.sql.catalog.NamedLockStore;
import io.cellgate.sql.catalog.NamedLockStore.Change;
import io.cellgate.sql.catalog.NamedLockStore.Holder;
import io.cellgate.sql.catalog.NamedLockStore.LockState;
import io.cellgate.sql.catalog.NamedLockStore.Owner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The locks that one connection holds through GET_LOCK. If it cannot renew one, it closes the
 * connection before anyone else can take that lock: a client knows that its locks end with it.
 */
final class NamedLocks {
  private static final int MAX_LOCK_COUNT = 1024;
  private static final long RENEWAL_INTERVAL_NANOS = NamedLockStore.LEASE.toNanos() / 10;

  /** The rest of the lease is for differences between clocks, and for a commit in flight. */
  static final long VALIDITY_NANOS = NamedLockStore.LEASE.toNanos() * 2 / 3;

  private final SessionState state;
  private final long sessionId;
  private final Map<String, HeldLock> locks = new HashMap<>(0);
  private Cancellable renewalTimer = Cancellable.NONE;
  private @Nullable LockAcquisition runningAcquisition;
  private boolean isDdlRunning;
  private int runningRenewalCount;

  private static final class HeldLock {
    private final Owner owner;
    private long depth = 1;
    private long validUntilTime;
    private boolean isRenewing;

    /** The last transaction that has locked the fence key. */
    private @Nullable Transaction fencedTransaction;

    /** The last one that has requested that key. If its batch failed, it can hold it or not. */
    private @Nullable Transaction requestingTransaction;

    HeldLock(Owner owner, long validUntilTime) {
      this.owner = owner;
      this.validUntilTime = validUntilTime;
    }
  }

  private final class DdlFence implements DdlExecutor.Fence {
    @Override
    public void fenceTransaction(Transaction transaction, Callback<Boolean> callback) {
      NamedLocks.this.fenceTransaction(transaction, callback);
    }

    @Override
    public void recordJob(
        Transaction transaction, NamedLockStore.StartedJob job, Callback<Boolean> callback) {
      Map<String, Owner> ownersByName = new HashMap<>();
      locks.forEach((name, held) -> ownersByName.put(name, held.owner));
      getStore().recordJob(transaction, ownersByName, job, callback);
    }
  }

  NamedLocks(SessionState state) {
    this.state = state;
    this.sessionId = state.loop.loop.getRandom().nextLong();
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
      LockAcquisition acquisition =
          new LockAcquisition(
              state,
              sessionId,
              name,
              timeoutNanos,
              Callback.of(
                  isAcquired -> {
                    runningAcquisition = null;
                    callback.onSuccess(isAcquired);
                  },
                  error -> {
                    runningAcquisition = null;
                    callback.onFailure(error);
                  }));
      runningAcquisition = acquisition;
      acquisition.start();
    }
  }

  /** Returns false if this connection does not hold the lock. */
  void release(String name, Callback<Boolean> callback) {
    HeldLock held = locks.get(name);
    if (held == null || --held.depth > 0) {
      callback.onSuccess(held != null);
    } else {
      locks.remove(name);
      releaseLock(name, held, Callback.of(_ -> callback.onSuccess(true), callback::onFailure));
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
      releaseLock(name, held, Callback.of(_ -> onEnd.run(), _ -> onEnd.run()));
    });
  }

  /** DDL outlasts its connection, so the locks do too, until it has ended. */
  void releaseAfterClose() {
    if (!isDdlRunning) {
      releaseAll(_ -> {});
    }
  }

  /** Runs DDL that commits before any other connection takes one of the locks, or never. */
  Cancellable executeDdl(
      DdlStatement statement,
      @Nullable String database,
      DdlChecks checks,
      Callback<DdlResult> callback) {
    isDdlRunning = true;
    Runnable finish =
        () -> {
          isDdlRunning = false;
          if (state.connection.isClosed()) {
            releaseAfterClose();
          }
        };
    return new DdlExecutor(state.loop.cluster, state.loop.loop, state.server.catalogs)
        .execute(
            statement,
            database,
            state.getUser(),
            checks,
            // Only DDL on private tables runs beside a transaction, which can hold the fence keys.
            locks.isEmpty() || state.transaction.isOpen() ? DdlExecutor.Fence.NONE : new DdlFence(),
            Callback.of(
                result -> {
                  finish.run();
                  callback.onSuccess(result);
                },
                error -> {
                  finish.run();
                  callback.onFailure(error);
                }));
  }

  /** Waits for a commit that is in flight or has an unknown outcome, but not for itself. */
  private void releaseLock(String name, HeldLock held, Callback<LockState> callback) {
    boolean isInTransaction = held.fencedTransaction != null && held.fencedTransaction.isActive();
    getStore()
        .changeLock(
            name,
            isInTransaction ? Change.RELEASE_IN_TRANSACTION : Change.RELEASE,
            held.owner,
            callback);
  }

  /** The connection's later reads include the commits of all earlier holders. */
  void findHolder(String name, Callback<Optional<Holder>> callback) {
    Consumer<LockState> respond =
        lock -> {
          state.transaction.coverPosition(lock.position());
          callback.onSuccess(lock.holder());
        };
    getStore().findHolder(name, Callback.of(respond, callback::onFailure));
  }

  boolean isAcquiring() {
    return runningAcquisition != null;
  }

  void interruptAcquisition() {
    if (runningAcquisition != null) {
      runningAcquisition.cancel();
    }
  }

  /** Closes the connection and returns false if a lock may have expired, as during a pause. */
  boolean checkLeases() {
    return locks.isEmpty() || checkLeases(ClusterError.INTERRUPTED);
  }

  /**
   * Runs {@code callback} once the clock of another host agrees that no lock has expired, or at
   * once if there is none. Otherwise the connection is closed.
   */
  void confirmLeases(Callback<Boolean> callback) {
    if (locks.isEmpty()) {
      callback.onSuccess(true);
      return;
    }
    state.loop.cluster.checkClock(isCurrent -> {
      if (!checkLeases()) {
        return;
      }
      if (isCurrent) {
        callback.onSuccess(true);
      } else {
        confirmLeases(callback);
      }
    });
  }

  /** Returns for how long all locks stay valid, by this host's clock alone. */
  long getRemainingNanos() {
    long now = getProofTime();
    return locks.values().stream()
        .mapToLong(held -> held.validUntilTime - now)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private boolean checkLeases(ClusterError code) {
    for (Map.Entry<String, HeldLock> lock : locks.entrySet()) {
      if (getProofTime() - lock.getValue().validUntilTime >= 0) {
        closeAfterExpiry(code, lock.getKey());
        return false;
      }
    }
    return true;
  }

  boolean isEmpty() {
    return locks.isEmpty();
  }

  /** See {@link SessionState#isMovable}. */
  boolean isMovable() {
    return locks.isEmpty() && !isDdlRunning && runningRenewalCount == 0;
  }

  /** Cancels the timer that remains after the release of the last lock. */
  void cancelRenewals() {
    renewalTimer.cancel();
  }

  /** {@code leaseStartTime} is the {@link #getProofTime} before the acquisition was sent. */
  void addLock(String name, Owner owner, long leaseStartTime) {
    locks.put(name, new HeldLock(owner, leaseStartTime + VALIDITY_NANOS));
    if (locks.size() == 1) {
      scheduleRenewal();
    }
  }

  boolean needsFence(Transaction transaction) {
    return !locks.isEmpty()
        && locks.values().stream().anyMatch(held -> !transaction.equals(held.fencedTransaction));
  }

  /**
   * Makes {@code transaction} commit before any other connection takes one of the locks, or never.
   * {@link #checkLeases} cannot, since the router can pause after it, and a request can be delayed.
   */
  void fenceTransaction(Transaction transaction, Callback<Boolean> callback) {
    lockFenceKeys(transaction, new HashMap<>(locks), callback);
  }

  /**
   * Repeats the open transaction's failed fence of the locks that {@code isReleased} selects. Their
   * release could otherwise neither wait for the fence key nor skip it.
   */
  void completeFence(Predicate<String> isReleased, Callback<Boolean> callback) {
    Map<String, HeldLock> undecided = new HashMap<>();
    Transaction transaction = null;
    for (Map.Entry<String, HeldLock> lock : locks.entrySet()) {
      Transaction requester = lock.getValue().requestingTransaction;
      if (isReleased.test(lock.getKey())
          && requester != null
          && requester.isActive()
          && !requester.equals(lock.getValue().fencedTransaction)) {
        undecided.put(lock.getKey(), lock.getValue());
        transaction = requester;
      }
    }
    if (transaction == null) {
      callback.onSuccess(true);
    } else {
      transaction.beginStatement(Footprint.LOCK);
      lockFenceKeys(transaction, undecided, callback);
    }
  }

  private void lockFenceKeys(
      Transaction transaction, Map<String, HeldLock> locksByName, Callback<Boolean> callback) {
    List<ShardRequest> requests = new ArrayList<>();
    locksByName.forEach((name, held) -> {
      held.requestingTransaction = transaction;
      requests.add(getStore().createFenceRequest(name, held.owner));
    });
    Consumer<List<Page>> onPages =
        pages -> {
          if (pages.stream().allMatch(page -> page.output().length == 0)) {
            locksByName.values().forEach(held -> held.fencedTransaction = transaction);
            callback.onSuccess(true);
          } else {
            closeConnection(
                ClusterError.INTERRUPTED, "another connection has taken one of its named locks");
            callback.onFailure(ClusterClient.createInterruptedError());
          }
        };
    transaction.execute(requests, Callback.of(onPages, callback::onFailure));
  }

  /** Returns the monotonic time, including what it missed while the machine was suspended. */
  long getProofTime() {
    return ClusterTime.getCurrent(state.loop.cluster, state.loop.loop).proofTime();
  }

  /** A commit can be in flight at any renewal, so its error must not deny that commit. */
  private void scheduleRenewal() {
    renewalTimer.cancel();
    renewalTimer =
        state.loop.loop.schedule(
            RENEWAL_INTERVAL_NANOS,
            () -> {
              if (!locks.isEmpty() && !state.hasAccess(AccessLevel.READ_ONLY)) {
                closeConnection(
                    ClusterError.OUTCOME_UNKNOWN,
                    "its account has lost the right to hold named locks");
              } else if (!locks.isEmpty() && checkLeases(ClusterError.OUTCOME_UNKNOWN)) {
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
    runningRenewalCount++;
    Runnable finishRenewal =
        () -> {
          held.isRenewing = false;
          runningRenewalCount--;
        };
    long startTime = getProofTime();
    getStore()
        .changeLock(
            name,
            Change.RENEW,
            held.owner,
            Callback.of(
                lock -> {
                  finishRenewal.run();
                  if (lock.isOwnedBy(held.owner)) {
                    held.validUntilTime = startTime + VALIDITY_NANOS;
                  } else if (held.equals(locks.get(name))) {
                    closeAfterExpiry(ClusterError.OUTCOME_UNKNOWN, name);
                  }
                },
                _ -> finishRenewal.run()));
  }

  private void closeAfterExpiry(ClusterError code, String name) {
    closeConnection(code, "its router could not renew the lock '" + name + "'");
  }

  void closeConnection(ClusterError code, String reason) {
    state.connection.closeWithError(
        code.toException("The connection is closed, because " + reason));
  }

  NamedLockStore getStore() {
    return new NamedLockStore(
        state.loop.cluster, state.loop.loop, state.server.catalogs, state.getObservedPosition());
  }
}
