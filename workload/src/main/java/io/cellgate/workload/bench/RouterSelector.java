package io.cellgate.workload.bench;

import static java.util.Objects.requireNonNull;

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
import java.util.stream.Collectors;

/**
 * Assigns clients to routers as a load balancer would: to their own site while it has a usable
 * router, otherwise evenly to the other sites. Thread-safe.
 */
final class RouterSelector {
  private static final Duration PING_INTERVAL = Duration.ofMillis(100);
  private static final int PING_TIMEOUT_SECONDS = 2;

  private final List<RouterAddress> routers;
  private final Set<RouterAddress> unreachableRouters = new HashSet<>();
  private final Set<String> evacuatedSites = new HashSet<>();
  private volatile Map<String, List<RouterAddress>> candidatesBySite = Map.of();

  RouterSelector(List<RouterAddress> routers) {
    this.routers = routers;
    updateCandidates();
  }

  RouterAddress selectRouter(String site, int clientNumber) {
    List<RouterAddress> candidates = requireNonNull(candidatesBySite.get(site));
    return candidates.get(clientNumber % candidates.size());
  }

  synchronized void setEvacuated(String site, boolean evacuated) {
    setMembership(evacuatedSites, site, evacuated);
  }

  synchronized void setReachable(RouterAddress router, boolean reachable) {
    setMembership(unreachableRouters, router, !reachable);
  }

  /** Pings {@code router} until the thread is interrupted. */
  void monitorRouter(RouterAddress router, ConnectionFactory connectionFactory)
      throws InterruptedException {
    while (true) {
      try (Connection connection =
          connectionFactory.open(router, Duration.ofSeconds(PING_TIMEOUT_SECONDS))) {
        while (connection.isValid(PING_TIMEOUT_SECONDS)) {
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

  private <T> void setMembership(Set<T> set, T element, boolean member) {
    if (member ? set.add(element) : set.remove(element)) {
      updateCandidates();
    }
  }

  private void updateCandidates() {
    List<RouterAddress> usableRouters =
        routers.stream()
            .filter(router -> !unreachableRouters.contains(router))
            .filter(router -> !evacuatedSites.contains(router.site()))
            .toList();
    List<RouterAddress> candidates = usableRouters.isEmpty() ? routers : usableRouters;
    Map<String, List<RouterAddress>> bySite =
        new HashMap<>(candidates.stream().collect(Collectors.groupingBy(RouterAddress::site)));
    routers.forEach(router -> bySite.putIfAbsent(router.site(), candidates));
    candidatesBySite = bySite;
  }
}
