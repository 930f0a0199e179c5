package io.cellgate.transport.netty;

import io.cellgate.core.version.ClusterVersion;
import io.cellgate.transport.Service;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a process needs to reach and authenticate the others. Shared by all of its loops.
 *
 * @param clusterId a value that is equal on all processes that may connect to each other
 * @param localId this process's id, or {@link #OPERATOR_ID} for a command-line tool
 * @param peers the current address of every process by id; thread-safe if it changes
 * @param secret the cluster secret, which every peer must prove that it holds
 * @param tls mutual TLS for every connection, or null for plaintext
 * @param generation returns the present state of this process; thread-safe
 */
public record Credentials(
    long clusterId,
    String localId,
    Map<String, Peer> peers,
    byte[] secret,
    @Nullable PeerTls tls,
    InjectedLinks links,
    Supplier<GenerationState> generation,
    ClusterVersion version) {
  /** The peer id of command-line tools. They are in no site, so no injected link affects them. */
  public static final String OPERATOR_ID = "operator";

  /** Creates the credentials of the operator, or of a process in the initial generation. */
  public Credentials(
      long clusterId,
      String localId,
      Map<String, Peer> peers,
      byte[] secret,
      @Nullable PeerTls tls,
      InjectedLinks links) {
    this(
        clusterId,
        localId,
        peers,
        secret,
        tls,
        links,
        () -> GenerationState.INITIAL,
        ClusterVersion.PROCESS);
  }

  public Credentials withGeneration(Supplier<GenerationState> newGeneration) {
    return new Credentials(clusterId, localId, peers, secret, tls, links, newGeneration, version);
  }

  public Credentials withVersion(ClusterVersion newVersion) {
    return new Credentials(clusterId, localId, peers, secret, tls, links, generation, newVersion);
  }

  /**
   * Returns whether {@code peerId} may connect in {@code peerState}. The operator reaches every
   * generation.
   */
  boolean acceptsGeneration(String peerId, GenerationState peerState) {
    return localId.equals(OPERATOR_ID)
        || peerId.equals(OPERATOR_ID)
        || generation.get().acceptsPeer(peerState);
  }

  /** Returns whether {@code peerId} is refused for {@code service} because it was removed. */
  boolean isRemovedFrom(String peerId, Service service) {
    Peer peer = findPeer(peerId);
    return peer != null && peer.isRemoved() && service != Service.ADMIN;
  }

  @Nullable Peer findPeer(String id) {
    return peers.get(id);
  }

  /**
   * Returns, by id, the bindings on which this process and {@code peerId} must agree: their own if
   * they are replacements and, between two nodes, those of all nodes, since a replica can move to
   * any. Two nodes with one id can then be in no quorums that have a replica in common.
   */
  Map<String, String> getBindings(String peerId) {
    Set<String> nodeIds = getQuorumNodeIds(peerId);
    Map<String, String> bindings = new HashMap<>();
    peers.forEach((id, peer) -> {
      if (nodeIds.contains(id)) {
        bindings.put(id, peer.formatBinding());
      } else if (id.equals(localId) || id.equals(peerId)) {
        bindings.put(id, peer.generation() > 0 ? peer.formatBinding() : "");
      }
    });
    return bindings;
  }

  /** Returns all nodes if this process and {@code peerId} are both nodes, and otherwise none. */
  Set<String> getQuorumNodeIds(String peerId) {
    return isNode(localId) && isNode(peerId)
        ? peers.values().stream().filter(Peer::isNode).map(Peer::id).collect(Collectors.toSet())
        : Set.of();
  }

  private boolean isNode(String id) {
    Peer peer = findPeer(id);
    return peer != null && peer.isNode();
  }
}
