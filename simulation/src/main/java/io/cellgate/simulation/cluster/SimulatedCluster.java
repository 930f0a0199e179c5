package io.cellgate.simulation.cluster;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.Counters;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.core.topology.RouterSpec;
import io.cellgate.core.topology.Topology;
import io.cellgate.node.NodeStatus;
import io.cellgate.simulation.check.AcknowledgedOnTwoSites;
import io.cellgate.simulation.check.SinglePrimary;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.runtime.Scheduler;
import io.cellgate.simulation.runtime.SimulatedNetwork;
import io.cellgate.simulation.workload.Gateway;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The nodes and routers of three sites, with the checks that watch them while they run. */
public final class SimulatedCluster {
  public static final List<String> SITES = List.of("a", "b", "c");
  public static final int REPLICA_COUNT = 5;
  private static final long INITIAL_POSITION = 1_800_000_000_000_000_000L;

  private final ClusterConfig config;
  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final SplittableRandom random;
  private final SimulatedPlacement placement;
  private Topology topology;
  private Partitioning partitioning = Partitioning.UNDIVIDED;
  private final Counters counters = new Counters();
  private final AcknowledgedOnTwoSites durabilityCheck = new AcknowledgedOnTwoSites();
  private final List<SinglePrimary> primaryChecks;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private List<HostedReplica> replicas = List.of();
  private Map<Integer, List<HostedReplica>> replicasByShard = Map.of();
  private final List<SimulatedRouter> routers = new ArrayList<>();
  private final Map<String, String> hostsByRouterId = new HashMap<>();

  /** Creates the machines. No process runs until {@link Member#start}. */
  public SimulatedCluster(ClusterConfig config, Scheduler scheduler, SplittableRandom random) {
    this.config = config;
    this.scheduler = scheduler;
    this.network = new SimulatedNetwork(scheduler, config.network(), random.split());
    this.topology = createTopology(config);
    this.primaryChecks = Stream.generate(SinglePrimary::new).limit(config.shardCount()).toList();
    for (String id : topology.getNodeIds()) {
      String site = topology.getHostedReplicas(id).getFirst().site();
      nodes.add(new SimulatedNode(this, createMachine(id, site, random), random.split()));
    }
    setTopology(topology);
    for (RouterSpec spec : topology.getRouters()) {
      routers.add(new SimulatedRouter(this, createMachine(spec.id(), spec.site(), random), spec));
    }
    this.random = random;
    this.placement = new SimulatedPlacement(this, scheduler, random.split());
  }

  /** Adopts {@code newTopology} for the checks, the faults and starting processes. */
  void setTopology(Topology newTopology) {
    topology = newTopology;
    Map<String, SimulatedNode> nodesById =
        nodes.stream().collect(Collectors.toMap(node -> node.getMachine().getId(), node -> node));
    replicas =
        topology.getReplicas().stream()
            .map(spec -> Objects.requireNonNull(nodesById.get(spec.nodeId())).getReplica(spec))
            .toList();
    replicasByShard = replicas.stream().collect(Collectors.groupingBy(HostedReplica::getShard));
  }

  /** Starts a node without replicas in {@code site}. */
  public SimulatedNode addNode(String site) {
    Machine machine = createMachine("added-" + site + "-" + nodes.size(), site, random);
    nodes.add(new SimulatedNode(this, machine, random.split()));
    nodes.getLast().start();
    return nodes.getLast();
  }

  /** Puts {@code router} on the host of {@code node}. Only suspensions then hit them together. */
  public void shareHost(SimulatedRouter router, SimulatedNode node) {
    hostsByRouterId.put(router.getMachine().getId(), node.getMachine().getId());
  }

  /** Returns the members on the host of {@code member}, including itself. */
  public List<Member> getHostMembers(Member member) {
    return getMembers().stream().filter(other -> getHost(other).equals(getHost(member))).toList();
  }

  String getHost(String processId) {
    return hostsByRouterId.getOrDefault(processId, processId);
  }

  private String getHost(Member member) {
    return getHost(member.getMachine().getId());
  }

  /** Returns the most suspended time that the positions of two different hosts both lack. */
  long getSharedSuspensionNanos() {
    Map<String, Long> nanosByHost = new HashMap<>();
    for (Member member : getMembers()) {
      long nanos = member.getMachine().getSuspensionLagNanos();
      if (nanos > 0) {
        nanosByHost.merge(getHost(member), nanos, Math::max);
      }
    }
    return nanosByHost.values().stream()
        .sorted(Comparator.reverseOrder())
        .skip(1)
        .findFirst()
        .orElse(0L);
  }

  /** Applies to the nodes that start from now on. */
  public void setPartitioning(Partitioning newPartitioning) {
    partitioning = newPartitioning;
  }

