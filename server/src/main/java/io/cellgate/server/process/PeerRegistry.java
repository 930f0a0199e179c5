package io.cellgate.server.process;

import static java.util.Objects.requireNonNull;

import io.cellgate.server.CommandException;
import io.cellgate.server.admin.ProcessAddress;
import io.cellgate.server.config.ChecksummedFile;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.transport.netty.Peer;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The current address of every process. An id and a generation have one address, which is stored
 * before it is used and gives way only to a later generation, from the topology file or from the
 * operator's announcement. Otherwise two nodes could vote under one id.
 */
final class PeerRegistry {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerRegistry.class);

  private record Bindings(List<ProcessAddress> peers) {}

  private final Map<String, Peer> peers;
  private final ChecksummedFile<Bindings> file;
  private final Set<Integer> localShards;

  /** Throws a {@link CommandException} if {@code localId} is bound to another address. */
  PeerRegistry(ClusterConfig config, String localId) {
    DataDirectory directory = new DataDirectory(config, localId);
    file = new ChecksummedFile<>(directory.getAddressFile(), Bindings.class);
    peers = new ConcurrentHashMap<>(config.getPeers());
    localShards = requireNonNull(peers.get(localId)).shards();
    Bindings stored = file.read();
    if (stored == null) {
      // A node that may have forgotten a replacement must not complete the old node's quorum.
      directory.deleteRollbackRecord();
    } else {
      stored.peers().forEach(address -> restoreBinding(address, localId, config.getFile()));
    }
    storeBindings(peers);
  }

  /** Returns a view that reflects later replacements. */
  Map<String, Peer> getPeers() {
    return Collections.unmodifiableMap(peers);
  }

<<<<<<< HEAD
  /** Returns the addresses of the processes that have been replaced. */
  List<ProcessAddress> getReplacements() {
    return listAddresses(peers, peer -> peer.generation() > 0);
||||||| 8202c94b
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
=======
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
>>>>>>> patch
  }

  /** Durably records {@code address}, or throws a {@link CommandException} and changes nothing. */
  synchronized void replacePeer(ProcessAddress address) {
    Peer known = peers.get(address.id());
    if (known == null) {
      throw new CommandException("its topology file has no process with id " + address.id());
    }
<<<<<<< HEAD
    Peer replacement = address.applyTo(known);
    if (ProcessAddress.fromPeer(known).excludes(replacement)) {
      throw new CommandException("it has " + known.id() + " at " + known.formatBinding());
    }
    Map<String, Peer> newPeers = new HashMap<>(peers);
    newPeers.put(known.id(), replacement);
    storeBindings(newPeers);
    peers.put(known.id(), replacement);
  }

  private void restoreBinding(ProcessAddress stored, String localId, Path topologyFile) {
    Peer configured = peers.get(stored.id());
    if (configured == null || !stored.excludes(configured)) {
      return;
    }
    Peer bound = stored.applyTo(configured);
    String conflict =
        "%s has %s at %s, but %s has it at %s"
            .formatted(
                topologyFile,
                stored.id(),
                configured.formatBinding(),
                file.path(),
                bound.formatBinding());
    if (stored.id().equals(localId)) {
      throw new CommandException(conflict + "; change an address with 'cluster replace-node'");
    }
    LOGGER.warn("{}; using the latter", conflict);
    peers.put(stored.id(), bound);
  }

  /** At generation 0, only the nodes that share a quorum with this process are bound. */
  private void storeBindings(Map<String, Peer> source) {
    file.writeIfChanged(
        new Bindings(
            listAddresses(
                source,
                peer ->
                    peer.generation() > 0 || !Collections.disjoint(peer.shards(), localShards))));
  }

  private static List<ProcessAddress> listAddresses(
      Map<String, Peer> source, Predicate<Peer> filter) {
    return source.values().stream()
        .filter(filter)
        .sorted(Comparator.comparing(Peer::id))
        .map(ProcessAddress::fromPeer)
        .toList();
||||||| 8202c94b
    peers.put(
        known.id(),
        new Peer(
            known.id(),
            known.site(),
            address.host(),
            address.port(),
            known.shards(),
            address.generation()));
    return true;
=======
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
>>>>>>> patch
  }
}
