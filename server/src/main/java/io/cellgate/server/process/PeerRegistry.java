package io.cellgate.server.process;

import io.cellgate.server.CommandException;
import io.cellgate.server.admin.ProcessAddress;
import io.cellgate.server.config.ChecksummedFile;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.PlacementMap;
import io.cellgate.transport.netty.Peer;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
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

  private final Map<String, Peer> peers = new ConcurrentHashMap<>();
  private final ChecksummedFile<Bindings> file;
  private final String localId;
  private final boolean isNode;

  /** The content of {@link #file}. It can have processes that an outdated placement lacks. */
  private Map<String, ProcessAddress> bindingsById = new TreeMap<>();

  private Runnable changeListener = () -> {};

  /** Throws a {@link CommandException} if {@code localId} is bound to another address. */
  PeerRegistry(ClusterConfig config, String localId) {
    this.localId = localId;
    this.isNode = !config.getProcess(localId).isRouter();
    DataDirectory directory = new DataDirectory(config, localId);
    file = new ChecksummedFile<>(directory.getAddressFile(), Bindings.class);
    Bindings stored = file.read();
    if (stored == null) {
      // A node that may have forgotten a replacement must not complete the old node's quorum.
      directory.deleteRollbackRecord();
    } else {
      stored.peers().forEach(address -> bindingsById.put(address.id(), address));
    }
    addPeers(config);
  }

  /** Sets what runs after each change of the peers, in place of the previous listener. */
  synchronized void setChangeListener(Runnable listener) {
    changeListener = listener;
  }

  /** Returns a view that reflects later replacements. */
  Map<String, Peer> getPeers() {
    return Collections.unmodifiableMap(peers);
  }

  /** Returns the addresses of the processes that have been replaced. */
  List<ProcessAddress> getReplacements() {
    return peers.values().stream()
        .filter(peer -> peer.generation() > 0)
        .sorted(Comparator.comparing(Peer::id))
        .map(ProcessAddress::fromPeer)
        .toList();
  }

  /**
   * Durably records the processes and generations that are new in {@code config}, or throws a
   * {@link CommandException} and changes nothing. This process never takes its own replacement's
   * generation.
   */
  synchronized void addPeers(ClusterConfig config) {
    List<Peer> newPeers =
        config.getPeers().values().stream()
            .filter(peer -> {
              Peer known = peers.get(peer.id());
              return known == null
                  || (peer.generation() > known.generation() && !peer.id().equals(localId));
            })
            .map(peer -> applyStoredBinding(peer, config.getFile()))
            .toList();
    if (!newPeers.isEmpty()) {
      storePeers(newPeers);
    }
    List<Peer> removedPeers =
        peers.values().stream()
            .filter(peer ->
                !peer.isRemoved() && config.getState(peer.id()) == PlacementMap.State.REMOVED)
            .toList();
    if (!removedPeers.isEmpty()) {
      removedPeers.forEach(peer -> peers.put(peer.id(), peer.markRemoved()));
      changeListener.run();
    }
  }

  /** Durably records {@code address}, or throws a {@link CommandException} and changes nothing. */
  synchronized void replacePeer(ProcessAddress address) {
    Peer known = peers.get(address.id());
    if (known == null) {
      throw new CommandException("its topology file has no process with id " + address.id());
    }
    Peer replacement = address.applyTo(known);
    if (ProcessAddress.fromPeer(known).excludes(replacement)) {
      throw new CommandException("it has " + known.id() + " at " + known.formatBinding());
    }
    storePeers(List.of(replacement));
  }

  private Peer applyStoredBinding(Peer configured, Path topologyFile) {
    ProcessAddress stored = bindingsById.get(configured.id());
    if (stored == null || !stored.excludes(configured)) {
      return configured;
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
    return bound;
  }

  /** At generation 0 only nodes bind each other: any two of them can come to share a quorum. */
  private void storePeers(List<Peer> newPeers) {
    Map<String, ProcessAddress> newBindings = new TreeMap<>(bindingsById);
    newPeers.stream()
        .filter(peer -> peer.generation() > 0 || (isNode && peer.isNode()))
        .forEach(peer -> newBindings.put(peer.id(), ProcessAddress.fromPeer(peer)));
    file.writeIfChanged(new Bindings(List.copyOf(newBindings.values())));
    bindingsById = newBindings;
    newPeers.forEach(peer -> peers.put(peer.id(), peer));
    changeListener.run();
  }
}
