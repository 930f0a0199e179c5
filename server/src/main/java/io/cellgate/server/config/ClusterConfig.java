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
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A validated topology file with the later changes of a {@link PlacementMap}, and the locations of
 * the files that belong to it. Immutable.
 */
public final class ClusterConfig {
  /** The name of a local cluster's topology file in its data directory. */
  public static final String LOCAL_FILE_NAME = "cluster.json";

  /** Puts node-a-10 after node-a-9. */
  private static final Comparator<ProcessConfig> PROCESS_ORDER =
      Comparator.comparing(
          ProcessConfig::id,
          Comparator.comparing((String id) -> id.replaceFirst("\\d+$", ""))
              .thenComparingInt(String::length)
              .thenComparing(Comparator.naturalOrder()));

  private static final Duration MIN_REPLACE_AFTER = Duration.ofSeconds(1);

  private final Path file;
  private final ClusterSettings settings;
  private final Placement initialPlacement;
  private final Topology initialTopology;
  private final PlacementMap placementMap;

  /** Includes the removed processes. */
  private final Map<String, ProcessConfig> knownProcessesById = new LinkedHashMap<>();

  private final List<ProcessConfig> routers;
  private final List<ProcessConfig> nodes;
  private final Map<String, ProcessConfig> processesById = new LinkedHashMap<>();

  /** A router asks for each request. */
  private final Map<String, String> machineNamesById = new ConcurrentHashMap<>();

  private final Map<String, ReplicaSpec> replicasById = new HashMap<>();
  private final Topology topology;

  /** Throws a {@link CommandException} if the settings or the placement are invalid. */
  public ClusterConfig(Path file, ClusterSettings settings, Placement placement) {
    this(file, settings, placement, PlacementMap.EMPTY);
    validate();
  }

  /** The changes are checked only by {@link #validate}. */
  ClusterConfig(
      Path file, ClusterSettings settings, Placement placement, PlacementMap placementMap) {
    this(
        file.toAbsolutePath().normalize(),
        settings,
        sortPlacement(placement, placementMap),
        null,
        placementMap);
  }

  private ClusterConfig(
      Path file,
      ClusterSettings settings,
      Placement initialPlacement,
      @Nullable Topology initialTopology,
      PlacementMap placementMap) {
    this.file = file;
    this.settings = settings;
    this.initialPlacement = initialPlacement;
    this.initialTopology =
        initialTopology != null
            ? initialTopology
            : new Topology(
                settings.clusterId(),
                Duration.between(Instant.EPOCH, settings.createdAt()).toNanos(),
                initialPlacement.replicas(),
                List.of());
    this.placementMap = placementMap;
    initialPlacement.processes().forEach(process -> knownProcessesById.put(process.id(), process));
    placementMap.processes().values().stream()
        .map(PlacementMap.Change::process)
        .sorted(PROCESS_ORDER)
        .forEach(process ->
            knownProcessesById.merge(
                process.id(),
                process,
                (initial, later) -> later.generation() > initial.generation() ? later : initial));
    List<ProcessConfig> present =
        knownProcessesById.values().stream()
            .filter(process -> getState(process.id()) != PlacementMap.State.REMOVED)
            .toList();
    routers = present.stream().filter(ProcessConfig::isRouter).toList();
    nodes = present.stream().filter(process -> !process.isRouter()).toList();
    Stream.concat(routers.stream(), nodes.stream())
        .forEach(process -> processesById.put(process.id(), process));
    List<ReplicaSpec> replicas =
        IntStream.range(0, this.initialTopology.getShardCount())
            .boxed()
            .flatMap(shard -> getShard(shard).toConfiguration().getMembers().stream())
            .toList();
    replicas.forEach(replica -> replicasById.put(replica.id(), replica));
    topology =
        this.initialTopology.withMembers(
            replicas,
            routers.stream()
                .filter(router -> getState(router.id()) == PlacementMap.State.ACTIVE)
                .map(ProcessConfig::toRouterSpec)
                .toList());
  }

