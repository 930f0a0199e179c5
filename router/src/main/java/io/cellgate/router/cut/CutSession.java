package io.cellgate.router.cut;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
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
import io.cellgate.router.cluster.ClockChecks;
import io.cellgate.router.cluster.ClusterClient;
import io.cellgate.router.cluster.ReplicaCall;
import io.cellgate.router.cluster.ReplyCollector;
import io.cellgate.router.cluster.WideReadQueue;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.Reply;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A read-only session on replicas. The first result of a batch fixes the cut for all later ones.
 */
public final class CutSession implements ShardSession {
  /** How long a long snapshot waits for every primary to answer. It outlasts a failover. */
  private static final long SNAPSHOT_ROUND_TIMEOUT_NANOS = SECONDS.toNanos(3);

  private static final ReplicaCall.Target NO_TARGET = new ReplicaCall.Target(0, 0, 0);
  private static final Reply[] NO_REPLIES = {};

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
      void sendRequests() {
        retention.retainAllShards(target, this::checkReplies);
      }

      @Override
      ShardSession createResult(List<Reply> replies) {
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
    new ReadBatch(requests, callback).start();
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
  private abstract class Batch<T> implements LongConsumer {
    /** The first pages of a wide batch, else 0. Nodes give later pages only their spare time. */
    final int wideRequestCount;

    final int programHash;

    final List<ShardRequest> requests;

    /** That of the running attempt. */
    ReplicaCall.Target target = NO_TARGET;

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

    /** Starts an attempt at {@link #target}, which ends with {@link #checkReplies}. */
    abstract void sendRequests();

    abstract T createResult(List<Reply> replies);

    final void start() {
      if (closed) {
        callback.onFailure(ClusterClient.createInterruptedError());
        return;
      }
      running = callback;
      if (position == 0) {
        policy.findMinPosition(requests, scope, this);
      } else {
        accept(position);
      }
    }

    /**
     * Starts the first attempt at or above {@code minPosition}. Only a statement's first wide batch
     * waits, so that a refusal discards little work.
     */
    @Override
    public final void accept(long minPosition) {
      if (wideRequestCount == 0 || isStatementAdmitted) {
        runFirstAttempt(minPosition);
      } else {
        isStatementAdmitted = footprint != null;
        client
            .getWideReads()
            .submitBatch(programHash, () -> closed, () -> runFirstAttempt(minPosition), this::fail);
      }
    }

    private void runFirstAttempt(long minPosition) {
      if (position == 0) {
        runAtOrAbove(minPosition);
      } else {
        runAttempt(position);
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
      target = new ReplicaCall.Target(cut, maxStalenessNanos, startNanoTime, statementAgeNanos, 0);
      sendRequests();
    }

    final void checkReplies(List<Reply> replies) {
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
        callback.onSuccess(createResult(replies));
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

  /** Answers each request from the cache or by a replica. All cache hits share one clock check. */
  private final class ReadBatch extends Batch<List<Page>> implements ClockChecks.Listener {
    private final ReplyMeter meter = new ReplyMeter(pageMeter);
    private final boolean allowsCache =
        !longSnapshot
            && !bypassesCache
            && maxStalenessNanos == Cluster.MAX_STALENESS_NANOS
            && policy.allowsCache();

    private Reply[] replies = NO_REPLIES;
    private int missingCount;
    private long proofTime;

    /** By request. Null unless the running attempt waits for its clock check. */
    private ReadCache.@Nullable Hit @Nullable [] hits;

    ReadBatch(List<ShardRequest> requests, Callback<List<Page>> callback) {
      super(requests, callback);
    }

    @Override
    void sendRequests() {
      int requestCount = requests.size();
      meter.discardPages();
      if (wideRequestCount > 0) {
        client.getWideReads().recordRequests(programHash, wideRequestCount);
      }
      replies = new Reply[requestCount];
      // The extra count keeps a reply that comes at once from ending the attempt inside the loop.
      missingCount = requestCount + 1;
      proofTime = allowsCache ? client.getMonitor().getClock().getProofTime() : 0;
      for (int index = 0; index < requestCount; index++) {
        ShardRequest request = requests.get(index);
        ReadCache.Hit hit =
            isCacheable(request) ? readCache.find(request, target.position(), proofTime) : null;
        if (hit == null) {
          sendToReplica(index);
        } else {
          hits = hits == null ? new ReadCache.Hit[requestCount] : hits;
          hits[index] = hit;
        }
      }
      if (hits != null) {
        client.getClockChecks().checkClock(this);
      }
      countReply();
    }

    /**
     * The proof of a hit must outlast all time that a second host shows this one to have missed.
     */
    @Override
    public void onChecked(boolean isCurrent) {
      ReadCache.@Nullable Hit[] checkedHits = requireNonNull(hits);
      hits = null;
      missingCount++;
      long startProofTime =
          target.startNanoTime() + client.getMonitor().getClock().getMissedNanos();
      int answeredCount = 0;
      for (int index = 0; index < checkedHits.length; index++) {
        ReadCache.Hit hit = checkedHits[index];
        if (hit == null) {
          continue;
        }
        if (!isCurrent || startProofTime - hit.expiryProofTime() >= 0) {
          sendToReplica(index);
          continue;
        }
        if (readListener != null) {
          readListener.onRead(requests.get(index).shard(), "cache", target.position());
        }
        answeredCount++;
        addReply(index, hit.rows());
      }
      client.getMetrics().cachedReads().add(answeredCount);
      countReply();
    }

    @Override
    List<Page> createResult(List<Reply> results) {
      List<Page> pages = ReplyCollector.getPages(results, requests.size());
      if (!longSnapshot) {
        trackStatement(target);
        retention.trackScans(requests, pages, position);
      }
      return pages;
    }

    private boolean isCacheable(ShardRequest request) {
      return allowsCache && request.continuation() == null;
    }

    private void sendToReplica(int index) {
      if (cacheMissError != null && position == 0) {
        addReply(index, new Reply.Failed(cacheMissError));
        return;
      }
      ShardRequest request = requests.get(index);
      ReplicaCall.Listener listener = (reply, replicaIndex) -> onReply(index, reply, replicaIndex);
      policy.findUncertaintyLimit(
          request.shard(),
          // A first page with a continuation has checked the whole shard.
          limit ->
              readShard(
                  request,
                  target.withUncertaintyLimit(request.continuation() == null ? limit : 0),
                  listener),
          listener);
    }

    private void onReply(int index, Reply reply, int replicaIndex) {
      ShardRequest request = requests.get(index);
      if (reply instanceof Reply.Rows rows) {
        if (isCacheable(request)) {
          readCache.add(request, target.position(), rows, options.isSingleStatement(), proofTime);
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
      addReply(index, reply);
    }

    private void addReply(int index, Reply reply) {
      if (wideRequestCount > 0 && requests.get(index).continuation() == null) {
        client.getWideReads().recordReply(programHash);
      }
      replies[index] = meter.meterReply(reply);
      countReply();
    }

    private void countReply() {
      if (--missingCount == 0) {
        checkReplies(Arrays.asList(replies));
      }
    }
  }

  private int countWideRequests(List<ShardRequest> requests) {
    // A token from the future is client input, and its wait must not delay other statements.
    if (requests.size() < WideReadQueue.MIN_REQUEST_COUNT
        || options.minPosition() > client.getMonitor().getClock().getPosition()) {
      return 0;
    }
    int count = 0;
    for (ShardRequest request : requests) {
      count += request.continuation() == null ? 1 : 0;
    }
    return count < WideReadQueue.MIN_REQUEST_COUNT ? 0 : count;
  }

  private DatabaseException createOldCutError() {
    return ClusterError.NOT_FRESH.toException(
        "Refused: the transaction's cut is older than max_staleness"
            + (policy instanceof StrongReadPolicy ? ", or lacks a write of a failover" : "")
            + "; restart it, or use START TRANSACTION WITH CONSISTENT SNAPSHOT");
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
