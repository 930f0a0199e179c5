package io.cellgate.router.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Cluster;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.CatalogCache;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Reads the newest accounts for the logins of one event loop that the cached catalog refuses. The
 * logins share reads, so wrong passwords cost the primaries at most one read per interval. Each
 * gets a read that started after it, so a new password works at once on every router.
 */
final class AccountRefresher {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  private record Login(Predicate<Catalog> isAccepted, Callback<Boolean> callback) {}

  private final EventLoop loop;
  private final Cluster cluster;
  private final CatalogCache catalogs;

  /** Each belongs to one connection, which bounds the list. */
  private final List<Login> waiting = new ArrayList<>();

  private boolean isThrottled;

  AccountRefresher(EventLoop loop, Cluster cluster, CatalogCache catalogs) {
    this.loop = loop;
    this.cluster = cluster;
    this.catalogs = catalogs;
  }

  void checkLogin(Predicate<Catalog> isAccepted, Callback<Boolean> callback) {
    waiting.add(new Login(isAccepted, callback));
    if (!isThrottled) {
      startRead();
    }
  }

  private void startRead() {
    isThrottled = !waiting.isEmpty();
    if (isThrottled) {
      List<Login> logins = List.copyOf(waiting);
      waiting.clear();
      loop.schedule(INTERVAL_NANOS, this::startRead);
      catalogs.refresh(
          cluster,
          loop,
          catalog -> logins.stream().allMatch(login -> login.isAccepted().test(catalog)),
          Callback.of(
              catalog ->
                  logins.forEach(
                      login -> login.callback().onSuccess(login.isAccepted().test(catalog))),
              error -> logins.forEach(login -> finishUnconfirmed(login, error))));
    }
  }

  /** One login that only a primary could refuse must not fail the others that share its read. */
  private void finishUnconfirmed(Login login, DatabaseException error) {
    if (login.isAccepted().test(catalogs.getCatalog())) {
      login.callback().onSuccess(true);
    } else {
      login.callback().onFailure(error);
    }
  }
}