  /** Validates the initial {@code placement}, and returns it in an order that no file affects. */
  private static Placement sortPlacement(Placement placement, PlacementMap changes) {
    PlacementRules.validateIdsAndAddresses(
        placement.processes().stream()
            .filter(process -> !changes.processes().containsKey(process.id()))
            .toList());
    PlacementRules.validatePlacement(placement);
    List<ReplicaSpec> replicas = Placement.sortReplicas(placement.replicas());
    Map<String, ProcessConfig> nodesById = new HashMap<>();
    placement.getNodes().forEach(node -> nodesById.put(node.id(), node));
    return new Placement(
        Stream.concat(
                placement.processes().stream()
                    .filter(ProcessConfig::isRouter)
                    .sorted(Comparator.comparing(ProcessConfig::id)),
                placement.hasNodePerReplica()
                    ? replicas.stream()
                        .map(replica -> requireNonNull(nodesById.get(replica.nodeId())))
                    : nodesById.values().stream().sorted(PROCESS_ORDER))
            .toList(),
        replicas);
  }

  /**
   * Returns this, or throws a {@link CommandException} if a setting or an added process is invalid.
   */
  public ClusterConfig validate() {
    validateLinkRoundTrip(settings);
    if (settings.replaceAfter().compareTo(MIN_REPLACE_AFTER) < 0) {
      throw new CommandException(
          "replace_after is "
              + Durations.format(settings.replaceAfter())
              + ", but must be at least "
              + MIN_REPLACE_AFTER.toSeconds()
              + "s");
    }
    PlacementRules.validateIdsAndAddresses(getProcesses());
    PlacementRules.requireSiteCount(
        getProcesses().stream().map(ProcessConfig::site).distinct().sorted().toList());
    if (!getPrimarySite().isEmpty()) {
      PlacementRules.requireSite(getPrimarySite(), topology.getSites());
    }
    for (ReplicaSpec replica : initialPlacement.replicas()) {
      if (knownProcessesById.containsKey(replica.id()) && !replica.id().equals(replica.nodeId())) {
        throw new CommandException("id '" + replica.id() + "' is reserved or used twice");
      }
    }
    return this;
  }

  /** Returns this configuration with {@code updates} merged in, or itself if they add nothing. */
  public ClusterConfig withPlacementMap(PlacementMap updates) {
    PlacementMap merged = placementMap.merge(updates);
    return merged.equals(placementMap)
        ? this
        : new ClusterConfig(file, settings, initialPlacement, initialTopology, merged);
  }

  public ClusterConfig withSettings(ClusterSettings newSettings) {
    return new ClusterConfig(file, newSettings, initialPlacement, placementMap).validate();
  }

  public PlacementMap getPlacementMap() {
    return placementMap;
  }

  /** Returns the processes and replicas with which the cluster was created. */
  public Placement getInitialPlacement() {
    return initialPlacement;
  }

  public PlacementMap.State getState(String processId) {
    PlacementMap.Change change = placementMap.processes().get(processId);
    return change == null ? PlacementMap.State.ACTIVE : change.state();
  }

  /** Returns whether a process has or had the id {@code processId}. */
  public boolean isKnown(String processId) {
    return knownProcessesById.containsKey(processId);
  }

  /** Returns the newest configuration of {@code shard} that is known to be committed. */
  public PlacementMap.Shard getShard(int shard) {
    PlacementMap.Shard changed = placementMap.shards().get(shard);
    return changed != null
        ? changed
        : new PlacementMap.Shard(0, 0, initialTopology.getReplicas(shard), null);
  }

  /** Returns the site that keeps every primary while it is healthy, or an empty string. */
  public String getPrimarySite() {
    PlacementMap.PrimarySite choice = placementMap.primarySite();
    return choice == null ? "" : choice.site();
  }

  /** Returns this configuration with the primary site {@code site}, or none if that is empty. */
  public ClusterConfig withPrimarySite(String site) {
    return site.equals(getPrimarySite())
        ? this
        : withPlacementMap(placementMap.createPrimarySiteUpdate(site)).validate();
  }

