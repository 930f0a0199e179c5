package io.cellgate.router.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.Cluster;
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
  /** A scan that is unfinished after this freezes its shards, before their history moves on. */
  private static final long FREEZE_DELAY_NANOS = SECONDS.toNanos(1);

  private final ClusterClient client;
  private final long minPosition;
  private final long maxStalenessNanos;
  private long position;
  private boolean longSnapshot;
  private boolean closed;
  private @Nullable Callback<?> running;
  private @Nullable ReadListener readListener;
  private @Nullable DatabaseException cacheMissError;
  private @Nullable FrozenCut frozen;
  private @Nullable Set<Integer> unfinishedShards;
  private Cancellable freezeTimer = Cancellable.NONE;

  CutSession(ClusterClient client, long minPosition, long maxStalenessNanos) {
    this.client = client;
    this.minPosition = minPosition;
    this.maxStalenessNanos = Math.min(maxStalenessNanos, Cluster.MAX_STALENESS_NANOS);
  }

  /** Fixes the cut by freezing it on every shard. Freshness is checked now and never again. */
  void openLongSnapshot(Callback<ShardSession> callback) {
    longSnapshot = true;
    runBatch(
        (target, onReplies) -> {
          releaseFrozenCut();
          FrozenCut cut = new FrozenCut(client);
          frozen = cut;
          ReplyCollector.collect(
              client.getShardCount(),
              (shard, onReply) -> cut.freeze(shard, target, onReply),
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
    freezeTimer.cancel();
    releaseFrozenCut();
    Callback<?> interrupted = running;
    running = null;
    if (interrupted != null) {
      interrupted.onFailure(ClusterClient.createInterruptedError());
    }
  }

  /** Sends all requests of a batch at one cut. */
  @FunctionalInterface
  private interface BatchSender {
    void send(CopyCall.Target target, Consumer<List<Reply>> onReplies);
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
        new CopyCall.Target(cut, maxStalenessNanos, client.getLoop().nanoTime()),
        sender,
        toResult,
        callback);
  }

  private <T> void runAttempt(
      CopyCall.Target target,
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
                && client.getLoop().nanoTime() - target.startNanoTime() < CopyCall.TIMEOUT_NANOS) {
              runAttempt(
                  new CopyCall.Target(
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

  private void sendRequest(ShardRequest request, CopyCall.Target target, Consumer<Reply> callback) {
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
    CopyCall.Listener listener =
        (reply, copyIndex) -> {
          if (reply instanceof Reply.Rows rows) {
            if (cacheable) {
              client.getReadCache().add(request, target.position(), rows);
            }
            client.recordRead(request.shard(), copyIndex);
            if (readListener != null) {
              readListener.onRead(
                  request.shard(),
                  client.getLinks(request.shard()).getLink(copyIndex).getNodeId(),
                  target.position());
            }
          }
          callback.accept(reply);
        };
    boolean checked = request.continuation() == null && !longSnapshot;
    if (!checked && frozen != null && frozen.hasShard(request.shard())) {
      frozen.read(request, listener);
    } else {
      CopyCall call =
          new CopyCall(
              client,
              request.shard(),
              checked ? target : target.withoutFreshnessCheck(),
              0,
              pin -> new Request.Read(pin, request),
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
          freezeTimer = client.getLoop().schedule(FREEZE_DELAY_NANOS, this::freezeUnfinishedShards);
        }
        unfinishedShards.add(requests.get(index).shard());
      } else if (unfinishedShards != null) {
        unfinishedShards.remove(requests.get(index).shard());
      }
    }
    return pages;
  }

  private void freezeUnfinishedShards() {
    CopyCall.Target target =
        new CopyCall.Target(position, Request.Pin.UNCHECKED, client.getLoop().nanoTime());
    for (int shard : requireNonNull(unfinishedShards)) {
      if (frozen == null) {
        frozen = new FrozenCut(client);
      }
      if (!frozen.hasShard(shard)) {
        // If this fails, the scan goes on until the history ends, and is then refused.
        frozen.freeze(shard, target, _ -> {});
      }
    }
    unfinishedShards = null;
  }

  private void releaseFrozenCut() {
    if (frozen != null) {
      frozen.release();
      frozen = null;
    }
  }
}
