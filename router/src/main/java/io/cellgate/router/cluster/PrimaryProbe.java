package io.cellgate.router.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.router.routing.ShardRoute;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.ReplicaRequest;
import io.cellgate.transport.protocol.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Finds the primaries that this router's own connections do not reach. Routes cannot show that,
 * because trackers in other sites relay their reports. If no primary answers, it also asks the
 * readable replicas, and tells the monitor when those do not answer either.
 */
public final class PrimaryProbe {
  private static final long INTERVAL_NANOS = SECONDS.toNanos(2);

  /** One missing answer can be a failover or a busy primary. */
  private static final int MAX_MISSED_ROUNDS = 2;

  /** The replicas of each round but the last have had the time to answer. */
  private static final int MAX_SILENT_ROUNDS = 4;

  private final ClusterClient client;
  private final AtomicIntegerArray missedRoundsByShard;
  private int silentRoundCount;

  /** Starts probing. The caller is on the loop of {@code client}. */
  public PrimaryProbe(ClusterClient client) {
    this.client = client;
    this.missedRoundsByShard = new AtomicIntegerArray(client.getShardCount());
    client.getLoop().schedule(INTERVAL_NANOS, this::startRound);
  }

  /** Any thread may call it. */
  public boolean isUnreachable(int shard) {
    return missedRoundsByShard.get(shard) == MAX_MISSED_ROUNDS;
  }

  private void startRound() {
    client
        .getStrongCuts()
        .startRound(cut -> {
          for (int shard = 0; shard < missedRoundsByShard.length(); shard++) {
            int missedCount = Math.min(missedRoundsByShard.get(shard) + 1, MAX_MISSED_ROUNDS);
            missedRoundsByShard.set(
                shard, cut.getLimit(shard) == StrongCut.NO_ANSWER ? missedCount : 0);
          }
          probeReplicas(cut.limitByShard().isEmpty() ? findReadableLinks() : List.of());
          client.getLoop().schedule(INTERVAL_NANOS, this::startRound);
        });
  }

  /** Without readable replicas the routes show the outage, and its end sooner than a probe. */
  private void probeReplicas(List<NodeLink> links) {
    setSilentRoundCount(links.isEmpty() ? 0 : Math.min(silentRoundCount + 1, MAX_SILENT_ROUNDS));
    for (NodeLink link : links) {
      if (!link.isBackingOff()) {
        link.call(
            new ReplicaRequest.GetLastPosition(),
            reply -> {
              // That is the reply of a failed connection. A follower's own refusal has no effect.
              if (!reply.equals(new Reply.Unavailable(true))) {
                setSilentRoundCount(0);
              }
            });
      }
    }
  }

  private List<NodeLink> findReadableLinks() {
    List<NodeLink> links = new ArrayList<>();
    for (int shard = 0; shard < client.getShardCount(); shard++) {
      List<ShardRoute.Replica> replicas = client.getMonitor().getRoute(shard).replicas();
      for (int index = 0; index < replicas.size(); index++) {
        if (!replicas.get(index).equals(ShardRoute.Replica.UNUSABLE)) {
          links.add(client.getLinks(shard).getLink(index));
        }
      }
    }
    return links;
  }

  private void setSilentRoundCount(int roundCount) {
    silentRoundCount = roundCount;
    client.getMonitor().setReachesNodes(roundCount < MAX_SILENT_ROUNDS);
  }
}
