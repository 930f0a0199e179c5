package io.cellgate.server.config;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.server.CommandException;
import io.cellgate.transport.netty.Credentials;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Validates a placement. Each method throws a {@link CommandException} that names the fault. */
final class PlacementRules {
  private static final Set<String> RESERVED_IDS =
      Set.of(Credentials.OPERATOR_ID, "logs", "secrets", "creating");

  private PlacementRules() {}

  /** Addresses are left out, because another process may take that of a removed one. */
  static void validatePlacement(Placement placement) {
    List<ProcessConfig> processes = placement.processes();
    List<String> sites = processes.stream().map(ProcessConfig::site).distinct().sorted().toList();
    requireSiteCount(sites);
    for (String site : sites) {
      if (processes.stream()
          .noneMatch(process -> process.isRouter() && process.site().equals(site))) {
        throw new CommandException("routers has no router in site '" + site + "'");
      }
    }
    validateReplicaIds(placement);
    NavigableMap<Integer, List<ReplicaSpec>> replicasByShard =
        Placement.groupByShard(placement.replicas());
    for (int shard = 0; shard <= replicasByShard.lastKey(); shard++) {
      validateSites(shard, replicasByShard.getOrDefault(shard, List.of()));
    }
    requireSeparation(placement.replicas(), "node", ReplicaSpec::nodeId);
    // Files with a node per replica have always been allowed to share hosts.
    if (!placement.hasNodePerReplica()) {
      requireSeparateHosts(placement);
    }
    Set<String> usedIds =
        placement.replicas().stream().map(ReplicaSpec::nodeId).collect(Collectors.toSet());
    for (ProcessConfig node : placement.getNodes()) {
      if (!usedIds.contains(node.id())) {
        throw new CommandException("replicas has no replica on node '" + node.id() + "'");
      }
    }
  }

  static void requireSite(String site, List<String> sites) {
    if (!sites.contains(site)) {
      throw new CommandException(
          "site '" + site + "' does not exist; the sites are " + String.join(", ", sites));
    }
  }

  static void requireSiteCount(List<String> sites) {
    if (sites.size() != Placement.SITE_COUNT) {
      throw new CommandException(
          "surviving a site loss takes exactly "
              + Placement.SITE_COUNT
              + " sites, but the site fields name "
              + sites);
    }
  }

  /** Replicas and processes share one namespace, apart from the only replica of a node. */
  private static void validateReplicaIds(Placement placement) {
    Map<String, Long> countsByNode =
        placement.replicas().stream()
            .collect(Collectors.groupingBy(ReplicaSpec::nodeId, Collectors.counting()));
    Set<String> ids = new HashSet<>(RESERVED_IDS);
    placement.processes().forEach(process -> ids.add(process.id().toLowerCase(Locale.ROOT)));
    for (ReplicaSpec replica : placement.replicas()) {
      boolean isNamedAfterNode =
          replica.id().equals(replica.nodeId()) && countsByNode.getOrDefault(replica.id(), 0L) == 1;
      if (!isNamedAfterNode && !ids.add(replica.id().toLowerCase(Locale.ROOT))) {
        throw new CommandException("id '" + replica.id() + "' is reserved or used twice");
      }
    }
  }

  private static void validateSites(int shard, List<ReplicaSpec> replicas) {
    Map<String, Long> countsBySite =
        replicas.stream()
            .collect(Collectors.groupingBy(ReplicaSpec::site, TreeMap::new, Collectors.counting()));
    if (replicas.size() != Placement.REPLICA_COUNT
        || Collections.max(countsBySite.values()) > Placement.MAX_REPLICAS_PER_SITE) {
      throw new CommandException(
          "the file has %d replicas of shard %d, by site %s; surviving a site loss takes %d replicas placed 2+2+1"
              .formatted(replicas.size(), shard, countsBySite, Placement.REPLICA_COUNT));
    }
  }

  /** A site whose nodes have one host is exempt, because the loss of that host is a site loss. */
  private static void requireSeparateHosts(Placement placement) {
    Map<String, String> hostsByNode = new HashMap<>();
    Map<String, Set<String>> hostsBySite = new HashMap<>();
    for (ProcessConfig node : placement.getNodes()) {
      String host = Hosts.canonicalize(node.host());
      hostsByNode.put(node.id(), host);
      if (!Hosts.isLoopback(node.host())) {
        hostsBySite.computeIfAbsent(node.site(), _ -> new HashSet<>()).add(host);
      }
    }
    requireSeparation(
        placement.replicas().stream()
            .filter(replica -> hostsBySite.getOrDefault(replica.site(), Set.of()).size() > 1)
            .toList(),
        "host",
        replica -> requireNonNull(hostsByNode.get(replica.nodeId())));
  }

  private static void requireSeparation(
      List<ReplicaSpec> replicas, String locationKind, Function<ReplicaSpec, String> getLocation) {
    Map<String, String> idsByShardAndLocation = new HashMap<>();
    for (ReplicaSpec replica : replicas) {
      String location = getLocation.apply(replica);
      String otherId = idsByShardAndLocation.put(replica.shard() + " " + location, replica.id());
      if (otherId != null) {
        throw new CommandException(
            "replicas %s and %s of shard %d are both on %s %s, so one failure would take both"
                .formatted(otherId, replica.id(), replica.shard(), locationKind, location));
      }
    }
  }

  static void validateIdsAndAddresses(List<ProcessConfig> processes) {
    Set<String> ids = new HashSet<>();
    Map<String, String> idsByAddress = new HashMap<>();
    Map<String, String> sitesByHost = new HashMap<>();
    for (ProcessConfig process : processes) {
      String id = process.id().toLowerCase(Locale.ROOT);
      if (RESERVED_IDS.contains(id) || !ids.add(id)) {
        throw new CommandException("id '" + process.id() + "' is reserved or used twice");
      }
      String host = Hosts.canonicalize(process.host());
      String otherSite = sitesByHost.put(host, process.site());
      if (otherSite != null
          && !otherSite.equals(process.site())
          && !Hosts.isLoopback(process.host())) {
        throw new CommandException(
            "host "
                + process.host()
                + " is in both site '"
                + otherSite
                + "' and site '"
                + process.site()
                + "', so its loss would be the loss of two sites");
      }
      for (int port : process.getPorts()) {
        if (port > TopologyFile.MAX_PORT) {
          throw new CommandException(
              "port " + port + " of " + process.id() + " is above " + TopologyFile.MAX_PORT);
        }
        String otherId = idsByAddress.put(host + " " + port, process.id());
        if (otherId != null) {
          throw new CommandException(
              "port "
                  + port
                  + " of host "
                  + process.host()
                  + " is used by both "
                  + otherId
                  + " and "
                  + process.id());
        }
      }
    }
  }
}
