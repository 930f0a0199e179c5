package io.cellgate.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.node.NodeStatus;
import io.cellgate.simulation.runtime.InvariantViolation;
import io.cellgate.simulation.runtime.Scheduler;
import io.cellgate.simulation.workload.ListProgram;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.RetainedSnapshotStatus;
import io.cellgate.transport.protocol.RetentionOptions;
import io.cellgate.transport.protocol.SnapshotRequest;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds a replicated cut of one shard as an export does, and requires that every replica which
 * serves it returns the same rows.
 */
public final class SimulatedExport {
  public static final long SNAPSHOT_ID = 7;

  private static final long LEASE_NANOS = MINUTES.toNanos(10);
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(700);

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final int shard;
  private final ShardRequest fullScan;
  private final Set<HostedReplica> scannedReplicas = new HashSet<>();
  private byte @Nullable [] expectedRows;
  private long leaseNanos = LEASE_NANOS;

  public SimulatedExport(
      SimulatedCluster cluster, Scheduler scheduler, RandomGenerator random, int shard) {
    this.cluster = cluster;
    this.scheduler = scheduler;
    this.random = random;
    this.shard = shard;
    this.fullScan = ListProgram.createFullScan(shard, Integer.MAX_VALUE);
  }

  /** Retains the newest cut on {@code holders}, and from then on renews and scans it. */
  public void start(List<HostedReplica> holders) {
    long position =
        cluster.getReplicas(shard).stream()
            .map(HostedReplica::findStatus)
            .filter(Objects::nonNull)
            .mapToLong(NodeStatus::closedPosition)
            .max()
            .orElse(0);
    ReadOptions options =
        new ReadOptions(position, Cluster.MAX_STALENESS_NANOS, SECONDS.toNanos(1));
    RetentionOptions retention =
        RetentionOptions.createForExport(
            SNAPSHOT_ID, "export", LEASE_NANOS, RetentionOptions.DEFAULT_DISK_BUDGET_BYTES);
    for (HostedReplica holder : holders) {
      callReplica(holder, new CutRequest.RetainSnapshot(options, retention, true), _ -> {});
      callReplica(
          holder, new CutRequest.Read(options, fullScan), reply -> checkRows(holder, reply));
    }
    scheduler.schedule(INTERVAL_NANOS, this::renewAndScan);
  }

  public List<HostedReplica> getHolders() {
    return cluster.getReplicas(shard).stream()
        .filter(replica -> findCut(replica).anyMatch(RetainedSnapshotStatus::durable))
        .toList();
  }

  /** Describes a site that has no holder while another has one, or a holder not yet scanned. */
  public @Nullable String findMissingHolder() {
    List<HostedReplica> holders = getHolders();
    long siteCount =
        holders.stream().map(replica -> replica.getMachine().getSite()).distinct().count();
    if (!holders.isEmpty() && siteCount < SimulatedCluster.SITES.size()) {
      return "only " + holders + " hold the export's cut";
    }
    return holders.stream()
        .filter(replica -> !scannedReplicas.contains(replica))
        .filter(replica -> !replica.equals(cluster.findPrimary(replica.getShard())))
        .map(replica -> replica + " holds the export's cut and does not serve it")
        .findFirst()
        .orElse(null);
  }

  /** Sends the release once, so a replica that is unreachable now does not get it. */
  public void releaseCut() {
    leaseNanos = 0;
    sendLeases();
  }

  /** Describes a replica that holds or is receiving the cut; else null. */
  public @Nullable String findRemainingReplica() {
    return cluster.getReplicas(shard).stream()
        .filter(replica -> findCut(replica).findAny().isPresent())
        .map(replica -> replica + " still has the export's cut")
        .findFirst()
        .orElse(null);
  }

  private static Stream<RetainedSnapshotStatus> findCut(HostedReplica replica) {
    return Optional.ofNullable(replica.findStatus()).stream()
        .flatMap(status -> status.retainedSnapshots().stream())
        .filter(cut -> cut.id() == SNAPSHOT_ID);
  }

  private void renewAndScan() {
    if (leaseNanos == 0) {
      return;
    }
    scheduler.schedule(INTERVAL_NANOS, this::renewAndScan);
    sendLeases();
    scannedReplicas.retainAll(getHolders());
    for (HostedReplica replica : getHolders()) {
      callReplica(
          replica,
          new SnapshotRequest.ScanSnapshot(SNAPSHOT_ID, false, fullScan),
          reply -> {
            if (checkRows(replica, reply)) {
              scannedReplicas.add(replica);
            }
          });
    }
  }

  private void sendLeases() {
    cluster
        .getReplicas(shard)
        .forEach(replica ->
            callReplica(
                replica,
                new SnapshotRequest.RenewSnapshot(SNAPSHOT_ID, leaseNanos, true),
                _ -> {}));
  }

  /** Returns whether {@code reply} has rows. */
  private boolean checkRows(HostedReplica replica, Reply reply) {
    if (!(reply instanceof Reply.Rows(Page page, _))) {
      return false;
    }
    if (expectedRows == null) {
      expectedRows = page.output();
    } else if (!Arrays.equals(expectedRows, page.output())) {
      throw new InvariantViolation("ExportCut", replica + " has other rows at the export's cut");
    }
    return true;
  }

  /** Borrows the process and the network of a running router. */
  private void callReplica(HostedReplica replica, Request request, Consumer<Reply> callback) {
    List<SimulatedRouter> routers =
        cluster.getRouters().stream().filter(router -> router.findGateway() != null).toList();
    if (!routers.isEmpty()) {
      routers.get(random.nextInt(routers.size())).call(replica, List.of(request), callback);
    }
  }
}
