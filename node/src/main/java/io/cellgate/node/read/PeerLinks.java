package io.cellgate.node.read;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.topology.ReplicaSpec;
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
final class PeerLinks {
  private final Map<String, NodeLink> linksById = new LinkedHashMap<>();

  PeerLinks(NodeContext context, List<ReplicaSpec> replicas, Network network) {
    for (ReplicaSpec replica : replicas) {
      if (!replica.equals(context.spec())) {
        linksById.put(
            replica.id(),
            new NodeLink(replica.id(), context.loop(), network, context.clock(), _ -> {}));
      }
    }
  }

  void callPeer(String replicaId, Request request, Consumer<Reply> callback) {
    requireNonNull(linksById.get(replicaId)).call(request, callback);
  }

  /** An open connection costs heartbeats. */
  void closeConnections() {
    linksById.values().forEach(NodeLink::close);
  }
}
