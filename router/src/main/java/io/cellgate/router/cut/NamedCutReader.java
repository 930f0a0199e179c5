package io.cellgate.router.cut;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.NamedCut;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.PageMeter;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardSession;
import io.cellgate.router.cluster.ClusterClient;
import io.cellgate.router.cluster.ReplicaCall;
import io.cellgate.router.cluster.ReplyCollector;
import io.cellgate.router.cluster.ShardLinks;
import io.cellgate.router.cut.SnapshotRead.Holder;
import io.cellgate.router.routing.ShardRoute;
import io.cellgate.router.routing.ShardRoute.Rank;
import io.cellgate.transport.protocol.CutDirectory;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.RetainedSnapshotStatus;
import io.cellgate.transport.protocol.SnapshotRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a named cut from whichever replicas hold it. The router keeps no lease and no list of its
 * holders, which can change: it asks the nearest replicas first, and remembers those that failed.
 */
public final class NamedCutReader implements NamedCut, SnapshotRead.Holders {
  /** Shorter than the retries of a read, so that it finds a replica that has just been added. */
  private static final long RANKING_LIFETIME_NANOS = SECONDS.toNanos(2);

  private final ClusterClient client;
  private final RetainedSnapshotStatus cut;
  private final Map<Integer, List<Holder>> holdersByShard = new HashMap<>();
  private long rankingNanoTime;

  private NamedCutReader(ClusterClient client, RetainedSnapshotStatus cut) {
    this.client = client;
    this.cut = cut;
    this.rankingNanoTime = client.getLoop().nanoTime();
  }

  /** A majority of any shard knows the name. Another shard is asked while none answers. */
  public static void findCut(ClusterClient client, String name, Callback<NamedCut> callback) {
    findCut(client, name, client.getLoop().nanoTime(), callback);
  }

  private static void findCut(
      ClusterClient client, String name, long startNanoTime, Callback<NamedCut> callback) {
    int shard = client.getLoop().getRandom().nextInt(client.getShardCount());
    collectLists(
        client.getLinks(shard).getMembers(),
        listsById -> {
          CutDirectory directory = createDirectory(client, shard, listsById);
          Optional<RetainedSnapshotStatus> found = directory.findCut(name);
          boolean hasMajority = CutDirectory.canResolveNames(listsById);
          if (!hasMajority
              && client.getLoop().nanoTime() - startNanoTime
                  < SnapshotRead.RECONNECT_TIMEOUT_NANOS) {
            client
                .getLoop()
                .schedule(
                    SnapshotRead.RETRY_DELAY_NANOS,
                    () -> findCut(client, name, startNanoTime, callback));
          } else if (!hasMajority) {
            callback.onFailure(CutDirectory.createNoMajorityError(name));
          } else if (found.isPresent()) {
            callback.onSuccess(new NamedCutReader(client, found.get()));
          } else if (directory.hasPendingCut(name)) {
            findPublishedCut(client, name, directory, callback);
          } else {
            callback.onFailure(directory.createMissingError(name));
          }
        });
  }

  /**
   * Resolves a cut that is pending in {@code directory}, if any shard has published it. A {@code
   * cuts create} that is killed while it publishes leaves the name on only some shards.
   */
  private static void findPublishedCut(
      ClusterClient client, String name, CutDirectory directory, Callback<NamedCut> callback) {
    List<Reply.SnapshotList> lists = new ArrayList<>(directory.lists());
    List<ShardLinks.Member> members =
        IntStream.range(0, client.getShardCount())
            .boxed()
            .flatMap(shard -> client.getLinks(shard).getMembers().stream())
            .toList();
    collectLists(
        members,
        listsById -> {
          lists.addAll(listsById.values());
          // Only a cut that the majority in directory holds is known to own the name now.
          new CutDirectory(lists)
              .findCut(name)
              .filter(found -> directory.getLiveCuts().anyMatch(cut -> cut.id() == found.id()))
              .ifPresentOrElse(
                  found -> callback.onSuccess(new NamedCutReader(client, found)),
                  () -> callback.onFailure(directory.createMissingError(name)));
        });
  }

  @Override
  public long getPosition() {
    return cut.position();
  }

  @Override
  public ShardSession openSession() {
    return new Session();
  }

  @Override
  public void getLogIndexes(Callback<List<Long>> callback) {
    ReplyCollector.collect(
        client.getShardCount(),
        (shard, onReply) ->
            listCuts(client, shard, directory -> onReply.accept(findLogIndex(shard, directory))),
        replies -> {
          DatabaseException error = ReplyCollector.findError(replies);
          if (error != null) {
            callback.onFailure(error);
          } else {
            callback.onSuccess(
                replies.stream().map(reply -> ((Reply.Reached) reply).logIndex()).toList());
          }
        });
  }

  @Override
  public List<Holder> getPossibleHolders(int shard) {
    return List.copyOf(getRanking(shard));
  }

  @Override
  public long getRecoveryEpoch(int shard) {
    return Long.MAX_VALUE;
  }

  @Override
  public void demoteHolder(int shard, Holder holder) {
    getRanking(shard).sort(Comparator.comparing(holder::equals));
  }