  /** Returns the sites in which the voters of {@code shard} belong. */
  public VoterSites getVoterSites(int shard) {
    return VoterSites.create(initialTopology.getReplicas(shard), getPrimarySite());
  }

  /** Returns whether the removal of {@code replica} from its shard has committed. */
  public boolean isRetired(ReplicaSpec replica) {
    return !replicasById.containsKey(replica.id())
        && getShard(replica.shard()).computeSerialNumber() >= replica.getSerialNumber();
  }

  /** Returns whether the node {@code nodeId} was created for one replica, which has its id. */
  public boolean isSingleReplicaNode(String nodeId) {
    return initialTopology.getHostedReplicas(nodeId).stream()
        .anyMatch(replica -> replica.id().equals(nodeId));
  }

  /** Returns the number of replicas for which the node {@code nodeId} sizes its memory. */
  public int estimateReplicaCount(String nodeId) {
    int count =
        Math.max(
            topology.getHostedReplicas(nodeId).size(),
            initialTopology.getHostedReplicas(nodeId).size());
    if (!initialTopology.getHostedReplicas(nodeId).isEmpty()) {
      return count;
    }
    String site = getProcess(nodeId).site();
    long siteReplicaCount =
        replicasById.values().stream().filter(replica -> replica.site().equals(site)).count();
    long sharedNodeCount =
        nodes.stream()
            .filter(node -> node.site().equals(site) && !isSingleReplicaNode(node.id()))
            .count();
    return Math.max(
        Math.max(count, 2), (int) Math.ceilDiv(siteReplicaCount, Math.max(2, sharedNodeCount)));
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

  /**
   * Returns the initial nodes by id or in the order of their own replicas, and then the added ones.
   */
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

  /**
   * Returns a name that the processes of one machine share, or null for an unknown {@code
   * processId}. On loopback each process counts as a machine.
   */
  public @Nullable String findMachineName(String processId) {
    ProcessConfig process = processesById.get(processId);
    if (process == null) {
      return null;
    }
    return machineNamesById.computeIfAbsent(
        processId,
        _ -> Hosts.isLoopback(process.host()) ? processId : Hosts.canonicalize(process.host()));
  }

  public ProcessConfig getProcess(String id) {
    ProcessConfig process = processesById.get(id);
    if (process == null) {
      if (isKnown(id)) {
        throw new CommandException("'" + id + "' was removed from the cluster");
      }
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
    PlacementRules.requireSite(site, topology.getSites());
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
    Map<String, ProcessConfig> replacementsById =
        replacements.stream().collect(Collectors.toMap(ProcessConfig::id, process -> process));
    UnaryOperator<ProcessConfig> replace =
        process -> replacementsById.getOrDefault(process.id(), process);
    Map<String, PlacementMap.Change> changes = new HashMap<>(placementMap.processes());
    changes.replaceAll(
        (_, change) -> new PlacementMap.Change(replace.apply(change.process()), change.state()));
    return new ClusterConfig(
            file,
            settings,
            new Placement(
                initialPlacement.processes().stream().map(replace).toList(),
                initialPlacement.replicas()),
            new PlacementMap(changes, placementMap.shards(), placementMap.primarySite()))
        .validate();
  }

  /**
   * Returns a checksum of the initial replicas, from which every shard's configurations descend. No
   * move changes it.
   */
  public long computePlacementChecksum() {
    CRC32C checksum = new CRC32C();
    for (ReplicaSpec replica : initialPlacement.replicas()) {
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

  /** Includes the removed processes, which may connect to learn of their removal. */
  public Map<String, Peer> getPeers() {
    return knownProcessesById.values().stream()
        .collect(
            Collectors.toMap(
                ProcessConfig::id,
                process ->
                    new Peer(
                        process.id(),
                        process.site(),
                        process.host(),
                        process.port(),
                        !process.isRouter(),
                        process.generation(),
                        getState(process.id()) == PlacementMap.State.REMOVED)));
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
