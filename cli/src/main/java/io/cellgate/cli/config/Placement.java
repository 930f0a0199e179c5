package io.cellgate.cli.config;

import io.cellgate.cli.CommandException;
import io.cellgate.transport.netty.Membership;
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
import java.util.stream.Collectors;

/** Places each shard's five copies 2+2+1 over three sites, and validates such a placement. */
public final class Placement {
  public static final int SITE_COUNT = 3;
  public static final int COPY_COUNT = 5;
  public static final int QUORUM_SIZE = 3;

  private static final int MAX_COPIES_PER_SITE = 2;
  private static final Set<String> RESERVED_IDS =
      Set.of(Membership.OPERATOR_ID, "logs", "secrets", "creating");

  /** Assigns the ports of a new process. */
  public interface PortSource {
    int nextPort(String host);

    int getMysqlPort(int siteIndex);
  }

  private Placement() {}

  /** Returns a router on every host, and each site's copies dealt round-robin to its hosts. */
  public static List<ProcessConfig> placeProcesses(
      Map<String, List<String>> hostsBySite, int shardCount, PortSource ports) {
    List<ProcessConfig> processes = new ArrayList<>();
    int siteIndex = 0;
    for (Map.Entry<String, List<String>> entry : new TreeMap<>(hostsBySite).entrySet()) {
      String site = entry.getKey();
      List<String> hosts = entry.getValue();
      for (int hostIndex = 0; hostIndex < hosts.size(); hostIndex++) {
        String host = hosts.get(hostIndex);
        processes.add(
            ProcessConfig.createRouter(
                "router-" + site + "-" + hostIndex,
                site,
                host,
                ports.nextPort(host),
                ports.nextPort(host),
                ports.getMysqlPort(siteIndex)));
      }
      int placedCount = 0;
      for (int shard = 0; shard < shardCount; shard++) {
        int copyCount = (shard + 2) % SITE_COUNT == siteIndex ? 1 : MAX_COPIES_PER_SITE;
        for (int copyIndex = 0; copyIndex < copyCount; copyIndex++) {
          String host = hosts.get(placedCount++ % hosts.size());
          processes.add(
              ProcessConfig.createNode(
                  "shard-" + shard + "-" + site + "-" + copyIndex,
                  site,
                  host,
                  ports.nextPort(host),
                  ports.nextPort(host),
                  shard));
        }
      }
      siteIndex++;
    }
    return processes;
  }

  /** Throws a {@link CommandException} that names the first fault of {@code processes}. */
  static void validateProcesses(List<ProcessConfig> processes) {
    validateIdsAndAddresses(processes);
    List<String> sites = processes.stream().map(ProcessConfig::site).distinct().sorted().toList();
    if (sites.size() != SITE_COUNT) {
      throw new CommandException(
          "surviving a site loss takes exactly "
              + SITE_COUNT
              + " sites, but the site fields name "
              + sites);
    }
    for (String site : sites) {
      if (processes.stream()
          .noneMatch(process -> process.isRouter() && process.site().equals(site))) {
        throw new CommandException("routers has no router in site '" + site + "'");
      }
    }
    NavigableMap<Integer, List<ProcessConfig>> copiesByShard = groupByShard(processes);
    for (int shard = 0; shard <= copiesByShard.lastKey(); shard++) {
      List<ProcessConfig> copies = copiesByShard.getOrDefault(shard, List.of());
      Map<String, Long> countsBySite =
          copies.stream()
              .collect(
                  Collectors.groupingBy(ProcessConfig::site, TreeMap::new, Collectors.counting()));
      if (copies.size() != COPY_COUNT
          || Collections.max(countsBySite.values()) > MAX_COPIES_PER_SITE) {
        throw new CommandException(
            "nodes has "
                + copies.size()
                + " copies of shard "
                + shard
                + ", by site "
                + countsBySite
                + "; surviving a site loss takes "
                + COPY_COUNT
                + " copies placed 2+2+1");
      }
    }
  }

  /**
   * Returns the nodes by shard and then by preference as primary. Copies are identified by index in
   * this order, so it depends on nothing that a reformatted file could change.
   */
  static List<ProcessConfig> sortNodes(List<ProcessConfig> processes) {
    List<ProcessConfig> nodes = new ArrayList<>();
    groupByShard(processes).forEach((shard, copies) -> nodes.addAll(sortCopies(shard, copies)));
    return List.copyOf(nodes);
  }

  private static List<ProcessConfig> sortCopies(int shard, List<ProcessConfig> copies) {
    List<List<ProcessConfig>> sites =
        new ArrayList<>(
            copies.stream()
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
    int copyIndex = round / 2 % 2;
    return List.of(
        first.get(copyIndex),
        second.get(copyIndex),
        first.get(1 - copyIndex),
        second.get(1 - copyIndex),
        sites.getLast().getFirst());
  }

  private static NavigableMap<Integer, List<ProcessConfig>> groupByShard(
      List<ProcessConfig> processes) {
    return processes.stream()
        .filter(process -> !process.isRouter())
        .collect(Collectors.groupingBy(ProcessConfig::shard, TreeMap::new, Collectors.toList()));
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
