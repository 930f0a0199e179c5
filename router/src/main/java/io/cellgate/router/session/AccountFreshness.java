package io.cellgate.router.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Cluster;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.CatalogCache;
import io.cellgate.sql.catalog.CatalogCache.Staleness;
import io.cellgate.sql.catalog.ClusterTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes the requests of one event loop wait while the router's last catalog read of a given {@link
 * Staleness} is too old to authorize them, as after a pause or a partition. They share their reads.
 * A suspended machine underestimates that age until another host replies (journal/second-host.md).
 */
final class AccountFreshness {
  private static final long MAX_AGE_NANOS = SECONDS.toNanos(2);

  /** How long after a change the previous accounts can still authorize a request. */
  static final long MAX_LAG_NANOS = MAX_AGE_NANOS + Cluster.MAX_STALENESS_NANOS;

  /** The periodic refresh is overdue. A request starts another read, and does not wait for it. */
  private static final long REFRESH_AGE_NANOS =
      CatalogRefresher.INTERVAL_NANOS + MILLISECONDS.toNanos(250);

  /** Each read goes to a random shard, so one in a failover costs only this interval. */
  private static final long READ_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  /** It outlasts a failover. */
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);

  /** Bounds the reads of single accounts in each interval, which pile up if no shard answers. */
  private static final int MAX_ACCOUNT_READS = 16;

  private static final class Waiter {
    private final String user;
    private final long arrivalNanoTime;
    private final Callback<Catalog> callback;

    /** The latest {@link ClusterTime#proofTime} of the arrival; null before the clock check. */
    private @Nullable Long arrivalProofTime;

    Waiter(String user, long arrivalNanoTime, Callback<Catalog> callback) {
      this.user = user;
      this.arrivalNanoTime = arrivalNanoTime;
      this.callback = callback;
    }
  }

  private final EventLoop loop;
  private final Cluster cluster;
  private final CatalogCache catalogs;
  private final Staleness staleness;

  /** A connection has at most two: for its command and for its login. */
  private final Set<Waiter> waiters = new LinkedHashSet<>();

  /** The accounts whose requests have found the last read overdue. */
  private final Set<String> overdueUsers = new LinkedHashSet<>();

  private boolean isThrottled;
  private boolean readsPrimaryNext;

  AccountFreshness(EventLoop loop, Cluster cluster, CatalogCache catalogs, Staleness staleness) {
    this.loop = loop;
    this.cluster = cluster;
    this.catalogs = catalogs;
    this.staleness = staleness;
  }

  /**
   * Returns for how long the cached account {@code user} may still authorize requests, by this
   * host's clock alone. It is negative if that time has passed.
   */
  long checkRemainingNanos(String user) {
    return checkRemainingNanos(user, cluster.getMissedNanos());
  }

  /** {@code missedNanos} is the present {@link Cluster#getMissedNanos}. */
  long checkRemainingNanos(String user, long missedNanos) {
    ClusterTime now = new ClusterTime(loop.nanoTime() + missedNanos, cluster.chooseCut(0));
    long ageNanos = computeAgeNanos(catalogs.getLastReadStart(staleness), now);
    if (ageNanos > REFRESH_AGE_NANOS) {
      ageNanos = getAgeNanos(user, now);
    }
    if (ageNanos > REFRESH_AGE_NANOS) {
      overdueUsers.add(user);
      startRead();
    }
    return MAX_AGE_NANOS - ageNanos;
  }

  /**
   * Runs {@code callback} in a later task, once the accounts are fresh for the present instant, by
   * the clock of another host too.
   */
  Cancellable awaitAccounts(String user, Callback<Catalog> callback) {
    Waiter waiter = new Waiter(user, loop.nanoTime(), callback);
    waiters.add(waiter);
    checkRemainingNanos(user);
    loop.execute(() -> checkClock(waiter));
    return () -> waiters.remove(waiter);
  }

  private void checkClock(Waiter waiter) {
    cluster.checkClock(isCurrent -> {
      if (!waiters.contains(waiter)) {
        return;
      }
      if (isCurrent) {
        waiter.arrivalProofTime = waiter.arrivalNanoTime + cluster.getMissedNanos();
      } else {
        checkClock(waiter);
      }
      if (hasFreshAccount(waiter)) {
        waiters.remove(waiter);
        waiter.callback.onSuccess(catalogs.getCatalog());
      } else {
        startRead();
      }
    });
  }

  private long getAgeNanos(String user, ClusterTime time) {
    return Math.min(
        computeAgeNanos(catalogs.getLastReadStart(staleness), time),
        computeAgeNanos(catalogs.getLastConfirmationStart(user), time));
  }

  private static long computeAgeNanos(@Nullable ClusterTime readStart, ClusterTime time) {
    return readStart == null ? Long.MAX_VALUE : time.getNanosSince(readStart);
  }

  private void startRead() {
    if (!isThrottled) {
      isThrottled = true;
      loop.execute(this::readCatalog);
      loop.execute(this::confirmAccounts);
      loop.schedule(READ_INTERVAL_NANOS, this::checkWaiters);
    }
  }

  private void readCatalog() {
    long startNanoTime = loop.nanoTime();
    Consumer<Catalog> onCatalog =
        _ -> {
          readsPrimaryNext = false;
          resumeWaiters();
        };
    Consumer<DatabaseException> onFailure =
        error -> {
          // The waiters' own reads would be refused at once too.
          if (staleness == Staleness.REPLICA_READ
              && !CatalogCache.hasUsableReplica(cluster, loop)) {
            resumeWaiters();
            finishWaiters(
                waiter -> startNanoTime - waiter.arrivalNanoTime >= 0,
                callback -> callback.onFailure(error));
          }
        };
    if (staleness == Staleness.REPLICA_READ && !waiters.isEmpty()) {
      // Just after a pause, the cache accepts only this read.
      catalogs.refreshFromReplicas(
          cluster, loop, Staleness.CURRENT.createCutOptions(), Callback.of(onCatalog, _ -> {}));
    }
    // A local replica answers sooner, but a write must not depend on one.
    boolean readsPrimary = readsPrimaryNext;
    readsPrimaryNext = staleness == Staleness.CURRENT && !readsPrimary;
    if (readsPrimary) {
      catalogs.readFromPrimary(cluster, loop, onCatalog, () -> {});
    } else {
      catalogs.refreshFromReplicas(
          cluster, loop, staleness.createCutOptions(), Callback.of(onCatalog, onFailure));
    }
  }

  /** DDL in doubt blocks the catalog on every shard, for as long as one of them has no quorum. */
  private void confirmAccounts() {
    waiters.forEach(waiter -> overdueUsers.add(waiter.user));
    List<String> users = new ArrayList<>(overdueUsers);
    overdueUsers.clear();
    Collections.shuffle(users, loop.getRandom());
    users.stream()
        .limit(MAX_ACCOUNT_READS)
        .forEach(user -> catalogs.confirmAccount(cluster, loop, user, this::resumeWaiters));
  }

  private void checkWaiters() {
    isThrottled = false;
    resumeWaiters();
    long now = loop.nanoTime();
    finishWaiters(
        waiter -> now - waiter.arrivalNanoTime > TIMEOUT_NANOS,
        callback -> callback.onFailure(createTimeoutError()));
    if (!waiters.isEmpty()) {
      startRead();
    }
  }

  private void resumeWaiters() {
    finishWaiters(this::hasFreshAccount, callback -> callback.onSuccess(catalogs.getCatalog()));
  }

  private boolean hasFreshAccount(Waiter waiter) {
    // A waiter will read at the present cut, which may have jumped since its arrival.
    return waiter.arrivalProofTime != null
        && getAgeNanos(waiter.user, new ClusterTime(waiter.arrivalProofTime, cluster.chooseCut(0)))
            <= MAX_AGE_NANOS;
  }

  private void finishWaiters(Predicate<Waiter> isFinished, Consumer<Callback<Catalog>> finish) {
    for (Waiter waiter : waiters.stream().filter(isFinished).toList()) {
      // The callback of an earlier waiter can cancel this one.
      if (waiters.remove(waiter)) {
        finish.accept(waiter.callback);
      }
    }
  }

  private DatabaseException createTimeoutError() {
    return staleness == Staleness.CURRENT
        ? ClusterError.NO_PRIMARY.toException(
            "Refused: no primary is reachable to check the account's rights; nothing was written")
        : ClusterError.NOT_FRESH.toException(
            "Refused: no reachable replica is fresh enough to check the account's rights");
  }
}
