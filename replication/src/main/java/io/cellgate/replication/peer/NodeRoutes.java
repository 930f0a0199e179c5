package io.cellgate.replication.peer;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.transport.Message;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Sends messages from node to node, over the link of any one replica that connects the two. */
public final class NodeRoutes {
  /** A replica's link to a replica on another node. */
  interface Route {
    /** Sends {@code message}, or returns false if the link is not connected. */
    boolean trySend(Message message);
  }

  private final Map<String, List<Route>> routesByNode = new LinkedHashMap<>();

  /** Adds a route to {@code nodeId}, until the result is cancelled. */
  Cancellable addRoute(String nodeId, Route route) {
    List<Route> routes = routesByNode.computeIfAbsent(nodeId, _ -> new ArrayList<>());
    routes.add(route);
    return () -> {
      if (routes.remove(route) && routes.isEmpty()) {
        routesByNode.remove(nodeId);
      }
    };
  }

  /** Sends each peer node the message that {@code createMessage} returns for its id. */
  public void sendToAll(Function<String, Message> createMessage) {
    routesByNode.keySet().forEach(nodeId -> sendTo(nodeId, createMessage.apply(nodeId)));
  }

  /** Drops {@code message} unless a link to {@code nodeId} is connected. */
  public void sendTo(String nodeId, Message message) {
    for (Route route : routesByNode.getOrDefault(nodeId, List.of())) {
      if (route.trySend(message)) {
        return;
      }
    }
  }
}
