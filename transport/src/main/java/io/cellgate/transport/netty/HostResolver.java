package io.cellgate.transport.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;

/**
 * Resolves host names off the event loops. A look-up cannot be cancelled, and those of a lost site
 * may block for many seconds, so each name has at most one, on a thread of its own. Thread-safe.
 */
final class HostResolver {
  /** Well below a connection's liveness timeout. */
  private static final long FALLBACK_DELAY_MILLIS = 500;

  private final Executor executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("resolver-", 0).daemon().factory());
  private final Function<String, Optional<InetAddress>> lookUpHost;
  private final Map<String, CompletableFuture<Optional<InetAddress>>> lookups = new HashMap<>();
  private final Map<String, InetAddress> lastAddresses = new HashMap<>();

  HostResolver(Function<String, Optional<InetAddress>> lookUpHost) {
    this.lookUpHost = lookUpHost;
  }

  /**
   * Returns the address of {@code host}, or its last one if the look-up fails or is slow. A stale
   * address is harmless, since the handshake checks which process answers.
   */
  synchronized CompletableFuture<Optional<InetAddress>> resolveHost(String host) {
    CompletableFuture<Optional<InetAddress>> lookup = lookups.get(host);
    if (lookup == null || lookup.isDone()) {
      lookup =
          CompletableFuture.supplyAsync(() -> recordResult(host, lookUpHost.apply(host)), executor);
      lookups.put(host, lookup);
    }
    InetAddress last = lastAddresses.get(host);
    return last == null
        ? lookup
        : lookup.copy().completeOnTimeout(Optional.of(last), FALLBACK_DELAY_MILLIS, MILLISECONDS);
  }

  private synchronized Optional<InetAddress> recordResult(
      String host, Optional<InetAddress> result) {
    result.ifPresent(address -> lastAddresses.put(host, address));
    return Optional.ofNullable(lastAddresses.get(host));
  }
}
