package io.cellgate.server.process;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.config.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A router's status page: static files, and the cluster status that their script polls. */
public final class StatusPage {
  /** However many browsers are open, a router asks every process at most this often. */
  private static final long CACHE_NANOS = SECONDS.toNanos(2);

  private final Supplier<ClusterStatus> statusSource;
  private @Nullable HttpPage cachedStatus;
  private long cacheNanoTime;

  public StatusPage(Supplier<ClusterStatus> statusSource) {
    this.statusSource = statusSource;
  }

  /** Returns the pages by path. They are for one thread. */
  public Map<String, Supplier<HttpPage>> getPages() {
    return Map.of(
        "/", () -> readResource("status.html", "text/html"),
        "/status.css", () -> readResource("status.css", "text/css"),
        "/status.js", () -> readResource("status.js", "text/javascript"),
        "/status.json", this::getStatus);
  }

  private HttpPage getStatus() {
    if (cachedStatus == null || System.nanoTime() - cacheNanoTime > CACHE_NANOS) {
      cachedStatus = new HttpPage(200, "application/json", Json.encode(statusSource.get()));
      cacheNanoTime = System.nanoTime();
    }
    return cachedStatus;
  }

  private static HttpPage readResource(String name, String contentType) {
    try (InputStream input = requireNonNull(StatusPage.class.getResourceAsStream(name), name)) {
      return new HttpPage(200, contentType + "; charset=utf-8", input.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
