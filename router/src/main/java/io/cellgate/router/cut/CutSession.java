package io.cellgate.router.cut;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.position.PositionClock;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.CutOptions;
import io.cellgate.core.shard.Footprint;
import io.cellgate.core.shard.Footprint.Scope;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.PageMeter;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardSession;
import io.cellgate.router.cache.ReadCache;
import io.cellgate.router.cluster.ClusterClient;
import io.cellgate.router.cluster.ReplicaCall;
import io.cellgate.router.cluster.ReplyCollector;
import io.cellgate.router.cluster.WideReadQueue;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.Reply;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A read-only session on replicas. The first result of a batch fixes the cut for all later ones.
 */
public final class CutSession implements ShardSession {
  /** How long a long snapshot waits for every primary to answer. It outlasts a failover. */
  private static final long SNAPSHOT_ROUND_TIMEOUT_NANOS = SECONDS.toNanos(3);

  private final ClusterClient client;
  private final ReadCache readCache;
  private final CutOptions options;
  private final long maxStalenessNanos;
  private final CutPolicy policy;
  private final CutRetention retention;
  private long position;
  private boolean longSnapshot;
  private boolean closed;
  private boolean bypassesCache;
  private @Nullable Callback<?> running;
  private @Nullable ReadListener readListener;
  private PageMeter pageMeter = PageMeter.NONE;
  private @Nullable DatabaseException cacheMissError;

  /** Null until {@link #beginStatement}: each batch is then a statement of its own. */
  private @Nullable Footprint footprint;

  /** The first batch of the current statement, once it has succeeded. */
  private ReplicaCall.@Nullable Target statementTarget;

  /** Whether the current statement has passed the {@link WideReadQueue}. */
  private boolean isStatementAdmitted;

  public CutSession(
      ClusterClient client,
      ReadCache readCache,
      RetentionQueue retentionQueue,
      CutOptions options) {
    this.client = client;
    this.readCache = readCache;
    this.options = options;
    this.maxStalenessNanos = Math.min(options.maxStalenessNanos(), Cluster.MAX_STALENESS_NANOS);
    this.policy = CutPolicy.create(client, options);
    this.retention = new CutRetention(client, retentionQueue, options.owner());
  }

  /** Opens a session at a strong cut that is retained on every shard, and never checked again. */
  public static void openLongSnapshot(
      ClusterClient client,
      ReadCache readCache,
      RetentionQueue retentionQueue,
      CutOptions requested,
      Callback<ShardSession> callback) {
    client
        .getStrongCuts()
        .repeatRound(
            SNAPSHOT_ROUND_TIMEOUT_NANOS,
            cut -> {
              // If a primary is out of reach, the replicas prove that the cut has no staleness.
              CutOptions options =
                  new CutOptions(
                      Math.max(requested.minPosition(), cut.position()),
                      cut.isComplete() ? Cluster.MAX_STALENESS_NANOS : 0,
                      requested.owner());
              new CutSession(client, readCache, retentionQueue, options).retainAllShards(callback);
            });
  }

  private void retainAllShards(Callback<ShardSession> callback) {
    longSnapshot = true;
    new Batch<>(
        List.of(),
        Callback.<ShardSession>of(
            callback::onSuccess,
            error -> {
              close();
              callback.onFailure(error);
            })) {
      @Override
      void send(ReplicaCall.Target target, Consumer<List<Reply>> onReplies) {
        retention.retainAllShards(target, onReplies);
      }

      @Override
      ShardSession createResult(List<Reply> replies, ReplicaCall.Target target) {
        return CutSession.this;
      }
    }.start();
  }

  @Override
  public void beginStatement(Footprint newFootprint) {
    footprint = newFootprint;
    statementTarget = null;
    isStatementAdmitted = false;
    bypassesCache = false;
    endStatement();
  }

  @Override
  public void bypassCache() {
    bypassesCache = true;
  }

  @Override
  public void endStatement() {
    retention.endStatement();
  }

  @Override
  public void execute(List<ShardRequest> requests, Callback<List<Page>> callback) {
    new Batch<>(requests, callback) {
      private final ReplyMeter meter = new ReplyMeter(pageMeter);

      @Override
      void send(ReplicaCall.Target target, Consumer<List<Reply>> onReplies) {
        meter.discardPages();
        if (wideRequestCount > 0) {
          client.getWideReads().recordRequests(programHash, wideRequestCount);
        }
        ReplyCollector.collect(
            requests.size(),
            (index, onReply) ->
                sendRequest(
                    requests.get(index),
                    target,
                    reply -> {
                      if (wideRequestCount > 0 && requests.get(index).continuation() == null) {
                        client.getWideReads().recordReply(programHash);
                      }
                      onReply.accept(meter.meterReply(reply));
                    }),
            onReplies);
      }

      @Override
      List<Page> createResult(List<Reply> replies, ReplicaCall.Target target) {
        List<Page> pages = ReplyCollector.getPages(replies, requests.size());
        if (!longSnapshot) {
          trackStatement(target);
          retention.trackScans(requests, pages, position);
        }
        return pages;
      }
    }.start();
  }