  @Override
  public void explainFailure(int shard, Consumer<DatabaseException> callback) {
    listCuts(client, shard, directory -> callback.accept(createError(shard, directory)));
  }

  private Reply findLogIndex(int shard, CutDirectory directory) {
    return directory
        .getLiveCuts()
        .filter(status -> status.id() == cut.id())
        .<Reply>map(status -> new Reply.Reached(status.logIndex(), status.recoveryEpoch()))
        .findFirst()
        .orElseGet(() -> new Reply.Failed(createError(shard, directory)));
  }

  private DatabaseException createError(int shard, CutDirectory directory) {
    String cause =
        directory
            .findEndReason(cut.id())
            .orElse("the replicas that held it are unreachable or overloaded, or have lost it");
    return ClusterError.SNAPSHOT_UNAVAILABLE.toException(
        "Cannot read cut '%s' on shard %d: %s".formatted(cut.owner(), shard, cause));
  }

  /** Followers come first, and among them local ones, and then the likeliest holders. */
  private List<Holder> getRanking(int shard) {
    long now = client.getLoop().nanoTime();
    if (now - rankingNanoTime > RANKING_LIFETIME_NANOS) {
      rankingNanoTime = now;
      holdersByShard.clear();
    }
    return holdersByShard.computeIfAbsent(
        shard,
        _ -> {
          ShardLinks links = client.getLinks(shard);
          List<ShardLinks.Member> members = links.getMembers();
          ShardRoute route = client.getMonitor().getRoute(shard);
          return IntStream.range(0, Math.min(members.size(), route.specs().size()))
              .boxed()
              .sorted(
                  Comparator.comparing((Integer index) -> route.getRank(index, 0) == Rank.UNUSABLE)
                      .thenComparing(index -> index == route.primaryIndex())
                      .thenComparing(index -> !members.get(index).isLocal())
                      .thenComparing(Comparator.reverseOrder()))
              .map(index ->
                  new Holder(index, members.get(index).spec().site(), members.get(index).link()))
              .collect(Collectors.toCollection(ArrayList::new));
        });
  }

  private static void listCuts(ClusterClient client, int shard, Consumer<CutDirectory> callback) {
    collectLists(
        client.getLinks(shard).getMembers(),
        listsById -> callback.accept(createDirectory(client, shard, listsById)));
  }

  private static CutDirectory createDirectory(
      ClusterClient client, int shard, Map<String, Reply.SnapshotList> listsById) {
    return CutDirectory.createForShard(
        listsById.values(), client.getMonitor().getRoute(shard).recoveryEpoch());
  }

  private static void collectLists(
      List<ShardLinks.Member> members, Consumer<Map<String, Reply.SnapshotList>> callback) {
    ReplyCollector.collect(
        members.size(),
        (index, onReply) ->
            members.get(index).link().call(new SnapshotRequest.ListSnapshots(), onReply),
        replies -> {
          Map<String, Reply.SnapshotList> listsById = new LinkedHashMap<>();
          for (int index = 0; index < members.size(); index++) {
            if (replies.get(index) instanceof Reply.SnapshotList list) {
              listsById.put(members.get(index).spec().id(), list);
            }
          }
          callback.accept(listsById);
        });
  }

  private final class Session implements ShardSession {
    private boolean closed;
    private @Nullable Callback<?> running;
    private @Nullable ReadListener readListener;
    private PageMeter pageMeter = PageMeter.NONE;

    @Override
    public void execute(List<ShardRequest> requests, Callback<List<Page>> callback) {
      if (closed) {
        callback.onFailure(ClusterClient.createInterruptedError());
        return;
      }
      running = callback;
      ReplyMeter meter = new ReplyMeter(pageMeter);
      ReplyCollector.collect(
          requests.size(),
          (index, onReply) ->
              readShard(requests.get(index), reply -> onReply.accept(meter.meterReply(reply))),
          replies -> {
            if (closed) {
              return;
            }
            running = null;
            DatabaseException error = ReplyCollector.findError(replies);
            if (error != null) {
              callback.onFailure(client.recordFailure(error));
            } else {
              callback.onSuccess(ReplyCollector.getPages(replies, requests.size()));
            }
          });
    }

    private void readShard(ShardRequest request, Consumer<Reply> onReply) {
      int shard = request.shard();
      ReplicaCall.Listener listener =
          (reply, replicaIndex) -> {
            if (reply instanceof Reply.Rows) {
              client.recordRead(shard, replicaIndex);
              if (readListener != null) {
                readListener.onRead(
                    shard,
                    client.getLinks(shard).getLink(replicaIndex).getNodeId(),
                    cut.position());
              }
            }
            onReply.accept(reply);
          };
      new SnapshotRead(
              client,
              NamedCutReader.this,
              new SnapshotRequest.ReadSnapshot(cut.id(), request),
              listener)
          .tryAllHolders();
    }

    @Override
    public long getPosition() {
      return cut.position();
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
    public void close() {
      closed = true;
      Callback<?> interrupted = running;
      running = null;
      if (interrupted != null) {
        interrupted.onFailure(ClusterClient.createInterruptedError());
      }
    }
  }
}
