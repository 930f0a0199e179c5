package io.cellgate.router.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Finds the primaries that this router's own connections do not reach. Routes cannot show that,
 * because trackers in other sites relay their reports.
 */
public final class PrimaryProbe {
  private static final long INTERVAL_NANOS = SECONDS.toNanos(2);

  /** One missing answer can be a failover or a busy primary. */
  private static final int MAX_MISSED_ROUNDS = 2;

  private final ClusterClient client;
  private final AtomicIntegerArray missedRoundsByShard;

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
          client.getLoop().schedule(INTERVAL_NANOS, this::startRound);
        });
  }
}
