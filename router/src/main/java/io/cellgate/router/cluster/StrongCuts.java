package io.cellgate.router.cluster;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.ReplicaRequest;
import io.cellgate.transport.protocol.Reply;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One event loop's rounds to the primaries. A round uses only requests that were sent after it
 * began, and all rounds that wait for a shard share its next request. See journal/strong-cuts.md.
 */
public final class StrongCuts {
  /** A round ends without the shards that have not answered by then. */
  private static final long ROUND_TIMEOUT_NANOS = MILLISECONDS.toNanos(600);

  private static final long RETRY_INTERVAL_NANOS = MILLISECONDS.toNanos(40);
  private static final long MIN_REQUEST_INTERVAL_NANOS = MILLISECONDS.toNanos(2);

  /** Limits a loop's rounds to all shards to 5,000 requests per second. */
  private static final long ROUND_INTERVAL_NANOS_PER_SHARD = MICROSECONDS.toNanos(200);

  private record Retry(long deadlineNanoTime, Consumer<StrongCut> callback) {}

  private final ClusterClient client;
  private final EventLoop loop;
  private final List<Integer> allShards;
  private final List<ShardQueue> queues;
  private List<Consumer<StrongCut>> fullRoundCallbacks = new ArrayList<>();
  private long nextFullRoundNanoTime;

  StrongCuts(ClusterClient client) {
    this.client = client;
    this.loop = client.getLoop();
    this.allShards = IntStream.range(0, client.getShardCount()).boxed().toList();
    this.queues = allShards.stream().map(ShardQueue::new).toList();
    this.nextFullRoundNanoTime = loop.nanoTime();
  }

  /** Starts a round to all shards. It never fails, and {@code callback} runs once and later. */
  public void startRound(Consumer<StrongCut> callback) {
    fullRoundCallbacks.add(callback);
    if (fullRoundCallbacks.size() == 1) {
      loop.schedule(Math.max(0, nextFullRoundNanoTime - loop.nanoTime()), this::startFullRound);
    }
  }

  /** Starts a round to {@code shards}, which are distinct. */
  public void startRound(Collection<Integer> shards, Consumer<StrongCut> callback) {
    // In a site loss many shards are missing, and they must not each cost a task per round.
    List<Integer> reachable =
        shards.stream()
            .filter(shard -> client.getLinks(shard).findResponsivePrimary() != null)
            .toList();
    if (reachable.isEmpty()) {
      loop.execute(() -> callback.accept(createCut(Map.of())));
      return;
    }
    Round round = new Round(reachable.size(), callback);
    reachable.forEach(shard -> queues.get(shard).addRound(round));
  }

  /**
   * Like {@link #startRound(Consumer)}, but asks missing shards again until {@code timeoutNanos}.
   */
  public void repeatRound(long timeoutNanos, Consumer<StrongCut> callback) {
    long deadlineNanoTime = loop.nanoTime() + timeoutNanos;
    startRound(cut -> askMissingShards(allShards, cut.limitByShard(), deadlineNanoTime, callback));
  }

  /** Asks the primary of {@code shard} until it answers, or {@code timeoutNanos} has passed. */
  public void askShard(int shard, long timeoutNanos, Consumer<StrongCut> callback) {
    queues.get(shard).addRetry(new Retry(loop.nanoTime() + timeoutNanos, callback));
  }

  private void askMissingShards(
      List<Integer> shards,
      Map<Integer, Long> answers,
      long deadlineNanoTime,
      Consumer<StrongCut> callback) {
    List<Integer> missing = shards.stream().filter(shard -> !answers.containsKey(shard)).toList();
    if (missing.isEmpty() || loop.nanoTime() - deadlineNanoTime >= 0) {
      callback.accept(createCut(answers));
      return;
    }
    Consumer<StrongCut> onCut =
        cut -> {
          Map<Integer, Long> merged = new HashMap<>(answers);
          merged.putAll(cut.limitByShard());
          askMissingShards(missing, merged, deadlineNanoTime, callback);
        };
    scheduleRetry(() -> startRound(missing, onCut));
  }

