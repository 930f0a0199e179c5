package io.cellgate.router.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.CutOptions;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardSession;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A read-only session on replicas. Its first successful batch fixes the cut for all later ones. */
final class CutSession implements ShardSession {
  /** A scan that is unfinished after this retains its shards, before their history moves on. */
  private static final long RETENTION_DELAY_NANOS = SECONDS.toNanos(1);

  private final ClusterClient client;
  private final long minPosition;
  private final long maxStalenessNanos;
  private long position;
  private boolean longSnapshot;
  private boolean closed;
  private @Nullable Callback<?> running;
  private @Nullable ReadListener readListener;
  private @Nullable DatabaseException cacheMissError;
  private @Nullable SnapshotLease lease;
  private @Nullable Set<Integer> unfinishedShards;
  private Cancellable retentionTimer = Cancellable.NONE;

  CutSession(ClusterClient client, CutOptions options) {
    this.client = client;
    this.minPosition = options.minPosition();
    this.maxStalenessNanos = Math.min(options.maxStalenessNanos(), Cluster.MAX_STALENESS_NANOS);
  }

  /** Fixes the cut by retaining it on every shard. Freshness is checked now and never again. */
  void openLongSnapshot(Callback<ShardSession> callback) {
    longSnapshot = true;
    runBatch(
        (target, onReplies) -> {
          releaseSnapshot();
          SnapshotLease cut = new SnapshotLease(client);
          lease = cut;
          ReplyCollector.collect(
              client.getShardCount(),
              (shard, onReply) -> cut.retain(shard, target, onReply),
              onReplies);
        },
        _ -> this,
        Callback.of(
            callback::onSuccess,
            error -> {
              close();
              callback.onFailure(error);
            }));
  }

  @Override
  public void execute(List<ShardRequest> requests, Callback<List<Page>> callback) {
    runBatch(
        (target, onReplies) ->
            ReplyCollector.collect(
                requests.size(),
                (index, onReply) -> sendRequest(requests.get(index), target, onReply),
                onReplies),
        replies -> trackScans(requests, ReplyCollector.getPages(replies, requests.size())),
        callback);
  }

  @Override
  public long getPosition() {
    return position;
  }

  @Override
  public void setReadListener(ReadListener listener) {
    readListener = listener;
  }

  @Override
  public void restrictToCache(DatabaseException error) {
    cacheMissError = error;
  }

  @Override
  public void close() {
    closed = true;
    retentionTimer.cancel();
    releaseSnapshot();
    Callback<?> interrupted = running;
    running = null;
    if (interrupted != null) {
      interrupted.onFailure(ClusterClient.createInterruptedError());
    }
  }

  /** Sends all requests of a batch at one cut. */
  @FunctionalInterface
  private interface BatchSender {
    void send(ReplicaCall.Target target, Consumer<List<Reply>> onReplies);
  }

  private <T> void runBatch(
      BatchSender sender, Function<List<Reply>, T> toResult, Callback<T> callback) {
    if (closed) {
      callback.onFailure(ClusterClient.createInterruptedError());
      return;
    }
    running = callback;
    long cut = position == 0 ? client.chooseCut(minPosition) : position;
    runAttempt(
        new ReplicaCall.Target(cut, maxStalenessNanos, client.getLoop().nanoTime()),
        sender,
        toResult,
        callback);
  }

  private <T> void runAttempt(
      ReplicaCall.Target target,
      BatchSender sender,
      Function<List<Reply>, T> toResult,
      Callback<T> callback) {
    sender.send(
        target,
        replies -> {
          if (closed) {
            return;
          }
          DatabaseException error = ReplyCollector.findError(replies);
          long requiredPosition = ReplyCollector.findRequiredPosition(replies);
          if (error == null && requiredPosition > 0) {
            if (position == 0
                && client.getLoop().nanoTime() - target.startNanoTime()
                    < ReplicaCall.TIMEOUT_NANOS) {
              runAttempt(
                  new ReplicaCall.Target(
                      client.chooseCut(requiredPosition),
                      maxStalenessNanos,
                      target.startNanoTime()),
                  sender,
                  toResult,
                  callback);
              return;
            }
            error =
                ClusterError.NOT_FRESH.toException(
                    "Refused: the transaction's cut is older than max_staleness; restart it, or use START TRANSACTION WITH CONSISTENT SNAPSHOT");
          }
          running = null;
          if (error == null) {
            position = target.position();
            callback.onSuccess(toResult.apply(replies));
          } else {
            callback.onFailure(client.recordFailure(error));
          }
        });
  }

  private void sendRequest(
      ShardRequest request, ReplicaCall.Target target, Consumer<Reply> callback) {
    boolean cacheable =
        request.continuation() == null
            && !longSnapshot
            && maxStalenessNanos == Cluster.MAX_STALENESS_NANOS;
    Page cached = cacheable ? client.getReadCache().find(request, target.position()) : null;
    if (cached != null) {
      client.getMetrics().cachedReads().increment();
      if (readListener != null) {
        readListener.onRead(request.shard(), "cache", target.position());
      }
      callback.accept(new Reply.Rows(cached));
      return;
    }
    if (cacheMissError != null && position == 0) {
      callback.accept(new Reply.Failed(cacheMissError));
      return;
    }
    ReplicaCall.Listener listener =
        (reply, replicaIndex) -> {
          if (reply instanceof Reply.Rows rows) {
            if (cacheable) {
              client.getReadCache().add(request, target.position(), rows);
            }
            client.recordRead(request.shard(), replicaIndex);
            if (readListener != null) {
              readListener.onRead(
                  request.shard(),
                  client.getLinks(request.shard()).getLink(replicaIndex).getNodeId(),
                  target.position());
            }
          }
          callback.accept(reply);
        };
    boolean checked = request.continuation() == null && !longSnapshot;
    if (!checked && lease != null && lease.hasShard(request.shard())) {
      lease.read(request, listener);
    } else {
      ReplicaCall call =
          new ReplicaCall(
              client,
              request.shard(),
              checked ? target : target.withoutFreshnessCheck(),
              0,
              options -> new Request.Read(options, request),
              listener);
      if (position == 0) {
        call.start();
      } else {
        call.startAtFixedCut();
      }
    }
  }

  private List<Page> trackScans(List<ShardRequest> requests, List<Page> pages) {
    for (int index = 0; index < pages.size() && !longSnapshot; index++) {
      if (pages.get(index).continuation() != null) {
        if (unfinishedShards == null) {
          unfinishedShards = new TreeSet<>();
          retentionTimer =
              client.getLoop().schedule(RETENTION_DELAY_NANOS, this::retainUnfinishedShards);
        }
        unfinishedShards.add(requests.get(index).shard());
      } else if (unfinishedShards != null) {
        unfinishedShards.remove(requests.get(index).shard());
      }
    }
    return pages;
  }

  private void retainUnfinishedShards() {
    ReplicaCall.Target target =
        new ReplicaCall.Target(
            position, Request.ReadOptions.UNCHECKED, client.getLoop().nanoTime());
    for (int shard : requireNonNull(unfinishedShards)) {
      if (lease == null) {
        lease = new SnapshotLease(client);
      }
      if (!lease.hasShard(shard)) {
        // If this fails, the scan goes on until the history ends, and is then refused.
        lease.retain(shard, target, _ -> {});
      }
    }
    unfinishedShards = null;
  }

  private void releaseSnapshot() {
    if (lease != null) {
      lease.release();
      lease = null;
    }
  }
}
