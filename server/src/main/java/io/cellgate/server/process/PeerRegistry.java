package io.cellgate.server.process;

import io.cellgate.server.admin.ProcessAddress;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.DurableFiles;
import io.cellgate.server.config.Json;
import io.cellgate.transport.netty.Peer;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The current address of every process: the topology file's, unless the operator has announced a
 * later generation. Announcements are stored, so a restart with an old file does not undo them.
 */
final class PeerRegistry {
  private static final int FORMAT_VERSION = 1;

  private record Replacements(int version, List<ProcessAddress> peers) {}

  private final Map<String, Peer> peers = new ConcurrentHashMap<>();
  private final Path file;

  PeerRegistry(ClusterConfig config, DataDirectory directory) {
    file = directory.getPath().resolve("addresses.json");
    peers.putAll(config.getPeers());
    Replacements stored = Json.readFileUnlessCorrupted(file, Replacements.class);
    if (stored != null) {
      stored.peers().forEach(this::mergePeer);
    }
  }

  /** Returns a view that reflects later replacements. */
  Map<String, Peer> getPeers() {
    return Collections.unmodifiableMap(peers);
  }

  /**
   * Adds what is new in {@code config}. The process {@code localId} must not pass for its own
   * replacement.
   */
  void addPeers(ClusterConfig config, String localId) {
    config
        .getPeers()
        .forEach((id, peer) ->
            peers.merge(
                id,
                peer,
                (known, _) ->
                    peer.generation() > known.generation() && !id.equals(localId) ? peer : known));
  }

  /** Durably records {@code address} if it is a later generation, and returns whether it was. */
  boolean replacePeer(ProcessAddress address) {
    if (!mergePeer(address)) {
      return false;
    }
    List<ProcessAddress> replaced =
        peers.values().stream()
            .filter(peer -> peer.generation() > 0)
            .map(peer -> new ProcessAddress(peer.id(), peer.host(), peer.port(), peer.generation()))
            .toList();
    DurableFiles.writeFile(file, Json.formatIndented(new Replacements(FORMAT_VERSION, replaced)));
    return true;
  }

  private boolean mergePeer(ProcessAddress address) {
    Peer known = peers.get(address.id());
    if (known == null || known.generation() >= address.generation()) {
      return false;
    }
    peers.put(
        known.id(),
        new Peer(
            known.id(),
            known.site(),
            address.host(),
            address.port(),
            known.isNode(),
            address.generation()));
    return true;
  }
}
