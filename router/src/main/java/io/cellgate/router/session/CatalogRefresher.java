package io.cellgate.router.session;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.CutOptions;
import io.cellgate.sql.catalog.CatalogCache;
import io.cellgate.sql.catalog.CatalogCache.Staleness;
import io.cellgate.sql.catalog.DamagedIndexRebuilder;
import io.cellgate.sql.catalog.DdlExecutor;
import io.cellgate.sql.catalog.SchemaJobMonitor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a router's catalog recent, resumes abandoned index builds, and repairs it after data loss.
 */
final class CatalogRefresher {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogRefresher.class);

  /** Without a fault, a change of accounts on another router arrives within this interval. */
  static final long INTERVAL_NANOS = SECONDS.toNanos(1);

  private final EventLoop loop;
  private final Cluster cluster;
  private final CatalogCache catalogs;
  private final DamagedIndexRebuilder rebuilder;
  private final AtomicBoolean isReadingOnRequest = new AtomicBoolean();
  private final SchemaJobMonitor jobs;
  private final PrivateTables privateTables;
  private boolean isRepairNeeded;
  private boolean isRepairing;
  private volatile boolean isStopped;

  CatalogRefresher(
      EventLoop loop, Cluster cluster, CatalogCache catalogs, PrivateTables privateTables) {
    this.privateTables = privateTables;
    this.loop = loop;
    this.cluster = cluster;
    this.catalogs = catalogs;
    this.rebuilder = new DamagedIndexRebuilder(cluster, loop, catalogs);
    this.jobs = new SchemaJobMonitor(cluster, loop, catalogs);
  }

  void start() {
    loop.execute(() -> {
      cluster.addDataLossListener(() -> {
        catalogs.recordDataLoss();
        isRepairNeeded = true;
        repairCatalog();
      });
      refreshCatalog();
      schedulePriorCatalog();
    });
  }

  /** DDL in doubt blocks each read of the catalog, without which a new router serves no shard. */
  private void schedulePriorCatalog() {
    loop.schedule(
        INTERVAL_NANOS,
        () -> {
          if (!isStopped
              && catalogs.getLastReadStart(Staleness.REPLICA_READ) == null
              && catalogs.getCatalog().getGeneration() == 0) {
            catalogs.loadPriorCatalog(cluster, loop, this::schedulePriorCatalog);
          }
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

  private void refreshCatalog() {
    if (isStopped) {
      return;
    }
    repairCatalog();
    rebuilder.startOverdueRebuilds();
    jobs.checkJobs();
    privateTables.dropReleasedTables(cluster, loop, catalogs);
    catalogs.refreshFromReplicas(
        cluster,
        loop,
        Callback.of(
            _ -> loop.schedule(INTERVAL_NANOS, this::refreshCatalog),
            error -> {
              LOGGER.debug("Periodic catalog refresh failed: {}", error.getMessage());
              loop.schedule(INTERVAL_NANOS, this::refreshCatalog);
            }));
    if (catalogs.getCatalog().hasAccounts()) {
      // Saves writes the wait in AccountFreshness. It is separate, since a failover stalls it.
      catalogs.refreshFromReplicas(
          cluster, loop, Staleness.CURRENT.createCutOptions(), Callback.of(_ -> {}, _ -> {}));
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
