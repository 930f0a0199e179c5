package io.cellgate.server.config;

import static java.util.Objects.requireNonNull;

import io.cellgate.server.CommandException;
import io.cellgate.transport.netty.Credentials;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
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

/** Places each shard's five replicas 2+2+1 over three sites, and validates such a placement. */
public final class Placement {
  public static final int SITE_COUNT = 3;
  public static final int REPLICA_COUNT = 5;
  public static final int QUORUM_SIZE = 3;

  private static final int MAX_REPLICAS_PER_SITE = 2;
  private static final Set<String> RESERVED_IDS =
      Set.of(Credentials.OPERATOR_ID, "logs", "secrets", "creating");

  /** Assigns the ports of a new process. */
  public interface PortSource {
    int nextPort(String host);

    int getMysqlPort(int siteIndex);
  }

  private Placement() {}

  /** Returns a router on every host, and each site's replicas spread over its hosts. */
  public static List<ProcessConfig> placeProcesses(
      Map<String, List<String>> hostsBySite, int shardCount, PortSource ports) {
    return placeProcesses(hostsBySite, Map.of(), shardCount, ports);
  }

  /** The routers of a site in {@code routerHostsBySite} run on those hosts only. */
  public static List<ProcessConfig> placeProcesses(
      Map<String, List<String>> hostsBySite,
      Map<String, List<String>> routerHostsBySite,
      int shardCount,
      PortSource ports) {
    List<String> sites = hostsBySite.keySet().stream().sorted().toList();
    requireSiteCount(sites);
    List<ProcessConfig> replicas = createReplicas(sites, shardCount);
    Map<String, String> hostsById = assignHosts(sortNodes(replicas), hostsBySite);
    List<ProcessConfig> processes = new ArrayList<>();
    for (String site : sites) {
      List<String> routerHosts =
          routerHostsBySite.getOrDefault(site, requireNonNull(hostsBySite.get(site)));
      for (int hostIndex = 0; hostIndex < routerHosts.size(); hostIndex++) {
        String host = routerHosts.get(hostIndex);
        processes.add(
            ProcessConfig.createRouter(
                "router-" + site + "-" + hostIndex,
                site,
                host,
                ports.nextPort(host),
                ports.nextPort(host),
                ports.getMysqlPort(sites.indexOf(site))));
      }
      for (ProcessConfig replica : replicas) {
        if (replica.site().equals(site)) {
          String host = requireNonNull(hostsById.get(replica.id()));
          processes.add(
              ProcessConfig.createNode(
                  replica.id(),
                  site,
                  host,
                  ports.nextPort(host),
                  ports.nextPort(host),
                  replica.shard()));
        }
      }
    }
    return processes;
  }

  /** Returns every shard's replicas, with no address yet. */
  private static List<ProcessConfig> createReplicas(List<String> sites, int shardCount) {
    List<ProcessConfig> replicas = new ArrayList<>();
    for (int shard = 0; shard < shardCount; shard++) {
      for (String site : sites) {
        int replicaCount =
            site.equals(sites.get((shard + 2) % SITE_COUNT)) ? 1 : MAX_REPLICAS_PER_SITE;
        for (int replicaIndex = 0; replicaIndex < replicaCount; replicaIndex++) {
          replicas.add(
              ProcessConfig.createNode(
                  "shard-" + shard + "-" + site + "-" + replicaIndex, site, "", 0, 0, shard));
        }
      }
    }
    return replicas;
  }

  /**
   * Returns a host for the id of each of {@code sortedReplicas}: its site's least used one, apart
   * from its shard's other replica where possible. All shards' preferred primaries go first, then
   * the second choices, and so on, because the work of a replica depends on that rank.
   */
  private static Map<String, String> assignHosts(
      List<ProcessConfig> sortedReplicas, Map<String, List<String>> hostsBySite) {
    Map<String, Set<Integer>> shardsByHost = new HashMap<>();
    Function<String, Set<Integer>> getShards =
        host -> shardsByHost.computeIfAbsent(host, _ -> new HashSet<>());
    Map<String, String> hostsById = new HashMap<>();
    for (int rank = 0; rank < REPLICA_COUNT; rank++) {
      for (int index = rank; index < sortedReplicas.size(); index += REPLICA_COUNT) {
        ProcessConfig replica = sortedReplicas.get(index);
        String host =
            Collections.min(
                requireNonNull(hostsBySite.get(replica.site())),
                Comparator.comparing(
                        (String candidate) -> getShards.apply(candidate).contains(replica.shard()))
                    .thenComparingInt(candidate -> getShards.apply(candidate).size()));
        getShards.apply(host).add(replica.shard());
        hostsById.put(replica.id(), host);
      }
    }
    return hostsById;
  }

