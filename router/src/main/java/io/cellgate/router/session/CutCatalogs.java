package io.cellgate.router.session;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.sql.catalog.Catalog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The catalogs of named cuts, by position. All connections of a router share one read and one copy
 * of each, for as long as any of them refers to it. Thread-safe.
 */
final class CutCatalogs {
  private final Cache<Long, Catalog> catalogs =
      Caffeine.newBuilder().executor(Runnable::run).weakValues().build();
  private final Map<Long, List<Waiter>> waitersByPosition = new HashMap<>();

  private record Waiter(EventLoop loop, Callback<Catalog> callback) {}

  /**
   * Runs {@code read} unless it has run or is running, and then {@code callback} on {@code loop}.
   */
  void getCatalog(
      long position, EventLoop loop, Consumer<Callback<Catalog>> read, Callback<Catalog> callback) {
    Catalog cached;
    boolean isFirstWaiter = false;
    synchronized (this) {
      cached = catalogs.getIfPresent(position);
      if (cached == null) {
        List<Waiter> waiters = waitersByPosition.computeIfAbsent(position, _ -> new ArrayList<>());
        isFirstWaiter = waiters.isEmpty();
        waiters.add(new Waiter(loop, callback));
      }
    }
    if (cached != null) {
      callback.onSuccess(cached);
    } else if (isFirstWaiter) {
      read.accept(
          Callback.of(
              catalog -> {
                catalogs.put(position, catalog);
                notifyWaiters(position, waiting -> waiting.onSuccess(catalog));
              },
              error -> notifyWaiters(position, waiting -> waiting.onFailure(error))));
    }
  }

  private synchronized void notifyWaiters(long position, Consumer<Callback<Catalog>> notification) {
    requireNonNull(waitersByPosition.remove(position))
        .forEach(waiter -> waiter.loop.execute(() -> notification.accept(waiter.callback)));
  }
}
