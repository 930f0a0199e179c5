package io.cellgate.router.routing;

import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Which processes share a machine, and can so be suspended together, and which machines have set
 * this router's clock. Thread-safe. See journal/second-host.md.
 */
public final class HostDirectory {
  private final String routerId;
  private final UnaryOperator<String> hostById;
  private final AtomicReference<@Nullable String> firstCurrentHost = new AtomicReference<>();
  private volatile boolean hasConfirmedStart;

  HostDirectory(String routerId, UnaryOperator<String> hostById) {
    this.routerId = routerId;
    this.hostById = hostById;
  }

  public String getHost(String replicaId) {
    return hostById.apply(replicaId);
  }

  public boolean isRouterHost(String host) {
    return host.equals(hostById.apply(routerId));
  }

  /**
   * Returns whether two hosts have set the clock since the router's start. It starts at an old
   * position, and the first host may just have resumed.
   */
  public boolean hasConfirmedStart() {
    return hasConfirmedStart;
  }

  /**
   * Records that the clock has the position of a replica on {@code host} with a freshness proof.
   */
  public void recordCurrentClock(String host) {
    if (!hasConfirmedStart
        && !firstCurrentHost.compareAndSet(null, host)
        && !host.equals(firstCurrentHost.get())) {
      hasConfirmedStart = true;
    }
  }
}