  /** Throws a {@link CommandException} that names the first fault of {@code processes}. */
  static void validateProcesses(List<ProcessConfig> processes) {
    validateIdsAndAddresses(processes);
    List<String> sites = processes.stream().map(ProcessConfig::site).distinct().sorted().toList();
    requireSiteCount(sites);
    for (String site : sites) {
      if (processes.stream()
          .noneMatch(process -> process.isRouter() && process.site().equals(site))) {
        throw new CommandException("routers has no router in site '" + site + "'");
      }
    }
    NavigableMap<Integer, List<ProcessConfig>> replicasByShard = groupByShard(processes);
    for (int shard = 0; shard <= replicasByShard.lastKey(); shard++) {
      List<ProcessConfig> replicas = replicasByShard.getOrDefault(shard, List.of());
      Map<String, Long> countsBySite =
          replicas.stream()
              .collect(
                  Collectors.groupingBy(ProcessConfig::site, TreeMap::new, Collectors.counting()));
      if (replicas.size() != REPLICA_COUNT
          || Collections.max(countsBySite.values()) > MAX_REPLICAS_PER_SITE) {
        throw new CommandException(
            "nodes has "
                + replicas.size()
                + " replicas of shard "
                + shard
                + ", by site "
                + countsBySite
                + "; surviving a site loss takes "
                + REPLICA_COUNT
                + " replicas placed 2+2+1");
      }
    }
  }

  /**
   * Returns the nodes by shard and then by preference as primary. Replicas are identified by index
   * in this order, so it depends on nothing that a reformatted file could change.
   */
  static List<ProcessConfig> sortNodes(List<ProcessConfig> processes) {
    List<ProcessConfig> nodes = new ArrayList<>();
    groupByShard(processes)
        .forEach((shard, replicas) -> nodes.addAll(sortReplicas(shard, replicas)));
    return List.copyOf(nodes);
  }

  private static List<ProcessConfig> sortReplicas(int shard, List<ProcessConfig> replicas) {
    List<List<ProcessConfig>> sites =
        new ArrayList<>(
            replicas.stream()
                .sorted(Comparator.comparing(ProcessConfig::id))
                .collect(
                    Collectors.groupingBy(ProcessConfig::site, TreeMap::new, Collectors.toList()))
                .values());
    while (sites.getLast().size() != 1) {
      Collections.rotate(sites, 1);
    }
    // Alternating the two full sites spreads a lost site's primaries over both survivors.
    int round = shard / SITE_COUNT;
    List<ProcessConfig> first = sites.get(round % 2);
    List<ProcessConfig> second = sites.get(1 - round % 2);
    int replicaIndex = round / 2 % 2;
    return List.of(
        first.get(replicaIndex),
        second.get(replicaIndex),
        first.get(1 - replicaIndex),
        second.get(1 - replicaIndex),
        sites.getLast().getFirst());
  }

  private static NavigableMap<Integer, List<ProcessConfig>> groupByShard(
      List<ProcessConfig> processes) {
    return processes.stream()
        .filter(process -> !process.isRouter())
        .collect(Collectors.groupingBy(ProcessConfig::shard, TreeMap::new, Collectors.toList()));
  }

  private static void requireSiteCount(List<String> sites) {
    if (sites.size() != SITE_COUNT) {
      throw new CommandException(
          "surviving a site loss takes exactly "
              + SITE_COUNT
              + " sites, but the site fields name "
              + sites);
    }
  }

  private static void validateIdsAndAddresses(List<ProcessConfig> processes) {
    Set<String> ids = new HashSet<>();
    Map<String, String> idsByAddress = new HashMap<>();
    Map<String, String> sitesByHost = new HashMap<>();
    for (ProcessConfig process : processes) {
      String id = process.id().toLowerCase(Locale.ROOT);
      if (RESERVED_IDS.contains(id) || !ids.add(id)) {
        throw new CommandException("id '" + process.id() + "' is reserved or used twice");
      }
      String otherSite = sitesByHost.put(process.host(), process.site());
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
        String otherId = idsByAddress.put(process.host() + " " + port, process.id());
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
