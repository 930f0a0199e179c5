package io.cellgate.sql.catalog;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Lets a router read one large catalog at a time, however many connections notice a change. Each
 * caller has read the generation that it needs by itself, so it cannot receive an older one from a
 * read that began before it. Thread-safe.
 */
final class CatalogDownloads {
  /** Keeps failing reads, each with a timeout of its own, from running one after another. */
  private static final long MAX_WAIT_NANOS = SECONDS.toNanos(5);

  private final Supplier<Catalog> cachedCatalog;
  private final List<Runnable> waiters = new ArrayList<>();
  private boolean isRunning;

  CatalogDownloads(Supplier<Catalog> cachedCatalog) {
    this.cachedCatalog = cachedCatalog;
  }

  /**
   * Returns a catalog of at least {@code generation}. Runs {@code download}, which must cache its
   * result before it reports it, unless another caller's download provides one.
   */
  void awaitGeneration(
      long generation,
      EventLoop loop,
      Consumer<Callback<Catalog>> download,
      Callback<Catalog> callback) {
    new Request(generation, loop, download, callback).run();
  }

  private synchronized boolean startOrWait(Runnable waiter) {
    boolean wasRunning = isRunning;
    if (wasRunning) {
      waiters.add(waiter);
    }
    isRunning = true;
    return !wasRunning;
  }

  private void finishDownload() {
    List<Runnable> resumed;
    synchronized (this) {
      isRunning = false;
      resumed = List.copyOf(waiters);
      waiters.clear();
    }
    resumed.forEach(Runnable::run);
  }

  private final class Request implements Runnable {
    private final long generation;
    private final EventLoop loop;
    private final Consumer<Callback<Catalog>> download;
    private final Callback<Catalog> callback;
    private final long startNanoTime;

    Request(
        long generation,
        EventLoop loop,
        Consumer<Callback<Catalog>> download,
        Callback<Catalog> callback) {
      this.generation = generation;
      this.loop = loop;
      this.download = download;
      this.callback = callback;
      this.startNanoTime = loop.nanoTime();
    }

    @Override
    public void run() {
      Catalog cached = cachedCatalog.get();
      if (cached.getGeneration() >= generation) {
        callback.onSuccess(cached);
      } else if (loop.nanoTime() - startNanoTime > MAX_WAIT_NANOS) {
        callback.onFailure(
            ClusterError.OVERLOADED.toException(
                "Refused: the router has not read generation %d of the schema in time"
                    .formatted(generation)));
      } else if (startOrWait(() -> loop.execute(this))) {
        download.accept(
            Callback.of(
                catalog -> {
                  finishDownload();
                  callback.onSuccess(catalog);
                },
                error -> {
                  finishDownload();
                  callback.onFailure(error);
                }));
      }
    }
  }
}
