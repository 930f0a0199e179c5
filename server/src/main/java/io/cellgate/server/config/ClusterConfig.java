package io.cellgate.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** A validated topology file, and the locations of the files that belong to it. Immutable. */
public final class ClusterConfig {
  /** The name of a local cluster's topology file in its data directory. */
  public static final String LOCAL_FILE_NAME = "cluster.json";

  private final Path file;
  private final ClusterSettings settings;
  private final List<ProcessConfig> routers;
  private final List<ProcessConfig> nodes;
  private final Map<String, ProcessConfig> processesById = new LinkedHashMap<>();
  private final Topology topology;

  /** Throws a {@link CommandException} if the settings or the placement are invalid. */
  public ClusterConfig(Path file, ClusterSettings settings, List<ProcessConfig> processes) {
    validateLinkRoundTrip(settings);
    Placement.validateProcesses(processes);
    this.file = file.toAbsolutePath().normalize();
    this.settings = settings;
    routers =
        processes.stream()
            .filter(ProcessConfig::isRouter)
            .sorted(Comparator.comparing(ProcessConfig::id))
            .toList();
    nodes = Placement.sortNodes(processes);
    Stream.concat(routers.stream(), nodes.stream())
        .forEach(process -> processesById.put(process.id(), process));
    topology =
        new Topology(
            settings.clusterId(),
            Duration.between(Instant.EPOCH, settings.createdAt()).toNanos(),
            nodes.stream().map(ProcessConfig::toReplicaSpec).toList(),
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

  /** Returns the nodes by shard, and each shard's in order of preference as primary. */
  public List<ProcessConfig> getNodes() {
    return nodes;
  }

  public List<ProcessConfig> getProcesses() {
    return List.copyOf(processesById.values());
  }

  public ProcessConfig getProcess(String id) {
    ProcessConfig process = processesById.get(id);
    if (process == null) {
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
    if (shard < 0 || shard >= topology.getShardCount()) {
      throw new CommandException(
          "shard "
              + shard
              + " does not exist; the shards are 0 to "
              + (topology.getShardCount() - 1));
    }
    return topology.getReplicas(shard).stream().map(ReplicaSpec::id).toList();
  }

  public ClusterConfig withProcess(ProcessConfig process) {
    Map<String, ProcessConfig> processes = new LinkedHashMap<>(processesById);
    processes.put(process.id(), process);
    return new ClusterConfig(file, settings, List.copyOf(processes.values()));
  }

  /** Returns a checksum of what must never change: the id, site and shard of every node. */
  public long computePlacementChecksum() {
    CRC32C checksum = new CRC32C();
    nodes.forEach(node ->
        checksum.update(
            (node.id() + " " + node.site() + " " + node.shard() + "\n").getBytes(UTF_8)));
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
    return getProcesses().stream()
        .collect(Collectors.toMap(ProcessConfig::id, ProcessConfig::toPeer));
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
