package io.cellgate.router.client;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.CutOptions;
import io.cellgate.core.shard.NamedCut;
import io.cellgate.core.shard.ShardSession;
import io.cellgate.core.shard.Transaction;
import io.cellgate.core.shard.TransactionOptions;
import io.cellgate.router.cache.ReadCache;
import io.cellgate.router.cache.ResultStore;
import io.cellgate.router.cluster.ClusterClient;
import io.cellgate.router.cluster.ReplicaCall;
import io.cellgate.router.cluster.ReplyCollector;
import io.cellgate.router.commit.DirectCommits;
import io.cellgate.router.commit.OpenTransactions;
import io.cellgate.router.commit.OutcomeLookup;
import io.cellgate.router.commit.PrimaryTransaction;
import io.cellgate.router.cut.CutSession;
import io.cellgate.router.cut.NamedCutReader;
import io.cellgate.router.cut.RetentionQueue;
import io.cellgate.router.routing.ClusterMonitor;
import io.cellgate.transport.MalformedMessageException;
import io.cellgate.transport.Network;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.PrimaryRequest;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.ReplicaRequest;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The cluster as one event loop of a router uses it: cuts, the read cache and transactions. */
public final class RoutedCluster implements Cluster {
  private final ClusterMonitor monitor;
  private final EventLoop loop;
  private final ClusterClient client;
  private final ReadCache readCache;
  private final RetentionQueue retentionQueue;
  private final OpenTransactions transactions;
  private final DirectCommits directCommits;

  /** Must run on {@code loop}, so that no notification arrives before it returns. */
  public RoutedCluster(
      ClusterMonitor monitor, EventLoop loop, Network network, ResultStore results) {
    this.monitor = monitor;
    this.loop = loop;
    this.client = new ClusterClient(monitor, loop, network, this::onNotification);
    this.readCache = new ReadCache(client, results);
    this.retentionQueue = new RetentionQueue(client);
    this.transactions = new OpenTransactions(client);
    this.directCommits = new DirectCommits(client, loop.nanoTime());
  }

  public ClusterClient getClient() {
    return client;
  }

  @Override
  public int getShardCount() {
    return client.getShardCount();
  }

  @Override
  public ShardSession openCut(CutOptions options) {
    return new CutSession(client, readCache, retentionQueue, options);
  }

  @Override
  public void openLongSnapshot(CutOptions options, Callback<ShardSession> callback) {
    CutSession.openLongSnapshot(client, readCache, retentionQueue, options, callback);
  }

  @Override
  public void findNamedCut(String name, Callback<NamedCut> callback) {
    NamedCutReader.findCut(client, name, callback);
  }

  @Override
  public Transaction beginTransaction(TransactionOptions options) {
    return new PrimaryTransaction(client, transactions, directCommits, options);
  }

  @Override
  public void acquireJobPermit(int shard, long costNanos, Runnable onGranted) {
    int primaryIndex = monitor.getRoute(shard).primaryIndex();
    if (primaryIndex < 0) {
      onGranted.run();
    } else {
      client
          .getLinks(shard)
          .getLink(primaryIndex)
          .call(new ReplicaRequest.AcquireJobPermit(costNanos), _ -> onGranted.run());
    }
  }

  @Override
  public long chooseCut(long minPosition) {
    return client.chooseCut(minPosition);
  }

  @Override
  public boolean isHoldRequired(long position) {
    return client.getReplyHold().isHoldRequired(position);
  }

  @Override
  public void holdReply(long position, Runnable reply) {
    client.getReplyHold().holdReply(position, reply);
  }

  @Override
  public void recordWriteOfAllKeys(long position) {
    monitor.getRecentWrites().recordAllKeys(position);
  }

  @Override
  public void getLogIndexes(long position, Callback<List<Long>> callback) {
    ReplicaCall.Target target =
        new ReplicaCall.Target(position, ReadOptions.UNCHECKED, loop.nanoTime());
    ReplyCollector.collect(
        getShardCount(),
        (shard, onReply) ->
            new ReplicaCall(
                    client,
                    shard,
                    target,
                    0,
                    CutRequest.GetLogIndex::new,
                    (reply, _) -> onReply.accept(reply))
                .start(),
        replies -> {
          DatabaseException error = ReplyCollector.findError(replies);
          if (error != null) {
            callback.onFailure(error);
          } else if (ReplyCollector.findRequiredPosition(replies) > 0) {
            callback.onFailure(
                ClusterError.NOT_FRESH.toException(
                    "Refused: the cut is older than the replicas' history"));
          } else {
            callback.onSuccess(
                replies.stream().map(reply -> ((Reply.Reached) reply).logIndex()).toList());
          }
        });
  }

  @Override
  public @Nullable String findReplicaId(int shard, boolean primary) {
    int replicaIndex =
        primary
            ? monitor.getRoute(shard).primaryIndex()
            : client.getLinks(shard).findBestRanked(monitor.getSiteCut(), 0);
    return replicaIndex < 0 ? null : client.getLinks(shard).getLink(replicaIndex).getNodeId();
  }

  @Override
  public boolean isRecovering() {
    return monitor.isRecovering();
  }

  @Override
  public void checkAllReplicas(int shard, long position, Consumer<Boolean> callback) {
    client.getLinks(shard).checkResolvedOnVoters(chooseCut(position), callback);
  }

  @Override
  public boolean isCutOff() {
    return monitor.isCutOff();
  }

  @Override
  public long getMissedNanos() {
    return monitor.getClock().getMissedNanos();
  }

  @Override
  public void checkClock(Consumer<Boolean> callback) {
    client.getClockChecks().checkClock(callback::accept);
  }

  @Override
  public void addDataLossListener(Runnable listener) {
    monitor.addDataLossListener(() -> loop.execute(listener));
  }

  private void onNotification(Request request) {
    if (request instanceof PrimaryRequest.DeadlockProbe probe) {
      transactions.onProbe(probe);
    } else if (request instanceof Request.InDoubt inDoubt) {
      MalformedMessageException.decodeMessage(
          inDoubt, message -> message.checkIndexes(monitor.getTopology()));
      new OutcomeLookup(client, inDoubt).start();
    }
  }
}
