package io.cellgate.server.admin;

import io.cellgate.transport.netty.Peer;

/** The address of one generation of a process. */
public record ProcessAddress(String id, String host, int port, int generation) {
  public static ProcessAddress fromPeer(Peer peer) {
    return new ProcessAddress(peer.id(), peer.host(), peer.port(), peer.generation());
  }

  /** Returns {@code peer} with this address and generation. */
  public Peer applyTo(Peer peer) {
    return new Peer(peer.id(), peer.site(), host, port, peer.isNode(), generation);
  }

  /** Returns whether a process that has bound the id to this address refuses {@code proposed}. */
  public boolean excludes(Peer proposed) {
    return generation >= proposed.generation()
        && !applyTo(proposed).formatBinding().equals(proposed.formatBinding());
  }
}
