package io.cellgate.server.config;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.topology.ReplicaSpec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Places each shard's five replicas 2+2+1 over three sites, and balances them over the nodes. */
public final class PlacementPlanner {
  /**
   * The ranks in {@link Placement#sortReplicas} that do the same work: the primary and its
   * successor, and then the replica that each site prefers for reads.
   */
  private static final List<List<Integer>> RANKS_BY_DUTY = List.of(List.of(0, 1), List.of(2, 3, 4));

  private final Map<String, List<String>> hostsBySite;
  private final List<String> sites;
  private final int shardCount;
  private final NodeLayout layout;

  /** The sites that take turns in having only one replica of a shard. */
  private final List<String> singleReplicaSites;

  /** The host of each node, in the order in which ports are assigned. */
  private final Map<String, String> hostsByNode = new LinkedHashMap<>();

  private final List<ReplicaSpec> replicas;

  /** {@code primarySite} gets two replicas of each shard, unless it is empty. */
  public PlacementPlanner(
      Map<String, List<String>> hostsBySite,
      int shardCount,
      NodeLayout layout,
      String primarySite) {
    this.hostsBySite = hostsBySite;
    this.sites = hostsBySite.keySet().stream().sorted().toList();
    this.shardCount = shardCount;
    this.layout = layout;
    PlacementRules.requireSiteCount(sites);
    if (!primarySite.isEmpty()) {
      PlacementRules.requireSite(primarySite, sites);
    }
    this.singleReplicaSites = sites.stream().filter(site -> !site.equals(primarySite)).toList();
    this.replicas =
        layout.equals(NodeLayout.NODE_PER_REPLICA) ? placeOnOwnNodes() : placeOnSharedNodes();
  }

  /** Returns the ids of the nodes. One that would host no replica is left out. */
  public Set<String> getNodeIds() {
    return replicas.stream().map(ReplicaSpec::nodeId).collect(Collectors.toSet());
  }

  /**
   * Adds a router on every host, or on those that {@code routerHostsBySite} has for a site. Only
   * the first router of a site on a host gets the site's MySQL port.
   */
  public Placement createPlacement(Map<String, List<String>> routerHostsBySite, PortSource ports) {
    Map<String, String> sitesByNode = new HashMap<>();
    replicas.forEach(replica -> sitesByNode.put(replica.nodeId(), replica.site()));
    List<ProcessConfig> processes = new ArrayList<>();
    for (String site : sites) {
      List<String> routerHosts = routerHostsBySite.getOrDefault(site, getHosts(site));
      for (int hostIndex = 0; hostIndex < routerHosts.size(); hostIndex++) {
        String host = routerHosts.get(hostIndex);
        processes.add(
            ProcessConfig.createRouter(
                "router-" + site + "-" + hostIndex,
                site,
                host,
                ports.nextPort(host),
                ports.nextPort(host),
                routerHosts.indexOf(host) == hostIndex
                    ? ports.getMysqlPort(sites.indexOf(site))
                    : ports.nextPort(host)));
      }
      hostsByNode.forEach((id, host) -> {
        if (site.equals(sitesByNode.get(id))) {
          processes.add(
              ProcessConfig.createNode(id, site, host, ports.nextPort(host), ports.nextPort(host)));
        }
      });
    }
    return new Placement(processes, replicas);
  }

  private List<ReplicaSpec> placeOnOwnNodes() {
    List<ReplicaSpec> ownReplicas = createReplicas();
    Map<String, String> hostsById =
        balanceReplicas(ownReplicas, replica -> getHosts(replica.site()));
    ownReplicas.forEach(
        replica -> hostsByNode.put(replica.id(), requireNonNull(hostsById.get(replica.id()))));
    return ownReplicas;
  }

  private List<ReplicaSpec> placeOnSharedNodes() {
    for (String site : sites) {
      List<String> hosts = getHosts(site);
      for (int index = 0; index < layout.countSiteNodes(hosts.size()); index++) {
        hostsByNode.put(formatNodeId(site, index), hosts.get(index % hosts.size()));
      }
    }
    List<ReplicaSpec> unplaced = createReplicas();
    Map<String, String> nodesById = balanceReplicas(unplaced, this::getNodePair);
    return unplaced.stream()
        .map(replica ->
            new ReplicaSpec(
                replica.id(),
                replica.site(),
                replica.shard(),
                requireNonNull(nodesById.get(replica.id()))))
        .toList();
  }

