package io.cellgate.export.cut;

import static io.cellgate.export.cut.RetentionReplies.REQUIRED_SITE_COUNT;
import static io.cellgate.export.cut.RetentionReplies.countSites;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.export.ExportException;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.PendingCutName;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.RetainedSnapshotStatus;
import io.cellgate.transport.protocol.RetentionOptions;
import io.cellgate.transport.protocol.SnapshotKind;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Retains a fresh cut on one replica in each site. After a site loss two holders are left, so one
 * is still a replica even if the other is elected primary. While a site has no current replica, all
 * current replicas of the others hold it.
 */
public final class SnapshotRetainer {
  static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final long PIN_WAIT_NANOS = SECONDS.toNanos(4);

  private final NodeClient client;
  private final SnapshotKind kind;
  private final String owner;
  private final Duration lease;
  private final long diskBudgetBytes;

  /** {@code owner} is the name of a {@link SnapshotKind#NAMED} cut. */
  public SnapshotRetainer(
      NodeClient client, SnapshotKind kind, String owner, Duration lease, long diskBudgetBytes) {
    this.client = client;
    this.kind = kind;
    this.owner = owner;
    this.lease = lease;
    this.diskBudgetBytes = diskBudgetBytes;
  }

  /**
   * Retains a strong cut at or above {@code minPosition}, trying newer cuts until {@code timeout}.
   */
  public DurableCut retainSnapshot(long minPosition, Duration timeout) throws InterruptedException {
    long startNanoTime = System.nanoTime();
    return retainWithRetries(
        timeout,
        // Each holder proves that the cut has every write acknowledged before this call.
        () ->
            new ReadOptions(
                Math.max(minPosition, client.getPosition()),
                Math.min(Cluster.MAX_STALENESS_NANOS, System.nanoTime() - startNanoTime),
                PIN_WAIT_NANOS),
        false);
  }

  /** Retains exactly the cut {@code position}, which must be in the replicas' history. */
  public DurableCut retainPosition(long position, Duration timeout) throws InterruptedException {
    return retainWithRetries(
        timeout,
        () -> {
          if (position - client.getPosition() > PIN_WAIT_NANOS) {
            throw ClusterError.INVALID_TOKEN.toException(
                "The token is ahead of the cluster's clock");
          }
          return new ReadOptions(position, ReadOptions.UNCHECKED, PIN_WAIT_NANOS);
        },
        true);
  }

  /** An attempt is repeated after an {@link ExportException}, and not after a DatabaseException. */
  private DurableCut retainWithRetries(
      Duration timeout, Supplier<ReadOptions> chooseCut, boolean isExact)
      throws InterruptedException {
    RetentionTimeout retentionTimeout = new RetentionTimeout(timeout, System.nanoTime());
    NamedCutIds namedCutIds = new NamedCutIds(owner);
    while (true) {
      // The replies raise the position of the client to that of the cluster at this time, or later.
      Instant requestTime = Instant.now();
      Map<ReplicaSpec, Reply.SnapshotList> roles = client.listRetainedSnapshots();
      boolean isNamed = kind == SnapshotKind.NAMED;
      if (isNamed) {
        namedCutIds.findUnreleasedIds(roles.values()).forEach(client::releaseCut);
      }
      LongConsumer recordFailure = retentionTimeout::recordOutage;
      DurableCut cut;
      try {
        List<List<ReplicaSpec>> holdersByShard =
            IntStream.range(0, client.getTopology().getShardCount())
                .mapToObj(shard -> chooseHolders(shard, roles))
                .toList();
        recordFailure = retentionTimeout::recordFailedAttempt;
        ReadOptions options = chooseCut.get();
        long snapshotId =
            isNamed
                ? namedCutIds.createId(
                    computeCutTime(options, isExact, requestTime), roles.values())
                : new SecureRandom().nextLong();
        cut = attemptRetention(holdersByShard, options, createRetention(snapshotId), isExact);
      } catch (ExportException e) {
        recordFailure.accept(System.nanoTime());
        if (retentionTimeout.isExpired()) {
          throw new ExportException("cannot retain a cut: " + e.getMessage(), e);
        }
        Thread.sleep(RETRY_DELAY);
        continue;
      }
      if (isNamed) {
        new CutPublication(client, owner, cut.snapshotId()).publishName(timeout);
      }
      return cut;
    }
  }

  private RetentionOptions createRetention(long snapshotId) {
    return new RetentionOptions(
        snapshotId,
        kind,
        "",
        kind == SnapshotKind.NAMED ? PendingCutName.addSuffix(owner) : owner,
        lease.toNanos(),
        diskBudgetBytes);
  }

  private DurableCut attemptRetention(
      List<List<ReplicaSpec>> holdersByShard,
      ReadOptions options,
      RetentionOptions retention,
      boolean isExact) {
    Request request = new CutRequest.RetainSnapshot(options, retention, true);
    RetentionReplies replies =
        new RetentionReplies(holdersByShard, holder -> client.call(holder, request));
    try {
      return new DurableCut(retention.snapshotId(), options.position(), replies.confirmShards());
    } catch (ExportException e) {
      client.releaseCut(retention.snapshotId());
      if (isExact && replies.hasTooOldReply()) {
        throw ClusterError.SNAPSHOT_UNAVAILABLE.toException(
            "The token's cut is too old: it is %d s behind, and replicas keep about 7 s of history"
                .formatted(
                    Duration.ofNanos(client.getPosition() - options.position()).toSeconds()));
      }
      throw e;
    }
  }

  /** Returns a time before which the cut of {@code options} lacks no acknowledged write. */
  private Instant computeCutTime(ReadOptions options, boolean isExact, Instant requestTime) {
    return isExact
        ? requestTime.minusNanos(Math.max(0, client.getPosition() - options.position()))
        : Instant.now().minusNanos(options.maxStalenessNanos());
  }

  private static long findNewestNamedCutId(Reply.@Nullable SnapshotList list) {
    return Stream.ofNullable(list)
        .flatMap(present -> present.cuts().stream())
        .filter(cut -> cut.kind() == SnapshotKind.NAMED)
        .mapToLong(RetainedSnapshotStatus::id)
        .reduce(0, Math::max);
  }

  private List<ReplicaSpec> chooseHolders(int shard, Map<ReplicaSpec, Reply.SnapshotList> roles) {
    List<ReplicaSpec> replicas = new ArrayList<>();
    List<ReplicaSpec> primaries = new ArrayList<>();
    // The replicas that are least likely to become the primary come last in the topology.
    for (ReplicaSpec replica : client.getTopology().getReplicas(shard).reversed()) {
      Reply.SnapshotList role = roles.get(replica);
      if (role != null && role.readable()) {
        (role.primary() ? primaries : replicas).add(replica);
      }
    }
    // An incremental export needs a replica that holds both of its cuts.
    replicas.sort(Comparator.comparingLong(replica -> -findNewestNamedCutId(roles.get(replica))));
    // The primary may be the only current replica of its site. It serves no reads.
    List<ReplicaSpec> holders = new ArrayList<>(replicas);
    holders.addAll(primaries);
    if (countSites(holders) < REQUIRED_SITE_COUNT) {
      throw new ExportException(
          "shard %d needs reachable and current replicas in %d sites, and has only %s"
              .formatted(
                  shard, REQUIRED_SITE_COUNT, holders.stream().map(ReplicaSpec::id).toList()));
    }
    if (countSites(holders) == countSites(client.getTopology().getReplicas(shard))) {
      Set<String> sites = new HashSet<>();
      holders.removeIf(replica -> !sites.add(replica.site()));
    }
    return holders;
  }
}
