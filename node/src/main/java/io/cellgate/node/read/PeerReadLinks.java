package io.cellgate.node.read;

import io.cellgate.node.service.NodeContext;
import io.cellgate.transport.Network;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** This replica's links to the other replicas of its shard. They connect on demand. */
final class PeerReadLinks {
  private final Map<String, NodeLink> linksById = new LinkedHashMap<>();

  private final NodeContext context;
  private final Network network;

  PeerReadLinks(NodeContext context, Network network) {
    this.context = context;
    this.network = network;
  }

  void callPeer(String replicaId, Request request, Consumer<Reply> callback) {
    linksById
        .computeIfAbsent(
            replicaId, id -> new NodeLink(id, context.loop(), network, context.clock(), _ -> {}))
        .call(request, callback);
  }

  /** An open connection costs heartbeats. */
  void closeConnections() {
    if (!linksById.isEmpty()) {
      List<NodeLink> links = List.copyOf(linksById.values());
      linksById.clear();
      links.forEach(NodeLink::close);
    }
  }
}
