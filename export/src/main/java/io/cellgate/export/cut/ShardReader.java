package io.cellgate.export.cut;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardSession;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.export.ExportException;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.CatalogReader;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.SnapshotRequest;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads one shard of a {@link DurableCut} from whichever replica holds it. Calls block. */
public final class ShardReader {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final long PROBE_INTERVAL_NANOS = SECONDS.toNanos(2);

  /** A page that has yielded for this long is read anyway, so that the export always advances. */
  private static final long MAX_DEFERRAL_NANOS = SECONDS.toNanos(1);

  /**
   * How to choose among the holders.
   *
   * @param site whose holder is tried first. With null, a slow holder is left for a faster one
   * @param lowPriority whether pages yield to foreground requests
   * @param timeout how long a page may take while no holder serves it
   */
  public record Policy(@Nullable String site, boolean lowPriority, Duration timeout) {}

  private final NodeClient client;
  private final long snapshotId;
  private final @Nullable DurableCut sinceCut;
  private final int shard;
  private final Policy policy;

  /** It only grows, as moves add replicas, so every index stays valid. */
  private final List<ReplicaSpec> replicas;

  /** A replica of the policy's site that has just reported that it can serve, or -1. */
  private final AtomicInteger availableLocalIndex = new AtomicInteger(-1);

  private final List<String> holderIds;

  /** When each replica last refused a page. It is then no substitute for a slow one. */
  private final Map<ReplicaSpec, Long> refusalNanoTimes = new HashMap<>();

  private long lastProbeNanoTime = System.nanoTime();
  private volatile int replicaIndex;

  /**
   * With a {@code sinceCut}, it reads the changes since then, from a replica that holds both cuts.
   */
  public ShardReader(
      NodeClient client, DurableCut cut, @Nullable DurableCut sinceCut, int shard, Policy policy) {
    this.sinceCut = sinceCut;
    this.client = client;
    this.snapshotId = cut.snapshotId();
    this.shard = shard;
    this.policy = policy;
    this.holderIds = cut.shards().get(shard).holderIds();
    this.replicas = new CopyOnWriteArrayList<>(cut.rankReplicas(client.getTopology(), shard));
    int localIndex = replicas.stream().map(ReplicaSpec::site).toList().indexOf(policy.site());
    this.replicaIndex = Math.max(localIndex, 0);
  }

  /** A page that was requested. The node produces it while the caller does other work. */
  public final class PendingPage {
    private final ShardRequest work;
    private final CompletableFuture<Reply> firstReply;

    private PendingPage(ShardRequest work) {
      this.work = work;
      this.firstReply = sendRequest(work, policy.lowPriority());
    }

    /** Waits for the page, and tries all replicas in turn if the first one fails. */
    public Page getPage() throws InterruptedException {
      long startNanoTime = System.nanoTime();
      Map<String, Reply> failures = new TreeMap<>();
      Reply reply = firstReply.join();
      for (int attemptCount = 1; !(reply instanceof Reply.Rows); attemptCount++) {
        failures.put(replicas.get(replicaIndex).id(), reply);
        refusalNanoTimes.put(replicas.get(replicaIndex), System.nanoTime());
        long elapsedNanos = System.nanoTime() - startNanoTime;
        if (failures.size() == replicas.size()
            && failures.values().stream().noneMatch(ShardReader::isOverloaded)) {
          addMovedReplicas();
        }
        requireRetryable(reply, failures, elapsedNanos);
        replicaIndex = (replicaIndex + 1) % replicas.size();
        if (attemptCount % replicas.size() == 0) {
          Thread.sleep(RETRY_DELAY);
        }
        reply = sendRequest(work, policy.lowPriority() && elapsedNanos < MAX_DEFERRAL_NANOS).join();
      }
      return ((Reply.Rows) reply).page();
    }
  }

  /** Sends {@code work}. The previous page must have been received. */
  public PendingPage requestPage(ShardRequest work) {
    if (policy.site() != null && !replicas.get(replicaIndex).site().equals(policy.site())) {
      returnToSite();
    } else if (policy.site() == null) {
      leaveSlowHolder();
    }
    return new PendingPage(work);
  }

  private void leaveSlowHolder() {
    long now = System.nanoTime();
    refusalNanoTimes.values().removeIf(nanoTime -> now - nanoTime > PageTimes.MAX_AGE_NANOS);
    List<ReplicaSpec> holders =
        replicas.stream()
            .filter(replica ->
                holderIds.contains(replica.id()) && !refusalNanoTimes.containsKey(replica))
            .toList();
    replicaIndex =
        replicas.indexOf(
            client.getPageTimes().chooseHolder(replicas.get(replicaIndex), holders, now));
  }

  /** Probes in the background, so that an unreachable site delays no page. */
  private void returnToSite() {
    int availableIndex = availableLocalIndex.getAndSet(-1);
    if (availableIndex >= 0) {
      replicaIndex = availableIndex;
    } else if (System.nanoTime() - lastProbeNanoTime >= PROBE_INTERVAL_NANOS) {
      lastProbeNanoTime = System.nanoTime();
      replicas.stream()
          .filter(replica -> replica.site().equals(policy.site()))
          .forEach(this::probeReplica);
    }
  }

