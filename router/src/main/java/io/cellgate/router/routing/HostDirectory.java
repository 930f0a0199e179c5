package io.cellgate.router.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.router.routing.ShardRoute.Rank;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Which processes share a machine, and can so be suspended together, and whether this router's
 * position clock has kept up with the other machines. Thread-safe. See journal/second-host.md.
 */
public final class HostDirectory {
  /** With the 400 ms after which a replica is unresponsive, this is no longer than a lease. */
  private static final long CONFIRMATION_LIFETIME_NANOS = MILLISECONDS.toNanos(400);

  /** With this many other hosts in its site, a router can ask two although one is slow. */
  private static final int MIN_HOSTS_FOR_TWO_REPLIES = 3;

  private static final long HOST_COUNT_LIFETIME_NANOS = SECONDS.toNanos(1);

  private final String routerId;
  private final UnaryOperator<String> hostById;
  private volatile long expiryNanoTime;
  private volatile int requiredHostCount = 1;
  private long hostCountExpiryNanoTime;

  HostDirectory(String routerId, UnaryOperator<String> hostById, long now) {
    this.routerId = routerId;
    this.hostById = hostById;
    this.expiryNanoTime = now;
    this.hostCountExpiryNanoTime = now;
  }

  public String getHost(String replicaId) {
    return hostById.apply(replicaId);
  }

  public boolean isRouterHost(String host) {
    return host.equals(hostById.apply(routerId));
  }

  /**
   * Returns how many hosts besides the router's must reply to a clock check. That many machines can
   * be suspended together.
   */
  public int getRequiredHostCount() {
    return requiredHostCount;
  }

  /**
   * Derives {@link #getRequiredHostCount} from the hosts that {@code routes} have in {@code site}.
   */
  void updateRequiredHostCount(List<ShardRoute> routes, String site, long now) {
    if (now - hostCountExpiryNanoTime < 0) {
      return;
    }
    hostCountExpiryNanoTime = now + HOST_COUNT_LIFETIME_NANOS;
    long otherHostCount =
        routes.stream()
            .flatMap(route -> route.specs().stream())
            .filter(replica -> replica.site().equals(site))
            .map(replica -> getHost(replica.id()))
            .filter(host -> !isRouterHost(host))
            .distinct()
            .count();
    requiredHostCount = otherHostCount >= MIN_HOSTS_FOR_TWO_REPLIES ? 2 : 1;
  }

  /**
   * Returns whether more than {@link #getRequiredHostCount} hosts have set the clock, and other
   * hosts have reported ever since. After a start or a partition its position is old, and the first
   * host may just have resumed.
   */
  public boolean isClockConfirmed(long now) {
    return now - expiryNanoTime < 0;
  }

  /** Records that replicas with freshness proofs on that many hosts have just set the clock. */
  public void confirmClock(long now) {
    expiryNanoTime = now + CONFIRMATION_LIFETIME_NANOS;
  }

  /**
   * Extends a confirmation that has not expired, if {@code routes} show reports of another host.
   */
  void extendConfirmation(List<ShardRoute> routes, long now) {
    if (isClockConfirmed(now) && routes.stream().anyMatch(this::hasReportOfAnotherHost)) {
      confirmClock(now);
    }
  }

  private boolean hasReportOfAnotherHost(ShardRoute route) {
    for (int index = 0; index < route.specs().size(); index++) {
      if (route.getReplica(index).rankIfReached().isBetterThan(Rank.UNRESPONSIVE)
          && !isRouterHost(getHost(route.specs().get(index).id()))) {
        return true;
      }
    }
    return false;
  }
}
