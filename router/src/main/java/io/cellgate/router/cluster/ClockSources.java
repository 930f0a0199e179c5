package io.cellgate.router.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.router.routing.HostDirectory;
import io.cellgate.router.routing.ShardRoute.Rank;
import io.cellgate.transport.protocol.NodeLink;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the nodes that one event loop's {@link ClockChecks} ask, and how often. */
final class ClockSources {
  private static final int MAX_LOCAL_SOURCES = 3;

  /** Choosing visits every replica, so a choice lasts this long. */
  private static final long LIST_LIFETIME_NANOS = MILLISECONDS.toNanos(100);

  private static final long MIN_HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(4);
  private static final long MAX_HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(50);

  /** The weight of a round in the mean duration is one in this many. */
  private static final int SMOOTHING_ROUND_COUNT = 16;

  /** A node that refused a round's request is asked again for that round after this. */
  private static final long RETRY_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  /** One node, as a source of this loop's clock. */
  final class Source {
    private final boolean isLocal;
    private String replicaId;
    private String host = "";
    private boolean isOnRouterHost;
    private long hostRoundNumber;
    private long askedRoundNumber;
    private long askNanoTime;
    private boolean isRequestPending;
    private long repliedRoundNumber;
    private @Nullable NodeLink repliedLink;

    private Source(ShardLinks.Member member) {
      this.isLocal = member.isLocal();
      this.replicaId = member.spec().id();
    }

    /** Returns whether the node is in the router's site. */
    boolean isLocal() {
      return isLocal;
    }

    boolean isOnRouterHost() {
      return isOnRouterHost;
    }

    boolean isHostOfAny(List<Source> others) {
      for (Source other : others) {
        if (other.host.equals(host)) {
          return true;
        }
      }
      return false;
    }

    /** Returns the link of the last reply, unless a request over it could not end a check. */
    @Nullable NodeLink findPreferredLink(long roundNumber) {
      resolveHost(roundNumber);
      return repliedLink == null || repliedLink.isBackingOff() || isOnRouterHost
          ? null
          : repliedLink;
    }

    /** A node that has not replied gets one request per {@code hedgeDelayNanos}, not per round. */
    boolean isHedgeDue(long roundNumber, long now, long hedgeDelayNanos) {
      if (repliedRoundNumber >= askedRoundNumber) {
        return repliedRoundNumber < roundNumber;
      }
      return askedRoundNumber < roundNumber
          ? now - askNanoTime >= hedgeDelayNanos
          : !isRequestPending && now - askNanoTime >= RETRY_INTERVAL_NANOS;
    }

    void recordRequest(long roundNumber, long now) {
      askedRoundNumber = roundNumber;
      askNanoTime = now;
      isRequestPending = true;
    }

    void recordRequestEnd(long roundNumber) {
      isRequestPending &= roundNumber != askedRoundNumber;
    }

    /** Returns false if the node has already replied in this round or a later one. */
    boolean recordReply(NodeLink link, long roundNumber) {
      if (roundNumber <= repliedRoundNumber) {
        return false;
      }
      repliedRoundNumber = roundNumber;
      repliedLink = link;
      return true;
    }

    /** A host's name can change when it is resolved again, so each round looks it up once. */
    private void resolveHost(long roundNumber) {
      if (hostRoundNumber != roundNumber) {
        hostRoundNumber = roundNumber;
        host = hosts.getHost(replicaId);
        isOnRouterHost = hosts.isRouterHost(host);
      }
    }
  }

  private record Candidate(ShardLinks.Member member, boolean isResponsive) {}

  private final ClusterClient client;
  private final HostDirectory hosts;
  private final Map<String, Source> sourcesByNodeId = new HashMap<>();
  private List<ShardLinks.Member> members = List.of();
  private long expiryNanoTime;
  private List<Source> preferredSources = List.of();
  private long meanRoundNanos;

  ClockSources(ClusterClient client) {
    this.client = client;
    this.hosts = client.getMonitor().getHosts();
    this.expiryNanoTime = client.getLoop().nanoTime();
  }

  /** Returns the node of {@code member}, with its host as of round {@code roundNumber}. */
  Source getSource(ShardLinks.Member member, long roundNumber) {
    Source source = sourcesByNodeId.get(member.spec().nodeId());
    if (source == null) {
      source = new Source(member);
      sourcesByNodeId.put(member.spec().nodeId(), source);
    }
    source.replicaId = member.spec().id();
    source.resolveHost(roundNumber);
    return source;
  }

  /** Returns the sources in the router's site that ended the last round. */
  List<Source> getPreferredSources() {
    return preferredSources;
  }

  /**
   * Returns twice the site's usual duration of a round, so that uniform slowness adds no hedges.
   */
  long getHedgeDelayNanos() {
    return Math.clamp(2 * meanRoundNanos, MIN_HEDGE_DELAY_NANOS, MAX_HEDGE_DELAY_NANOS);
  }

  /** Records a round that {@code repliedSources} ended, and takes ownership of that list. */
  void recordRound(List<Source> repliedSources, long durationNanos) {
    if (!repliedSources.removeIf(source -> !source.isLocal())) {
      // One long round, as after a pause of this process, must not delay later hedges.
      long sampleNanos = Math.min(durationNanos, 2 * getHedgeDelayNanos());
      meanRoundNanos += (sampleNanos - meanRoundNanos) / SMOOTHING_ROUND_COUNT;
    }
    preferredSources = repliedSources;
  }

  /**
   * Returns replicas on different hosts. The choice is random, since reports do not show which
   * hosts this router's links reach.
   */
  List<ShardLinks.Member> listMembers() {
    long now = client.getLoop().nanoTime();
    if (now - expiryNanoTime >= 0) {
      expiryNanoTime = now + LIST_LIFETIME_NANOS;
      List<Candidate> candidates = listCandidates(hosts.isClockConfirmed(now));
      Collections.shuffle(candidates, client.getLoop().getRandom());
      candidates.sort(Comparator.comparing(candidate -> !candidate.isResponsive()));
      List<ShardLinks.Member> sorted = candidates.stream().map(Candidate::member).toList();
      members =
          Stream.concat(
                  sorted.stream().filter(ShardLinks.Member::isLocal).limit(MAX_LOCAL_SOURCES),
                  sorted.stream()
                      .filter(member -> !member.isLocal())
                      .limit(hosts.getRequiredHostCount() + 1))
              .toList();
    }
    return members;
  }

  /** The router's own host can be one of those that confirm its clock. */
  private List<Candidate> listCandidates(boolean isClockConfirmed) {
    Map<String, Candidate> candidatesByHost = new LinkedHashMap<>();
    for (int shard = 0; shard < client.getShardCount(); shard++) {
      ShardLinks links = client.getLinks(shard);
      List<ShardLinks.Member> shardMembers = links.getMembers();
      for (int index = 0; index < shardMembers.size(); index++) {
        ShardLinks.Member member = shardMembers.get(index);
        String host = hosts.getHost(member.spec().id());
        Rank rank = links.getRank(index, 0);
        Candidate known = candidatesByHost.get(host);
        if (rank != Rank.UNUSABLE
            && (known == null || !known.isResponsive())
            && !(isClockConfirmed && hosts.isRouterHost(host))) {
          boolean isResponsive = rank != Rank.UNRESPONSIVE && !member.link().isBackingOff();
          candidatesByHost.put(host, new Candidate(member, isResponsive));
        }
      }
    }
    return new ArrayList<>(candidatesByHost.values());
  }
}