  private void probeReplica(ReplicaSpec replica) {
    var _ =
        client
            .call(replica, new SnapshotRequest.ListSnapshots())
            .thenAccept(reply -> {
              if (reply instanceof Reply.SnapshotList list
                  && !list.primary()
                  && holdsCut(list, snapshotId)
                  && (sinceCut == null || holdsCut(list, sinceCut.snapshotId()))) {
                availableLocalIndex.set(replicas.indexOf(replica));
              }
            });
  }

  private static boolean holdsCut(Reply.SnapshotList list, long snapshotId) {
    return list.cuts().stream().anyMatch(cut -> cut.id() == snapshotId && cut.durable());
  }

  /** Returns the disk size of {@code range}, unless no holder tells it. Thread-safe. */
  public OptionalLong estimateBytes(KeyRange range) {
    for (int offset = 0; offset < replicas.size(); offset++) {
      ReplicaSpec replica = replicas.get((replicaIndex + offset) % replicas.size());
      if (client.call(replica, new SnapshotRequest.MeasureSnapshot(snapshotId, range)).join()
          instanceof Reply.Size(long byteCount)) {
        return OptionalLong.of(byteCount);
      }
    }
    return OptionalLong.empty();
  }

  /** Returns the catalog as of the cut. */
  public Catalog readCatalog() {
    AtomicReference<@Nullable Catalog> result = new AtomicReference<>();
    CatalogReader.readCatalog(
        new BlockingSession(),
        shard,
        Callback.of(
            result::set,
            error -> {
              throw error;
            }));
    return requireNonNull(result.get());
  }

  private CompletableFuture<Reply> sendRequest(ShardRequest work, boolean lowPriority) {
    SnapshotRequest.ScanSnapshot scan =
        new SnapshotRequest.ScanSnapshot(snapshotId, lowPriority, work);
    ReplicaSpec replica = replicas.get(replicaIndex);
    long startNanoTime = System.nanoTime();
    return client
        .call(
            replica,
            sinceCut == null ? scan : new SnapshotRequest.ScanChanges(sinceCut.snapshotId(), scan))
        .whenComplete((reply, _) -> {
          if (reply instanceof Reply.Rows) {
            long now = System.nanoTime();
            client.getPageTimes().recordPage(replica, now - startNanoTime, now);
          }
        });
  }

  private void requireRetryable(Reply reply, Map<String, Reply> failures, long elapsedNanos) {
    if (reply instanceof Reply.Failed(DatabaseException error)
        && Stream.of(
                ClusterError.SNAPSHOT_UNAVAILABLE,
                ClusterError.NOT_FRESH,
                ClusterError.OVERLOADED,
                ClusterError.INTERNAL)
            .noneMatch(error::hasCode)) {
      throw error;
    }
    if (failures.values().stream().filter(ShardReader::isCutMissing).count() == replicas.size()
        && !hasSplitCuts()) {
      throw new CutLostException(
          (sinceCut == null
                  ? "the retained snapshot of shard " + shard + " is gone. "
                  : "no replica of shard " + shard + " holds both cuts. ")
              + describeFailures(failures));
    }
    if (failures.size() == replicas.size() && elapsedNanos >= policy.timeout().toNanos()) {
      throw new ExportException(
          "no replica has served shard %s for %s s. %s"
              .formatted(shard, policy.timeout().toSeconds(), describeFailures(failures)));
    }
  }

  /** Returns whether both cuts have holders, which then copy one cut to a holder of the other. */
  private boolean hasSplitCuts() {
    if (sinceCut == null) {
      return false;
    }
    Collection<Reply> replies =
        client.callAll(replicas, new SnapshotRequest.ListSnapshots()).values();
    return LongStream.of(snapshotId, sinceCut.snapshotId())
        .allMatch(id ->
            replies.stream()
                .anyMatch(reply -> reply instanceof Reply.SnapshotList list && holdsCut(list, id)));
  }

  private void addMovedReplicas() {
    client.refreshTopology().getReplicas(shard).stream()
        .filter(replica -> !replicas.contains(replica))
        .forEach(replicas::add);
  }

  private static boolean isOverloaded(Reply reply) {
    return reply instanceof Reply.Failed(DatabaseException error)
        && error.hasCode(ClusterError.OVERLOADED);
  }

  private static boolean isCutMissing(Reply reply) {
    return reply instanceof Reply.Failed(DatabaseException error)
        && error.hasCode(ClusterError.SNAPSHOT_UNAVAILABLE);
  }

  private static String describeFailures(Map<String, Reply> failures) {
    return failures.entrySet().stream()
        .map(failure ->
            failure.getValue() instanceof Reply.Failed(DatabaseException error)
                ? error.getMessage() + "."
                : "Replica " + failure.getKey() + " is unreachable.")
        .collect(Collectors.joining(" "));
  }

  /** Completes each batch, of one request, before {@link #execute} returns. */
  private final class BlockingSession implements ShardSession {
    @Override
    public void execute(List<ShardRequest> requests, Callback<List<Page>> callback) {
      try {
        callback.onSuccess(List.of(requestPage(requests.getFirst()).getPage()));
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        callback.onFailure(ClusterError.INTERRUPTED.toException("The export was interrupted"));
      }
    }

    @Override
    public long getPosition() {
      return 0;
    }

    @Override
    public void close() {}
  }
}
