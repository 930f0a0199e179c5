package io.cellgate.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.core.topology.Topology;
import io.cellgate.server.CommandException;
import io.cellgate.transport.netty.Credentials;
import io.cellgate.transport.netty.InjectedLinks;
import io.cellgate.transport.netty.Peer;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A validated topology file, and the locations of the files that belong to it. Immutable. */
public final class ClusterConfig {
  /** The name of a local cluster's topology file in its data directory. */
  public static final String LOCAL_FILE_NAME = "cluster.json";

  /** Puts node-a-10 after node-a-9. */
  private static final Comparator<String> NODE_ORDER =
      Comparator.comparing((String id) -> id.replaceFirst("\\d+$", ""))
          .thenComparingInt(String::length)
          .thenComparing(Comparator.naturalOrder());

  private final Path file;
  private final ClusterSettings settings;
  private final List<ProcessConfig> routers;
  private final List<ProcessConfig> nodes;
  private final Map<String, ProcessConfig> processesById = new LinkedHashMap<>();
  private final Map<String, ReplicaSpec> replicasById = new HashMap<>();
  private final Topology topology;

  /** Throws a {@link CommandException} if the settings or the placement are invalid. */
  public ClusterConfig(Path file, ClusterSettings settings, Placement placement) {
    validateLinkRoundTrip(settings);
    PlacementRules.validatePlacement(placement);
    this.file = file.toAbsolutePath().normalize();
    this.settings = settings;
    routers =
        placement.processes().stream()
            .filter(ProcessConfig::isRouter)
            .sorted(Comparator.comparing(ProcessConfig::id))
            .toList();
    List<ReplicaSpec> replicas = Placement.sortReplicas(placement.replicas());
    replicas.forEach(replica -> replicasById.put(replica.id(), replica));
    Map<String, ProcessConfig> nodesById =
        placement.getNodes().stream().collect(Collectors.toMap(ProcessConfig::id, node -> node));
    Stream<String> nodeIds =
        placement.hasNodePerReplica()
            ? replicas.stream().map(ReplicaSpec::nodeId)
            : nodesById.keySet().stream().sorted(NODE_ORDER);
    nodes = nodeIds.map(id -> requireNonNull(nodesById.get(id))).toList();
    Stream.concat(routers.stream(), nodes.stream())
        .forEach(process -> processesById.put(process.id(), process));
    topology =
        new Topology(
            settings.clusterId(),
            Duration.between(Instant.EPOCH, settings.createdAt()).toNanos(),
            replicas,
            routers.stream().map(ProcessConfig::toRouterSpec).toList());
  }

  public Path getFile() {
    return file;
  }

  public ClusterSettings getSettings() {
    return settings;
  }

  public Topology getTopology() {
    return topology;
  }

  public List<ProcessConfig> getRouters() {
    return routers;
  }

  /** Returns the nodes by id or, with a node per replica, in the order of their replicas. */
  public List<ProcessConfig> getNodes() {
    return nodes;
  }

  public List<ProcessConfig> getProcesses() {
    return List.copyOf(processesById.values());
  }

  public Placement getPlacement() {
    return new Placement(getProcesses(), topology.getReplicas());
  }

  public @Nullable ReplicaSpec findReplica(String id) {
    return replicasById.get(id);
  }

  public ProcessConfig getProcess(String id) {
    ProcessConfig process = processesById.get(id);
    if (process == null) {
      ReplicaSpec replica = findReplica(id);
      if (replica != null) {
        throw new CommandException(
            "'" + id + "' is a replica, expected a process; its node is " + replica.nodeId());
      }
      throw new CommandException(
          file
              + " has no process with id '"
              + id
              + "'; ids look like "
              + routers.getFirst().id()
              + " and "
              + nodes.getFirst().id());
    }
    return process;
  }

  public ProcessConfig getNode(String id) {
    ProcessConfig process = getProcess(id);
    if (process.isRouter()) {
      throw new CommandException("'" + id + "' is a router, expected a node");
    }
    return process;
  }

  public List<String> getProcessIds() {
    return List.copyOf(processesById.keySet());
  }

  public List<String> getProcessIds(String site) {
    if (!topology.getSites().contains(site)) {
      throw new CommandException(
          "site '"
              + site
              + "' does not exist; the sites are "
              + String.join(", ", topology.getSites()));
    }
    return getProcesses().stream()
        .filter(process -> process.site().equals(site))
        .map(ProcessConfig::id)
        .toList();
  }

