package io.cellgate.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.config.Json;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A router's status page: static files, and the cluster status that their script polls. */
public final class StatusPage {
  /** However many browsers are open, a router asks every process at most this often. */
  private static final long CACHE_NANOS = SECONDS.toNanos(2);

  private static final String BASIC_SCHEME = "Basic ";

  private final Supplier<ClusterStatus> statusSource;
  private final BiPredicate<String, String> verifyLogin;
  private @Nullable HttpPage cachedStatus;
  private long cacheNanoTime;

  /** {@code verifyLogin} receives the user and password of HTTP Basic authentication. */
  public StatusPage(Supplier<ClusterStatus> statusSource, BiPredicate<String, String> verifyLogin) {
    this.verifyLogin = verifyLogin;
    this.statusSource = statusSource;
  }

  /** Returns the pages by path. Each is for one thread. */
  public Map<String, Function<HttpHeaders, HttpPage>> getPages() {
    return Map.of(
        "/", requireLogin(() -> readResource("status.html", "text/html")),
        "/status.css", requireLogin(() -> readResource("status.css", "text/css")),
        "/status.js", requireLogin(() -> readResource("status.js", "text/javascript")),
        "/status.json", requireLogin(this::getStatus));
  }

  private Function<HttpHeaders, HttpPage> requireLogin(Supplier<HttpPage> page) {
    return headers ->
        isAuthorized(headers.get(HttpHeaderNames.AUTHORIZATION, ""))
            ? page.get()
            : HttpPage.createText(401, "log in as root, or as an account that has SELECT rights");
  }

  private boolean isAuthorized(String header) {
    if (!header.regionMatches(true, 0, BASIC_SCHEME, 0, BASIC_SCHEME.length())) {
      return false;
    }
    byte[] decoded;
    try {
      decoded = Base64.getDecoder().decode(header.substring(BASIC_SCHEME.length()).strip());
    } catch (IllegalArgumentException _) {
      return false;
    }
    String[] credentials = new String(decoded, UTF_8).split(":", 2);
    return credentials.length == 2 && verifyLogin.test(credentials[0], credentials[1]);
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
