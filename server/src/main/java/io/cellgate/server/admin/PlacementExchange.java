package io.cellgate.server.admin;

import static java.util.Objects.requireNonNull;

import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.PlacementMap;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Exchanges a {@link PlacementView}'s map with other processes. Calls block. */
public final class PlacementExchange {
  private static final int MAX_WITNESSES_PER_SITE = 21;

  /**
   * The result of one exchange.
   *
   * @param sent the configuration that every process in {@code reports} has at least
   * @param reports by id, of the processes that answered
   */
  public record Round(ClusterConfig sent, Map<String, PlacementReport> reports) {
    public boolean isAnsweredByMajority() {
      return hasMajority(_ -> true);
    }

    public boolean isStoredByMajority() {
      return hasMajority(PlacementReport::isStored);
    }

    private boolean hasMajority(Predicate<PlacementReport> condition) {
      List<String> ids = selectWitnessIds(sent);
      return ids.stream()
              .map(reports::get)
              .filter(report -> report != null && condition.test(report))
              .count()
          > ids.size() / 2;
    }
  }

  private final PlacementView view;
  private final AdminTransport client;
  private PlacementMap lastSent;

  PlacementExchange(PlacementView view, AdminTransport client) {
    this.view = view;
    this.client = client;
    this.lastSent = view.getConfig().getPlacementMap();
  }

  /** Returns the processes among which majorities count: all, unless the cluster is large. */
  public static List<String> selectWitnessIds(ClusterConfig config) {
    return config.getTopology().getSites().stream()
        .flatMap(site -> config.getProcessIds(site).stream().limit(MAX_WITNESSES_PER_SITE))
        .toList();
  }

  /** See {@link AdminTransport#selectResponsive}. */
  public List<String> selectResponsive(Collection<String> ids) {
    return client.selectResponsive(
        ids, new AdminRequest.SyncPlacement(PlacementMap.EMPTY, view.getDigest(), null));
  }

  /** Merges the maps of {@code ids}, and changes none of them. */
  public Map<String, PlacementReport> pull(Collection<String> ids) {
    return sendUpdates(ids, PlacementMap.EMPTY);
  }

  /** Merges the maps of {@code ids}, and gives them the one that the view had before. */
  public synchronized Round exchange(Collection<String> ids) {
    ClusterConfig config = view.getConfig();
    PlacementMap map = config.getPlacementMap();
    Map<String, PlacementReport> reports = sendUpdates(ids, map.subtract(lastSent));
    lastSent = map;
    List<String> outdatedIds =
        reports.keySet().stream()
            .filter(id -> lacksEntries(requireNonNull(reports.get(id)), map))
            .toList();
    outdatedIds.forEach(reports::remove);
    reports.putAll(sendUpdates(outdatedIds, map));
    return new Round(config, reports);
  }

  private static boolean lacksEntries(PlacementReport report, PlacementMap map) {
    return report.map() != null && !map.subtract(report.map()).equals(PlacementMap.EMPTY);
  }

  private Map<String, PlacementReport> sendUpdates(Collection<String> ids, PlacementMap updates) {
    Map<String, PlacementReport> reports = new LinkedHashMap<>();
    client
        .sendRequest(ids, new AdminRequest.SyncPlacement(updates, view.getDigest(), null))
        .forEach((id, reply) -> {
          if (reply.placement() != null) {
            reports.put(id, reply.placement());
          }
        });
    reports.values().stream()
        .flatMap(report -> Stream.ofNullable(report.map()))
        .reduce(PlacementMap::merge)
        .ifPresent(view::merge);
    return reports;
  }
}