  @Override
  public long getPosition() {
    return position;
  }

  @Override
  public void setPageMeter(PageMeter meter) {
    pageMeter = meter;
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
    retention.release();
    Callback<?> interrupted = running;
    running = null;
    if (interrupted != null) {
      interrupted.onFailure(ClusterClient.createInterruptedError());
    }
  }

  private void trackStatement(ReplicaCall.Target target) {
    if (footprint != null && statementTarget == null) {
      statementTarget = target;
      if (footprint.scope() == Scope.CLUSTER) {
        retention.trackStatement(target);
      }
    }
  }

  /** Requests that run at one cut. Until the cut is fixed, they run again where it must move. */
  private abstract class Batch<T> {
    /** The first pages of a wide batch, else 0. Nodes give later pages only their spare time. */
    final int wideRequestCount;

    final int programHash;

    private final List<ShardRequest> requests;
    private final Callback<T> callback;
    private final long startNanoTime = client.getLoop().nanoTime();
    private Scope scope =
        footprint != null && options.isSingleStatement() ? footprint.scope() : Scope.CLUSTER;

    Batch(List<ShardRequest> requests, Callback<T> callback) {
      this.requests = requests;
      this.callback = callback;
      this.wideRequestCount = countWideRequests(requests);
      this.programHash = wideRequestCount == 0 ? 0 : Arrays.hashCode(requests.getFirst().program());
    }

    abstract void send(ReplicaCall.Target target, Consumer<List<Reply>> onReplies);

    abstract T createResult(List<Reply> replies, ReplicaCall.Target target);

    final void start() {
      if (closed) {
        callback.onFailure(ClusterClient.createInterruptedError());
        return;
      }
      running = callback;
      if (position == 0) {
        policy.findMinPosition(
            requests, scope, minPosition -> runWhenAdmitted(() -> runAtOrAbove(minPosition)));
      } else {
        runWhenAdmitted(() -> runAttempt(position));
      }
    }

    /** Only a statement's first wide batch waits, so that a refusal discards little work. */
    private void runWhenAdmitted(Runnable attempt) {
      if (wideRequestCount == 0 || isStatementAdmitted) {
        attempt.run();
      } else {
        isStatementAdmitted = footprint != null;
        client.getWideReads().submitBatch(programHash, () -> closed, attempt, this::fail);
      }
    }

    private void runAtOrAbove(long minPosition) {
      if (!closed) {
        runAttempt(client.raiseToSiteCut(Math.max(minPosition, options.minPosition())));
      }
    }

    private void runAttempt(long cut) {
      long statementAgeNanos =
          statementTarget == null ? 0 : startNanoTime - statementTarget.startNanoTime();
      ReplicaCall.Target target =
          new ReplicaCall.Target(cut, maxStalenessNanos, startNanoTime, statementAgeNanos, 0);
      send(target, replies -> checkReplies(replies, target));
    }

    private void checkReplies(List<Reply> replies, ReplicaCall.Target target) {
      if (closed) {
        return;
      }
      DatabaseException error = ReplyCollector.findError(replies);
      long requiredPosition = ReplyCollector.findRequiredPosition(replies);
      boolean fixesCut = error != null && position == 0 && !ClusterError.isClusterError(error);
      if (error != null && !(fixesCut && requiredPosition > 0)) {
        // Such an error is a result, which later statements and the token must not contradict.
        position = fixesCut ? target.position() : position;
        fail(error);
      } else if (requiredPosition > 0) {
        if (position == 0
            && client.getLoop().nanoTime() - startNanoTime < ReplicaCall.TIMEOUT_NANOS) {
          runAtOrAbove(requiredPosition);
        } else {
          fail(createOldCutError());
        }
      } else if (position == 0 && widenScope(replies, target.position())) {
        policy.findMinPosition(
            requests, scope, found -> runAtOrAbove(Math.max(found, target.position())));
      } else {
        running = null;
        position = target.position();
        if (!longSnapshot) {
          client.sampleStaleness(position);
        }
        callback.onSuccess(createResult(replies, target));
      }
    }