  Partitioning getPartitioning() {
    return partitioning;
  }

  public SimulatedPlacement getPlacement() {
    return placement;
  }

  public ClusterConfig getConfig() {
    return config;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  long getTime() {
    return scheduler.getTime();
  }

  public Topology getTopology() {
    return topology;
  }

  /** Returns the sums over all processes. */
  public Counters getCounters() {
    return counters;
  }

  public AcknowledgedOnTwoSites getDurabilityCheck() {
    return durabilityCheck;
  }

  public SinglePrimary getPrimaryCheck(int shard) {
    return primaryChecks.get(shard);
  }

  public List<SimulatedNode> getNodes() {
    return List.copyOf(nodes);
  }

  /** Returns the nodes that host {@code shard}, in the order of its replicas. */
  public List<SimulatedNode> getNodes(int shard) {
    return getReplicas(shard).stream().map(HostedReplica::getNode).toList();
  }

  public List<SimulatedRouter> getRouters() {
    return routers;
  }

  public List<Member> getMembers() {
    return Stream.<Member>concat(nodes.stream(), routers.stream()).toList();
  }

  public List<Member> getMembers(String site) {
    return getMembers().stream()
        .filter(member -> member.getMachine().getSite().equals(site))
        .toList();
  }

  public Member getMember(Machine machine) {
    return getMembers().stream()
        .filter(member -> member.getMachine().equals(machine))
        .findFirst()
        .orElseThrow();
  }

  public List<HostedReplica> getReplicas() {
    return replicas;
  }

  /** Returns the replicas of {@code shard} in order of preference, and then an incoming one. */
  public List<HostedReplica> getReplicas(int shard) {
    return Objects.requireNonNull(replicasByShard.get(shard));
  }

  /** Returns the running primary of {@code shard} with the highest term, or null. */
  public @Nullable HostedReplica findPrimary(int shard) {
    HostedReplica primary = null;
    long highestTerm = -1;
    for (HostedReplica replica : getReplicas(shard)) {
      NodeStatus status = replica.findStatus();
      if (status != null
          && status.role() == NodeStatus.Role.PRIMARY
          && status.replication().term() > highestTerm) {
        primary = replica;
        highestTerm = status.replication().term();
      }
    }
    return primary;
  }

  /** Returns the routers that are running or paused. */
  public List<Gateway> getGateways() {
    return routers.stream().map(SimulatedRouter::findGateway).filter(Objects::nonNull).toList();
  }

  /** Blocks all traffic between {@code members} and the other machines, until cancelled. */
  public Cancellable isolate(Collection<? extends Member> members) {
    Set<Machine> inside = getMachines(members);
    return network.partition(
        (sender, receiver) -> inside.contains(sender) != inside.contains(receiver));
  }

  public static Set<Machine> getMachines(Collection<? extends Member> members) {
    return members.stream().map(Member::getMachine).collect(Collectors.toSet());
  }

  private Machine createMachine(String id, String site, SplittableRandom random) {
    double drift = config.maxClockDrift() * random.nextInt(-1, 2);
    Machine machine = new Machine(id, site, drift, scheduler, random.split());
    machine.setDiskLatencyNanos(config.diskLatencyNanos());
    network.addMachine(machine);
    return machine;
  }

  /** Places replicas 2+2+1, rotated by shard, with the two-replica sites first. */
  private static Topology createTopology(ClusterConfig config) {
    List<ReplicaSpec> replicas = new ArrayList<>();
    for (int shard = 0; shard < config.shardCount(); shard++) {
      for (int replica = 0; replica < REPLICA_COUNT; replica++) {
        String site = SITES.get((shard + (replica == 4 ? 2 : replica % 2)) % SITES.size());
        int indexInSite = replica / 2 % 2;
        String id = "shard-%d-%s-%d".formatted(shard, site, indexInSite);
        // Shards 0 and 3 share all five nodes, and so do 1 and 4. Others overlap in part.
        int nodeOffset = shard % SITES.size() + shard / (2 * SITES.size());
        String nodeId =
            config.nodesPerSite() == ClusterConfig.ONE_REPLICA_PER_NODE
                ? id
                : "node-%s-%d".formatted(site, (nodeOffset + indexInSite) % config.nodesPerSite());
        replicas.add(new ReplicaSpec(id, site, shard, nodeId));
      }
    }
    List<RouterSpec> routers = new ArrayList<>();
    for (String site : SITES) {
      for (int index = 0; index < config.routersPerSite(); index++) {
        routers.add(new RouterSpec("router-" + site + "-" + index, site, "", 0, 0));
      }
    }
    return new Topology(1, INITIAL_POSITION, replicas, routers);
  }
}
