package io.cellgate.router.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Cluster;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.CatalogCache;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads the newest accounts for the logins of one event loop that the cached catalog refuses. The
 * logins share reads, so wrong passwords cost the primaries at most one read per interval. Each
 * gets a read that started after it, so a new password works at once on every router.
 */
final class AccountRefresher {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  private final EventLoop loop;
  private final Cluster cluster;
  private final CatalogCache catalogs;

  /** Each belongs to one connection, which bounds the list. */
  private final List<Callback<Catalog>> waiting = new ArrayList<>();

  private boolean isThrottled;

  AccountRefresher(EventLoop loop, Cluster cluster, CatalogCache catalogs) {
    this.loop = loop;
    this.cluster = cluster;
    this.catalogs = catalogs;
  }

  void refreshAccounts(Callback<Catalog> callback) {
    waiting.add(callback);
    if (!isThrottled) {
      startRead();
    }
  }

  private void startRead() {
    isThrottled = !waiting.isEmpty();
    if (isThrottled) {
      List<Callback<Catalog>> callbacks = List.copyOf(waiting);
      waiting.clear();
      loop.schedule(INTERVAL_NANOS, this::startRead);
      catalogs.refresh(
          cluster,
          loop,
          Callback.of(
              catalog -> callbacks.forEach(callback -> callback.onSuccess(catalog)),
              error -> callbacks.forEach(callback -> callback.onFailure(error))));
    }
  }
}
