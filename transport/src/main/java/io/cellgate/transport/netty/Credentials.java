package io.cellgate.transport.netty;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Map;
import java.util.UUID;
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
 */
public record Credentials(
    long clusterId,
    String localId,
    Map<String, Peer> peers,
    byte[] secret,
    @Nullable PeerTls tls,
    InjectedLinks links) {
  /** The peer id of command-line tools. They are in no site, so no injected link affects them. */
  public static final String OPERATOR_ID = "operator";

  @Nullable Peer findPeer(String id) {
    return peers.get(id);
  }

  /**
<<<<<<< HEAD
   * Returns the bindings on which this process and {@code peerId} must agree: their own if they are
   * replacements, and those of all nodes of each shard that both host. Two nodes with one id can
   * then be in no quorums that have a replica in common.
||||||| 8202c94b
   * Returns the generations on which this process and {@code peerId} must agree: their own, and
   * those of all nodes of each shard that both host. A replaced node that is still alive can then
   * be in no quorum with any replica that knows its replacement.
=======
   * Returns a digest of the generations on which this process and {@code peerId} must agree: their
   * own and, between two nodes, those of all nodes, since replicas move. A replaced node that is
   * still alive can then be in no quorum with any replica that knows its replacement.
>>>>>>> patch
   */
<<<<<<< HEAD
  String describeBindings(String peerId) {
    Set<String> commonNodeIds = getCommonNodeIds(peerId);
    return peers.values().stream()
        .filter(peer ->
            (peer.generation() > 0 && (peer.id().equals(localId) || peer.id().equals(peerId)))
                || commonNodeIds.contains(peer.id()))
        .map(peer -> peer.id() + "=" + peer.formatBinding())
        .sorted()
        .collect(Collectors.joining(","));
  }

  /** Returns the nodes of the shards that both this process and {@code peerId} host. */
  Set<String> getCommonNodeIds(String peerId) {
    Set<Integer> commonShards = new HashSet<>(getShards(localId));
    commonShards.retainAll(getShards(peerId));
    return peers.values().stream()
        .filter(peer -> !Collections.disjoint(peer.shards(), commonShards))
        .map(Peer::id)
        .collect(Collectors.toSet());
||||||| 8202c94b
  String describeGenerations(String peerId) {
    Set<Integer> commonShards = new HashSet<>(getShards(localId));
    commonShards.retainAll(getShards(peerId));
    return peers.values().stream()
        .filter(peer -> peer.generation() > 0)
        .filter(peer ->
            peer.id().equals(localId)
                || peer.id().equals(peerId)
                || !Collections.disjoint(peer.shards(), commonShards))
        .map(peer -> peer.id() + "=" + peer.generation())
        .sorted()
        .collect(Collectors.joining(","));
=======
  String describeGenerations(String peerId) {
    boolean isBetweenNodes = isNode(localId) && isNode(peerId);
    String generations =
        peers.values().stream()
            .filter(peer -> peer.generation() > 0)
            .filter(peer ->
                peer.id().equals(localId)
                    || peer.id().equals(peerId)
                    || (isBetweenNodes && peer.isNode()))
            .map(peer -> peer.id() + "=" + peer.generation())
            .sorted()
            .collect(Collectors.joining(","));
    return generations.isEmpty()
        ? ""
        : UUID.nameUUIDFromBytes(generations.getBytes(UTF_8)).toString();
>>>>>>> patch
  }

  private boolean isNode(String id) {
    Peer peer = findPeer(id);
    return peer != null && peer.isNode();
  }
}
