package io.cellgate.router.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.CutOptions;
import io.cellgate.sql.catalog.BuildMonitor;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.CatalogCache;
import io.cellgate.sql.catalog.CatalogCache.Staleness;
import io.cellgate.sql.catalog.DdlExecutor;
<<<<<<< HEAD
import io.cellgate.sql.catalog.UniqueIndexRebuilder;
||||||| 8202c94b
=======
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
>>>>>>> patch
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a router's catalog recent, renews its account lease, and repairs it after data loss. */
final class CatalogRefresher {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogRefresher.class);

<<<<<<< HEAD
  /** Without a fault, a change of accounts on another router arrives within this interval. */
  static final long INTERVAL_NANOS = SECONDS.toNanos(1);
||||||| 8202c94b
  /** Bounds how long this router honours an account that another router dropped or restricted. */
  private static final long INTERVAL_NANOS = SECONDS.toNanos(1);
=======
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(500);
  private static final CutOptions RECENT_CUT = new CutOptions(0, MILLISECONDS.toNanos(500));

  /** A lease of this age has missed a renewal from replicas, so a primary is asked too. */
  private static final long OVERDUE_LEASE_AGE_NANOS = MILLISECONDS.toNanos(1250);
>>>>>>> patch

  private final EventLoop loop;
  private final Cluster cluster;
  private final CatalogCache catalogs;
<<<<<<< HEAD
  private final UniqueIndexRebuilder rebuilder;
||||||| 8202c94b
=======
  private final AccountLease lease;
  private final AtomicBoolean isReadingOnRequest = new AtomicBoolean();
  private final BuildMonitor builds;
>>>>>>> patch
  private boolean isRepairNeeded;
  private boolean isRepairing;
  private volatile boolean isStopped;

  CatalogRefresher(EventLoop loop, Cluster cluster, CatalogCache catalogs, AccountLease lease) {
    this.loop = loop;
    this.cluster = cluster;
    this.catalogs = catalogs;
<<<<<<< HEAD
    this.rebuilder = new UniqueIndexRebuilder(cluster, loop, catalogs);
||||||| 8202c94b
=======
    this.lease = lease;
    this.builds = new BuildMonitor(cluster, loop, catalogs);
>>>>>>> patch
  }

  void start() {
    loop.execute(() -> {
      cluster.addDataLossListener(() -> {
        catalogs.recordDataLoss();
        isRepairNeeded = true;
        repairCatalog();
      });
      refreshCatalog();
    });
  }

  void stop() {
    isStopped = true;
  }

  /** Starts to read the catalog at {@code position}, unless such a read is running. Thread-safe. */
  void requestCatalog(long position) {
    if (isReadingOnRequest.compareAndSet(false, true)) {
      loop.execute(() ->
          catalogs.refreshFromReplicas(
              cluster,
              loop,
              new CutOptions(position, Cluster.MAX_STALENESS_NANOS),
              Callback.of(_ -> isReadingOnRequest.set(false), _ -> isReadingOnRequest.set(false))));
    }
  }

  /** Reads overlap, so that one which waits for a failed shard does not cost the lease. */
  private void refreshCatalog() {
    if (isStopped) {
      return;
    }
    repairCatalog();
<<<<<<< HEAD
    rebuilder.startOverdueRebuilds();
||||||| 8202c94b
=======
    builds.checkBuilds();
    loop.schedule(INTERVAL_NANOS, this::refreshCatalog);
    long startTime = lease.getTime();
    Consumer<Catalog> renewLease = _ -> lease.renewFrom(startTime - RECENT_CUT.maxStalenessNanos());
>>>>>>> patch
    catalogs.refreshFromReplicas(
        cluster,
        loop,
        RECENT_CUT,
        Callback.of(
<<<<<<< HEAD
            _ -> loop.schedule(INTERVAL_NANOS, this::refreshCatalog),
            error -> {
              LOGGER.debug("Periodic catalog refresh failed: {}", error.getMessage());
              loop.schedule(INTERVAL_NANOS, this::refreshCatalog);
            }));
    if (catalogs.getCatalog().hasAccounts()) {
      // Saves writes the wait in AccountFreshness. It is separate, since a failover stalls it.
      catalogs.refreshFromReplicas(
          cluster, loop, Staleness.CURRENT.createCutOptions(), Callback.of(_ -> {}, _ -> {}));
||||||| 8202c94b
            _ -> loop.schedule(INTERVAL_NANOS, this::refreshCatalog),
            error -> {
              LOGGER.debug("Periodic catalog refresh failed: {}", error.getMessage());
              loop.schedule(INTERVAL_NANOS, this::refreshCatalog);
            }));
=======
            renewLease,
            error -> LOGGER.debug("Periodic catalog refresh failed: {}", error.getMessage())));
    if (lease.getAgeNanos() > OVERDUE_LEASE_AGE_NANOS) {
      catalogs.readFromPrimary(cluster, loop, _ -> lease.renewFrom(startTime), () -> {});
>>>>>>> patch
    }
  }

  /** A repair needs every shard's primary, so one that fails is repeated with each refresh. */
  private void repairCatalog() {
    if (!isRepairNeeded || isRepairing) {
      return;
    }
    isRepairNeeded = false;
    isRepairing = true;
    new DdlExecutor(cluster, loop, catalogs)
        .repairCatalog(
            Callback.of(
                _ -> isRepairing = false,
                error -> {
                  LOGGER.warn("Cannot compare the shards' catalogs yet: {}", error.getMessage());
                  isRepairing = false;
                  isRepairNeeded = true;
                }));
  }
}
