package io.cellgate.transport.netty;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a process needs to reach and authenticate the others. Shared by all of its loops.
 *
 * @param clusterId a value that is equal on all processes that may connect to each other
 * @param localId this process's id, or {@link #OPERATOR_ID} for a command-line tool
 * @param peers returns the current address of a process id, or null if the cluster has none
 * @param secret the cluster secret, which every peer must prove that it holds
 * @param tls mutual TLS for every connection, or null for plaintext
 */
public record Membership(
    long clusterId,
    String localId,
    Function<String, @Nullable Peer> peers,
    byte[] secret,
    @Nullable PeerTls tls,
    InjectedLinks links) {
  /** The peer id of command-line tools. They are in no site, so no injected link affects them. */
  public static final String OPERATOR_ID = "operator";

  @Nullable Peer findPeer(String id) {
    return peers.apply(id);
  }

  int getGeneration(String id) {
    Peer peer = findPeer(id);
    return peer == null ? 0 : peer.generation();
  }
}
