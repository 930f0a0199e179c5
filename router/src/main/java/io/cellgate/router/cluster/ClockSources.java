package io.cellgate.router.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.router.routing.HostDirectory;
import io.cellgate.router.routing.ShardRoute.Rank;
import io.cellgate.transport.protocol.NodeLink;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Chooses the replicas that one event loop's {@link ClockChecks} ask, at most one on each host. */
final class ClockSources {
  private static final int MAX_LOCAL_SOURCES = 3;

  /** Choosing visits every replica, so a choice lasts this long. */
  private static final long LIST_LIFETIME_NANOS = MILLISECONDS.toNanos(100);

  /** {@code isLocal} is whether it is in the router's site. */
  record Source(NodeLink link, boolean isLocal, boolean isResponsive) {}

  private final ClusterClient client;
  private final HostDirectory hosts;
  private List<Source> sources = List.of();
  private long expiryNanoTime;
  private List<Source> preferredSources = List.of();

  ClockSources(ClusterClient client) {
    this.client = client;
    this.hosts = client.getMonitor().getHosts();
    this.expiryNanoTime = client.getLoop().nanoTime();
  }

  /** Returns the sources in the router's site that answered the last round first. */
  List<Source> listPreferredSources() {
    return preferredSources.stream()
        .filter(source ->
            !source.link().isBackingOff()
                && !hosts.isRouterHost(hosts.getHost(source.link().getNodeId())))
        .toList();
  }

  void recordFirstReplies(List<Source> repliedSources) {
    preferredSources = repliedSources.stream().filter(Source::isLocal).toList();
  }

  /** Returns a random choice, since reports do not show which hosts this router's links reach. */
  List<Source> listSources() {
    long now = client.getLoop().nanoTime();
    if (now - expiryNanoTime >= 0) {
      expiryNanoTime = now + LIST_LIFETIME_NANOS;
      List<Source> candidates = listCandidates(hosts.isClockConfirmed(now));
      Collections.shuffle(candidates, client.getLoop().getRandom());
      candidates.sort(Comparator.comparing(source -> !source.isResponsive()));
      sources =
          Stream.concat(
                  candidates.stream().filter(Source::isLocal).limit(MAX_LOCAL_SOURCES),
                  candidates.stream()
                      .filter(source -> !source.isLocal())
                      .limit(hosts.getRequiredHostCount() + 1))
              .toList();
    }
    return sources;
  }

  /** The router's own host can be one of those that confirm its clock. */
  private List<Source> listCandidates(boolean isClockConfirmed) {
    Map<String, Source> sourcesByHost = new LinkedHashMap<>();
    for (int shard = 0; shard < client.getShardCount(); shard++) {
      ShardLinks links = client.getLinks(shard);
      List<ShardLinks.Member> members = links.getMembers();
      for (int index = 0; index < members.size(); index++) {
        ShardLinks.Member member = members.get(index);
        String host = hosts.getHost(member.spec().id());
        Rank rank = links.getRank(index, 0);
        Source known = sourcesByHost.get(host);
        if (rank != Rank.UNUSABLE
            && (known == null || !known.isResponsive())
            && !(isClockConfirmed && hosts.isRouterHost(host))) {
          boolean isResponsive = rank != Rank.UNRESPONSIVE && !member.link().isBackingOff();
          sourcesByHost.put(host, new Source(member.link(), member.isLocal(), isResponsive));
        }
      }
    }
    return new ArrayList<>(sourcesByHost.values());
  }
}