  /** Aligns {@code task}, so that the retries of all callers share their requests. */
  private void scheduleRetry(Runnable task) {
    loop.schedule(
        RETRY_INTERVAL_NANOS - Math.floorMod(loop.nanoTime(), RETRY_INTERVAL_NANOS), task);
  }

  private void startFullRound() {
    List<Consumer<StrongCut>> callbacks = fullRoundCallbacks;
    fullRoundCallbacks = new ArrayList<>();
    nextFullRoundNanoTime = loop.nanoTime() + allShards.size() * ROUND_INTERVAL_NANOS_PER_SHARD;
    startRound(allShards, cut -> callbacks.forEach(callback -> callback.accept(cut)));
  }

  private StrongCut createCut(Map<Integer, Long> limitByShard) {
    long position = limitByShard.values().stream().reduce(0L, Math::max);
    return new StrongCut(position, limitByShard.size() == allShards.size(), limitByShard);
  }

  private final class Round {
    private final Consumer<StrongCut> callback;
    private final Map<Integer, Long> limitByShard = new HashMap<>();
    private final Cancellable timer = loop.schedule(ROUND_TIMEOUT_NANOS, this::finishRound);
    private int missingCount;

    Round(int shardCount, Consumer<StrongCut> callback) {
      this.missingCount = shardCount;
      this.callback = callback;
    }

    void recordReply(int shard, Reply reply) {
      if (missingCount == 0) {
        return;
      }
      if (reply instanceof Reply.LastPosition(long limit)) {
        limitByShard.put(shard, limit);
      }
      if (--missingCount == 0) {
        timer.cancel();
        finishRound();
      }
    }

    private void finishRound() {
      missingCount = 0;
      callback.accept(createCut(limitByShard));
    }
  }

  /** The rounds that wait for the next request to one shard's primary. */
  private final class ShardQueue {
    private final int shard;
    private List<Round> rounds = new ArrayList<>();
    private List<Retry> retries = new ArrayList<>();
    private int outstandingCount;
    private long lastSendNanoTime;

    ShardQueue(int shard) {
      this.shard = shard;
    }

    void addRetry(Retry retry) {
      if (loop.nanoTime() - retry.deadlineNanoTime() >= 0) {
        retry.callback().accept(createCut(Map.of()));
        return;
      }
      retries.add(retry);
      if (retries.size() == 1) {
        scheduleRetry(this::startRetryRound);
      }
    }

    /** One round serves all retries that were added before it began. */
    private void startRetryRound() {
      List<Retry> recipients = retries;
      retries = new ArrayList<>();
      startRound(
          List.of(shard),
          cut -> {
            if (cut.limitByShard().isEmpty()) {
              recipients.forEach(this::addRetry);
            } else {
              recipients.forEach(retry -> retry.callback().accept(cut));
            }
          });
    }

    void addRound(Round round) {
      rounds.add(round);
      if (rounds.size() > 1) {
        return;
      }
      long delayNanos = lastSendNanoTime + MIN_REQUEST_INTERVAL_NANOS - loop.nanoTime();
      if (outstandingCount > 0 && delayNanos > 0) {
        loop.schedule(delayNanos, this::sendRequest);
      } else {
        loop.execute(this::sendRequest);
      }
    }

    private void sendRequest() {
      List<Round> recipients = rounds;
      rounds = new ArrayList<>();
      Consumer<Reply> onReply =
          reply -> recipients.forEach(round -> round.recordReply(shard, reply));
      NodeLink primary = client.getLinks(shard).findResponsivePrimary();
      if (primary == null) {
        onReply.accept(new Reply.Unavailable(false));
        return;
      }
      outstandingCount++;
      lastSendNanoTime = loop.nanoTime();
      client
          .getClockChecks()
          .callAfterCheck(
              primary,
              new ReplicaRequest.GetLastPosition(),
              reply -> {
                outstandingCount--;
                onReply.accept(reply);
              });
    }
  }
}
