package io.cellgate.replication.clock;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Reads the clock of each peer node, over the link of any one replica that reaches it. */
public final class ClockProber {
  private static final long PROBE_INTERVAL_NANOS = SECONDS.toNanos(2);

  /** A replica's link to a replica on another node. */
  public interface Route {
    /** Sends {@code probe}, or returns false if the link is not connected. */
    boolean trySend(ClockProbe probe);
  }

  private final EventLoop loop;
  private final ClockMonitor monitor;
  private final Map<String, List<Route>> routesByNode = new LinkedHashMap<>();

  public ClockProber(EventLoop loop, ClockMonitor monitor) {
    this.loop = loop;
    this.monitor = monitor;
  }

  /** Adds a route to {@code nodeId}, until the result is cancelled. */
  public Cancellable addRoute(String nodeId, Route route) {
    List<Route> routes = routesByNode.computeIfAbsent(nodeId, _ -> new ArrayList<>());
    routes.add(route);
    return () -> routes.remove(route);
  }

  public ClockProbe createRequest(String nodeId) {
    return monitor.createRequest(nodeId);
  }

  public void probePeriodically() {
    probePeers();
    loop.schedule(PROBE_INTERVAL_NANOS, this::probePeriodically);
  }

  public void probePeers() {
    routesByNode.forEach((nodeId, routes) -> {
      ClockProbe request = createRequest(nodeId);
      for (Route route : routes) {
        if (route.trySend(request)) {
          return;
        }
      }
    });
  }
}