    private boolean widenScope(List<Reply> replies, long cut) {
      Scope previous = scope;
      scope = policy.checkScope(requests, replies, scope, cut);
      return scope != previous;
    }

    private void fail(DatabaseException error) {
      running = null;
      callback.onFailure(client.recordFailure(error));
    }
  }

  private int countWideRequests(List<ShardRequest> requests) {
    // A token from the future is client input, and its wait must not delay other statements.
    if (requests.size() < WideReadQueue.MIN_REQUEST_COUNT
        || options.minPosition() > client.getMonitor().getClock().getPosition()) {
      return 0;
    }
    int count = (int) requests.stream().filter(request -> request.continuation() == null).count();
    return count < WideReadQueue.MIN_REQUEST_COUNT ? 0 : count;
  }

  private DatabaseException createOldCutError() {
    return ClusterError.NOT_FRESH.toException(
        "Refused: the transaction's cut is older than max_staleness"
            + (policy instanceof StrongReadPolicy ? ", or lacks a write of a failover" : "")
            + "; restart it, or use START TRANSACTION WITH CONSISTENT SNAPSHOT");
  }

  private void sendRequest(
      ShardRequest request, ReplicaCall.Target target, Consumer<Reply> callback) {
    boolean cacheable =
        request.continuation() == null
            && !longSnapshot
            && !bypassesCache
            && maxStalenessNanos == Cluster.MAX_STALENESS_NANOS
            && policy.allowsCache();
    ReadCache.Hit hit = cacheable ? readCache.find(request, target.position()) : null;
    if (hit == null) {
      sendToReplica(request, target, cacheable, callback);
    } else {
      answerFromCache(request, target, hit, callback);
    }
  }

  /**
   * The proof of {@code hit} must outlast all time that a second host shows this one to have
   * missed.
   */
  private void answerFromCache(
      ShardRequest request,
      ReplicaCall.Target target,
      ReadCache.Hit hit,
      Consumer<Reply> callback) {
    PositionClock clock = client.getMonitor().getClock();
    client
        .getClockChecks()
        .checkClock(isCurrent -> {
          long startProofTime = target.startNanoTime() + clock.getMissedNanos();
          if (!isCurrent || startProofTime - hit.expiryProofTime() >= 0) {
            sendToReplica(request, target, /* cacheable= */ true, callback);
            return;
          }
          client.getMetrics().cachedReads().increment();
          if (readListener != null) {
            readListener.onRead(request.shard(), "cache", target.position());
          }
          callback.accept(hit.rows());
        });
  }

  private void sendToReplica(
      ShardRequest request,
      ReplicaCall.Target target,
      boolean cacheable,
      Consumer<Reply> callback) {
    if (cacheMissError != null && position == 0) {
      callback.accept(new Reply.Failed(cacheMissError));
      return;
    }
    ReplicaCall.Listener listener =
        (reply, replicaIndex) -> {
          if (reply instanceof Reply.Rows rows) {
            if (cacheable) {
              readCache.add(request, target.position(), rows, options.isSingleStatement());
            }
            client.recordRead(request.shard(), replicaIndex);
            if (readListener != null) {
              readListener.onRead(
                  request.shard(),
                  client.getLinks(request.shard()).getLink(replicaIndex).getNodeId(),
                  target.position());
            }
          } else if (position != 0 || !(reply instanceof Reply.TooOld)) {
            client.recordRefusal(request.shard(), reply);
          }
          callback.accept(reply);
        };
    policy.findUncertaintyLimit(
        request.shard(),
        // A first page with a continuation has checked the whole shard.
        limit ->
            readShard(
                request,
                target.withUncertaintyLimit(request.continuation() == null ? limit : 0),
                listener),
        refusal -> listener.onReply(refusal, -1));
  }

  private void readShard(
      ShardRequest request, ReplicaCall.Target target, ReplicaCall.Listener listener) {
    boolean checked =
        request.continuation() == null
            && !longSnapshot
            && !retention.isCheckedForStatement(request.shard());
    // A retained snapshot has no versions above the cut, which the uncertainty check needs.
    if (!checked && target.uncertaintyLimit() == 0 && retention.tryRead(request, listener)) {
      return;
    }
    ReplicaCall call =
        new ReplicaCall(
            client,
            request.shard(),
            checked ? target : target.withoutFreshnessCheck(),
            0,
            readOptions -> new CutRequest.Read(readOptions, request),
            listener);
    if (position == 0) {
      call.start();
    } else {
      call.startAtFixedCut();
    }
  }
}
