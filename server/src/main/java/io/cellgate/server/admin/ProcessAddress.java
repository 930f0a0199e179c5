package io.cellgate.server.admin;

import io.cellgate.server.CommandException;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.transport.netty.Peer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The address of one generation of a process. */
public record ProcessAddress(String id, String host, int port, int generation) {
  public static ProcessAddress fromPeer(Peer peer) {
    return new ProcessAddress(peer.id(), peer.host(), peer.port(), peer.generation());
  }

  /** Returns {@code peer} with this address and generation. */
  public Peer applyTo(Peer peer) {
    return new Peer(
        peer.id(), peer.site(), host, port, peer.isNode(), generation, peer.isRemoved());
  }

  /** Returns whether a process that has bound the id to this address refuses {@code proposed}. */
  public boolean excludes(Peer proposed) {
    return generation >= proposed.generation()
        && !applyTo(proposed).formatBinding().equals(proposed.formatBinding());
  }

  /** Refuses a {@code newConfig} that lacks or contradicts a replacement in {@code statuses}. */
  public static void requireCurrentFile(
      ClusterConfig newConfig, Map<String, ProcessStatus> statuses) {
    Map<String, Peer> peers = newConfig.getPeers();
    Map<ProcessAddress, String> conflicts = new LinkedHashMap<>();
    statuses.forEach((reporterId, status) -> {
      for (ProcessAddress known : status.replacements()) {
        Peer proposed = peers.get(known.id());
        if (proposed != null && known.excludes(proposed)) {
          conflicts.putIfAbsent(
              known,
              reporterId + " has " + known.id() + " at " + known.applyTo(proposed).formatBinding());
        }
      }
    });
    if (!conflicts.isEmpty()) {
      throw new CommandException(
          newConfig.getFile()
              + " lacks an earlier replacement, so nothing was changed; use the current file, or copy the host, port and generation into this one:"
              + Polling.formatProblems(List.copyOf(conflicts.values())));
    }
  }
}
