package io.cellgate.router.commit;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.router.cluster.ClusterClient;
import io.cellgate.router.cluster.ShardLinks;
import io.cellgate.router.cluster.StrongCut;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.PrimaryRequest;
import io.cellgate.transport.protocol.ReplicaRequest;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.TransactionId;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's open transactions. Every primary keeps the history for their oldest snapshot,
 * since a transaction can read a shard for the first time long after it took that. So do the
 * followers, which can become primaries.
 */
public final class OpenTransactions {
  /** Every replica keeps several times this much history unasked. */
  private static final long MIN_RETAINED_AGE_NANOS = SECONDS.toNanos(1);

  /** Still well within that history, and it spares most transactions four messages per shard. */
  private static final long MIN_FOLLOWER_AGE_NANOS = SECONDS.toNanos(3);

  /** Replicas keep no more than this, so an older snapshot must not hide the others. */
  private static final long MAX_RETAINED_AGE_NANOS = SECONDS.toNanos(60);

  /** It outlasts an election. */
  private static final long LATE_ANSWER_TIMEOUT_NANOS = SECONDS.toNanos(5);

  private static final int WIDE_REQUESTS_PER_SECOND = 2500;
  private static final int WIDE_REQUEST_BURST_COUNT = 512;

  private final ClusterClient client;
  private final Map<TransactionId, PrimaryTransaction> transactions = new HashMap<>();
  private final DeadlockMonitor deadlocks;
  private final RequestPacer wideStatements;
  private boolean isScheduled;
  private @Nullable StrongCut lastRound;
  private Map<Integer, Long> lastLimitByShard = Map.of();

  public OpenTransactions(ClusterClient client) {
    this.client = client;
    this.wideStatements =
        new RequestPacer(client.getLoop(), WIDE_REQUESTS_PER_SECOND, WIDE_REQUEST_BURST_COUNT);
    this.deadlocks = new DeadlockMonitor(client, transactions);
  }

  public void onProbe(PrimaryRequest.DeadlockProbe probe) {
    deadlocks.onProbe(probe);
  }

  /** Returns the pacer of the locking statements that start on many shards. */
  RequestPacer getWideStatementPacer() {
    return wideStatements;
  }

  void add(PrimaryTransaction transaction) {
    transactions.put(transaction.id, transaction);
    scheduleRetention();
    deadlocks.ensureScheduled();
  }

  void remove(PrimaryTransaction transaction) {
    transactions.remove(transaction.id);
  }

  /**
   * Returns the uncertainty limits of {@code round}, to which the shards that missed it add theirs
   * when they answer. The transactions of one round share those requests.
   */
  @SuppressWarnings("ReferenceEquality") // An equal round that began later needs later answers.
  Map<Integer, Long> collectLimits(StrongCut round) {
    if (round != lastRound) {
      Map<Integer, Long> limitByShard = new HashMap<>(round.limitByShard());
      for (int shard = 0; shard < client.getShardCount(); shard++) {
        if (!limitByShard.containsKey(shard)) {
          client
              .getStrongCuts()
              .askShard(
                  shard, LATE_ANSWER_TIMEOUT_NANOS, cut -> limitByShard.putAll(cut.limitByShard()));
        }
      }
      lastRound = round;
      lastLimitByShard = limitByShard;
    }
    return lastLimitByShard;
  }

  private void scheduleRetention() {
    if (!isScheduled && !transactions.isEmpty()) {
      isScheduled = true;
      client.getLoop().schedule(ReplicaRequest.RetainHistory.INTERVAL_NANOS, this::retainHistory);
    }
  }

  private void retainHistory() {
    isScheduled = false;
    scheduleRetention();
    long now = client.getMonitor().getClock().getPosition();
    long oldestCut =
        transactions.values().stream()
            .filter(transaction -> transaction.snapshot.isRepeatable())
            .mapToLong(transaction -> transaction.snapshot.getCut())
            .filter(cut -> now - cut < MAX_RETAINED_AGE_NANOS)
            .min()
            .orElse(now);
    if (now - oldestCut < MIN_RETAINED_AGE_NANOS) {
      return;
    }
    Request request = new ReplicaRequest.RetainHistory(oldestCut);
    for (int shard = 0; shard < client.getShardCount(); shard++) {
      ShardLinks links = client.getLinks(shard);
      NodeLink primary = links.findPrimary();
      if (now - oldestCut >= MIN_FOLLOWER_AGE_NANOS) {
        links.sendToAll(request);
      } else if (primary != null) {
        primary.send(request);
      }
    }
  }
}