  /**
   * Returns the two nodes of its site that may host {@code replica}. A range of shards shares one
   * pair in each site, so a node has few peers. Consecutive nodes are on different hosts. With an
   * odd node count, each node is in two pairs.
   */
  private List<String> getNodePair(ReplicaSpec replica) {
    int nodeCount = layout.countSiteNodes(getHosts(replica.site()).size());
    int pairCount = Math.min(nodeCount % 2 == 0 ? nodeCount / 2 : nodeCount, shardCount);
    int firstIndex = 2 * (replica.shard() * pairCount / shardCount);
    return List.of(
        formatNodeId(replica.site(), firstIndex % nodeCount),
        formatNodeId(replica.site(), (firstIndex + 1) % nodeCount));
  }

  /** Returns every shard's replicas, each on a node with its own id. */
  private List<ReplicaSpec> createReplicas() {
    List<ReplicaSpec> created = new ArrayList<>();
    for (int shard = 0; shard < shardCount; shard++) {
      for (String site : sites) {
        int replicaCount =
            site.equals(singleReplicaSites.get((shard + 2) % singleReplicaSites.size()))
                ? 1
                : Placement.MAX_REPLICAS_PER_SITE;
        for (int replicaIndex = 0; replicaIndex < replicaCount; replicaIndex++) {
          String id = "shard-" + shard + "-" + site + "-" + replicaIndex;
          created.add(new ReplicaSpec(id, site, shard, id));
        }
      }
    }
    return created;
  }

  /**
   * Returns, by replica id, the candidate host or node that has the fewest replicas with the same
   * duty, apart from the shard's other replica where possible.
   */
  private static Map<String, String> balanceReplicas(
      List<ReplicaSpec> replicas, Function<ReplicaSpec, List<String>> getCandidates) {
    List<ReplicaSpec> sortedReplicas = Placement.sortReplicas(replicas);
    Set<String> shardLocations = new HashSet<>();
    Map<String, String> locationsById = new HashMap<>();
    for (List<Integer> ranks : RANKS_BY_DUTY) {

      Map<String, Map<String, Integer>> countsByGroup = new HashMap<>();
      for (int rank : ranks) {
        for (int index = rank; index < sortedReplicas.size(); index += Placement.REPLICA_COUNT) {
          ReplicaSpec replica = sortedReplicas.get(index);
          List<String> candidates = getCandidates.apply(replica);
          // The primaries of each node get successors in both other sites, and on each node there.
          String failoverGroup =
              switch (rank) {
                case 0 -> sortedReplicas.get(index + 1).site();
                case 1 -> "after " + locationsById.get(sortedReplicas.get(index - 1).id());
                default -> "";
              };
          // Counted among these candidates first, because a node can be in two pairs.
          List<Map<String, Integer>> countsByPriority =
              Stream.of(candidates.toString(), candidates + " " + failoverGroup, "all")
                  .map(group -> countsByGroup.computeIfAbsent(group, _ -> new HashMap<>()))
                  .toList();
          Comparator<String> order =
              Comparator.comparing(
                  candidate -> shardLocations.contains(replica.shard() + " " + candidate));
          for (Map<String, Integer> counts : countsByPriority) {
            order = order.thenComparingInt(candidate -> counts.getOrDefault(candidate, 0));
          }
          String location = Collections.min(candidates, order);
          shardLocations.add(replica.shard() + " " + location);
          countsByPriority.forEach(counts -> counts.merge(location, 1, Integer::sum));
          locationsById.put(replica.id(), location);
        }
      }
    }
    return locationsById;
  }

  private List<String> getHosts(String site) {
    return requireNonNull(hostsBySite.get(site));
  }

  private static String formatNodeId(String site, int index) {
    return "node-" + site + "-" + index;
  }
}
