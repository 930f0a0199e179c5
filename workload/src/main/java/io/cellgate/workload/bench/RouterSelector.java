package io.cellgate.workload.bench;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.workload.client.ConnectionFactory;
import io.cellgate.workload.client.RouterAddress;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Assigns clients to routers as a load balancer would: to their own site while it has a usable
 * router, otherwise evenly to the other sites. Thread-safe.
 */
final class RouterSelector {
  private static final Duration PING_INTERVAL = Duration.ofMillis(100);
  private static final int PING_TIMEOUT_SECONDS = 2;

  /**
   * Clients are evacuated in this many groups. It is prime, so each group spreads over all routers.
   */
  private static final int GROUP_COUNT = 31;

  private final List<RouterAddress> routers;
  private final Set<RouterAddress> unreachableRouters = new HashSet<>();
  private final Map<String, Double> evacuatedShares = new HashMap<>();

  /** Per site, the routers of each group of clients. */
  private volatile Map<String, List<List<RouterAddress>>> candidatesBySite = Map.of();

  private Runnable changeListener = () -> {};
  private Consumer<RouterAddress> unreachableListener = _ -> {};

  RouterSelector(List<RouterAddress> routers) {
    this.routers = routers;
    updateCandidates();
  }

  List<RouterAddress> getRouters() {
    return routers;
  }

  List<RouterAddress> getRouters(String site) {
    return routers.stream().filter(router -> router.site().equals(site)).toList();
  }

  RouterAddress selectRouter(String site, int clientNumber) {
    List<RouterAddress> candidates =
        requireNonNull(candidatesBySite.get(site)).get(clientNumber % GROUP_COUNT);
    return candidates.get(clientNumber % candidates.size());
  }

  synchronized void setEvacuatedShare(String site, double share) {
    evacuatedShares.put(site, share);
    updateCandidates();
  }

  /** Calls {@code listener} after the assignment of clients may have changed. */
  synchronized void setChangeListener(Runnable listener) {
    changeListener = listener;
  }

  /** Calls {@code listener} when a router stops answering and its clients have another to use. */
  synchronized void setUnreachableListener(Consumer<RouterAddress> listener) {
    unreachableListener = listener;
  }

  synchronized boolean isReachable(RouterAddress router) {
    return !unreachableRouters.contains(router);
  }

  synchronized void setReachable(RouterAddress router, boolean reachable) {
    if (reachable ? unreachableRouters.remove(router) : unreachableRouters.add(router)) {
      updateCandidates();
      if (!reachable && unreachableRouters.size() < routers.size()) {
        unreachableListener.accept(router);
      }
    }
  }

  /** Pings {@code router} until the thread is interrupted. */
  void monitorRouter(RouterAddress router, ConnectionFactory connectionFactory)
      throws InterruptedException {
    while (true) {
      try (Connection connection =
          connectionFactory.open(router, Duration.ofSeconds(PING_TIMEOUT_SECONDS))) {
        while (pingRouter(router, connection)) {
          setReachable(router, true);
          Thread.sleep(PING_INTERVAL);
        }
      } catch (SQLException _) {
        // The clients that use this router report the error.
      }
      setReachable(router, false);
      Thread.sleep(PING_INTERVAL);
    }
  }

  /** Has its own timer, since the driver waits as long again when it closes a silent TLS socket. */
  private boolean pingRouter(RouterAddress router, Connection connection) throws SQLException {
    CompletableFuture<Boolean> finished = new CompletableFuture<>();
    var _ =
        finished
            .completeOnTimeout(false, PING_TIMEOUT_SECONDS, SECONDS)
            .thenAccept(inTime -> {
              if (!inTime) {
                setReachable(router, false);
              }
            });
    try {
      return connection.isValid(PING_TIMEOUT_SECONDS);
    } finally {
      finished.complete(true);
    }
  }

  private void updateCandidates() {
    Map<String, List<List<RouterAddress>>> bySite = new HashMap<>();
    for (RouterAddress router : routers) {
      bySite.computeIfAbsent(
          router.site(),
          site ->
              IntStream.range(0, GROUP_COUNT)
                  .mapToObj(group -> findCandidates(site, group))
                  .toList());
    }
    candidatesBySite = bySite;
    changeListener.run();
  }

  private List<RouterAddress> findCandidates(String site, int group) {
    List<RouterAddress> usableRouters =
        routers.stream()
            .filter(router -> !unreachableRouters.contains(router))
            .filter(
                router -> group >= GROUP_COUNT * evacuatedShares.getOrDefault(router.site(), 0.0))
            .toList();
    List<RouterAddress> candidates = usableRouters.isEmpty() ? routers : usableRouters;
    List<RouterAddress> localRouters =
        candidates.stream().filter(router -> router.site().equals(site)).toList();
    return localRouters.isEmpty() ? candidates : localRouters;
  }
}