  public List<String> getReplicaIds(int shard) {
    return getReplicas(shard).stream().map(ReplicaSpec::id).toList();
  }

  /** Returns the replicas of {@code shard}, which a user gave, in order of preference. */
  public List<ReplicaSpec> getReplicas(int shard) {
    if (shard < 0 || shard >= topology.getShardCount()) {
      throw new CommandException(
          "shard "
              + shard
              + " does not exist; the shards are 0 to "
              + (topology.getShardCount() - 1));
    }
    return topology.getReplicas(shard);
  }

  public ClusterConfig withProcesses(List<ProcessConfig> replacements) {
    Map<String, ProcessConfig> processes = new LinkedHashMap<>(processesById);
    replacements.forEach(process -> processes.put(process.id(), process));
    return new ClusterConfig(
        file, settings, new Placement(List.copyOf(processes.values()), topology.getReplicas()));
  }

  /**
   * Returns a checksum of what must never change: the id, site, shard and node of every replica.
   */
  public long computePlacementChecksum() {
    CRC32C checksum = new CRC32C();
    for (ReplicaSpec replica : topology.getReplicas()) {
      // The data directories of version 1 files store the checksum without the node.
      String node = replica.nodeId().equals(replica.id()) ? "" : " " + replica.nodeId();
      checksum.update(
          (replica.id() + " " + replica.site() + " " + replica.shard() + node + "\n")
              .getBytes(UTF_8));
    }
    return checksum.getValue();
  }

  public InetSocketAddress getListenAddress(ProcessConfig process, int port) {
    String host = settings.listenAddress().isEmpty() ? process.host() : settings.listenAddress();
    InetSocketAddress address = new InetSocketAddress(host, port);
    if (address.isUnresolved()) {
      throw new CommandException("host '" + host + "' of " + process.id() + " does not resolve");
    }
    return address;
  }

  public String getHttpUrl(ProcessConfig process) {
    return (settings.tls() ? "https://" : "http://")
        + Hosts.formatAddress(process.host(), process.httpPort())
        + "/";
  }

  /** Returns the directory that holds one data directory per process. */
  public Path getDataRoot() {
    return file.resolveSibling(settings.dataDirectory()).normalize();
  }

  public Secrets getSecrets() {
    return new Secrets(file.resolveSibling(settings.secretsDirectory()).normalize());
  }

  public String getRootPassword() {
    return getSecrets().readRootPassword();
  }

  /** Returns the credentials and address book of {@code localId}, a process or the operator. */
  public Credentials createCredentials(String localId, Map<String, Peer> peers) {
    String certificateName =
        localId.equals(Credentials.OPERATOR_ID) ? localId : getProcess(localId).host();
    return new Credentials(
        settings.clusterId() ^ computePlacementChecksum(),
        localId,
        peers,
        getSecrets().readClusterSecret(),
        settings.tls() ? getSecrets().loadPeerTls(certificateName) : null,
        settings.allowFaults()
            ? InjectedLinks.create(settings.linkRoundTrip())
            : InjectedLinks.createDisabled());
  }

  /** Returns the credentials of {@code localId} with the addresses in this file. */
  public Credentials createCredentials(String localId) {
    return createCredentials(localId, getPeers());
  }

  public Map<String, Peer> getPeers() {
    return getProcesses().stream().collect(Collectors.toMap(ProcessConfig::id, this::createPeer));
  }

  private Peer createPeer(ProcessConfig process) {
    Set<Integer> shards =
        process.isRouter()
            ? Set.of()
            : topology.getHostedReplicas(process.id()).stream()
                .map(ReplicaSpec::shard)
                .collect(Collectors.toUnmodifiableSet());
    return new Peer(
        process.id(), process.site(), process.host(), process.port(), shards, process.generation());
  }

  private static void validateLinkRoundTrip(ClusterSettings settings) {
    Duration roundTrip = settings.linkRoundTrip();
    if (roundTrip.compareTo(TopologyFile.MAX_LINK_ROUND_TRIP) > 0) {
      throw new CommandException(
          "link_rtt is "
              + Durations.format(roundTrip)
              + ", but primaries keep their leases only up to "
              + Durations.format(TopologyFile.MAX_LINK_ROUND_TRIP));
    }
    if (!roundTrip.isZero() && !settings.allowFaults()) {
      throw new CommandException(
          "link_rtt injects latency, so it requires allow_faults to be true");
    }
  }
}
