package io.cellgate.server.process;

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

  private record Replacements(int version, List<Peer> peers) {}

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

  /** Durably records {@code peer} if it is a later generation, and returns whether it was. */
  boolean replacePeer(Peer peer) {
    if (!mergePeer(peer)) {
      return false;
    }
    List<Peer> replaced = peers.values().stream().filter(known -> known.generation() > 0).toList();
    DurableFiles.writeFile(file, Json.formatIndented(new Replacements(FORMAT_VERSION, replaced)));
    return true;
  }

  private boolean mergePeer(Peer peer) {
    Peer known = peers.get(peer.id());
    if (known == null || known.generation() >= peer.generation()) {
      return false;
    }
    peers.put(peer.id(), peer);
    return true;
  }
}
