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
import io.cellgate.transport.protocol.FreezeTerms;
import io.cellgate.transport.protocol.FrozenCutStatus;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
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
 * Holds a replicated cut of one shard as an export does, and requires that every copy which serves
 * it returns the same rows.
 */
public final class SimulatedExport {
  public static final long FROZEN_ID = 7;

  private static final long LEASE_NANOS = MINUTES.toNanos(10);
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(700);

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final List<SimulatedNode> copies;
  private final ShardRequest fullScan;
  private final Set<SimulatedNode> scannedCopies = new HashSet<>();
  private byte @Nullable [] expectedRows;
  private long leaseNanos = LEASE_NANOS;

  public SimulatedExport(
      SimulatedCluster cluster, Scheduler scheduler, RandomGenerator random, int shard) {
    this.cluster = cluster;
    this.scheduler = scheduler;
    this.random = random;
    this.copies = cluster.getCopies(shard);
    this.fullScan = ListProgram.createFullScan(shard, Integer.MAX_VALUE);
  }

  /** Freezes the newest cut on {@code holders}, and from then on renews and scans it. */
  public void start(List<SimulatedNode> holders) {
    long position =
        copies.stream()
            .map(SimulatedNode::findStatus)
            .filter(Objects::nonNull)
            .mapToLong(NodeStatus::closedPosition)
            .max()
            .orElse(0);
    Request.Pin pin = new Request.Pin(position, Cluster.MAX_STALENESS_NANOS, SECONDS.toNanos(1));
    FreezeTerms terms =
        new FreezeTerms(FROZEN_ID, "export", LEASE_NANOS, FreezeTerms.DEFAULT_DISK_BUDGET_BYTES);
    for (SimulatedNode holder : holders) {
      callCopy(holder, new Request.Freeze(pin, terms, true), _ -> {});
      callCopy(holder, new Request.Read(pin, fullScan), reply -> checkRows(holder, reply));
    }
    scheduler.schedule(INTERVAL_NANOS, this::renewAndScan);
  }

  public List<SimulatedNode> getHolders() {
    return copies.stream()
        .filter(copy -> findCut(copy).anyMatch(FrozenCutStatus::durable))
        .toList();
  }

  /** Describes a site that has no holder while another has one, or a holder not yet scanned. */
  public @Nullable String findMissingHolder() {
    List<SimulatedNode> holders = getHolders();
    long siteCount = holders.stream().map(copy -> copy.getMachine().getSite()).distinct().count();
    if (!holders.isEmpty() && siteCount < SimulatedCluster.SITES.size()) {
      return "only " + holders + " hold the export's cut";
    }
    return holders.stream()
        .filter(copy -> !scannedCopies.contains(copy))
        .filter(copy -> !copy.equals(cluster.findPrimary(copy.getShard())))
        .map(copy -> copy + " holds the export's cut and does not serve it")
        .findFirst()
        .orElse(null);
  }

  /** Sends the release once, so a copy that is unreachable now does not get it. */
  public void releaseCut() {
    leaseNanos = 0;
    sendLeases();
  }

  /** Describes a copy that holds or is receiving the cut; else null. */
  public @Nullable String findRemainingCopy() {
    return copies.stream()
        .filter(copy -> findCut(copy).findAny().isPresent())
        .map(copy -> copy + " still has the export's cut")
        .findFirst()
        .orElse(null);
  }

  private static Stream<FrozenCutStatus> findCut(SimulatedNode copy) {
    return Optional.ofNullable(copy.findStatus()).stream()
        .flatMap(status -> status.frozenCuts().stream())
        .filter(cut -> cut.id() == FROZEN_ID);
  }

  private void renewAndScan() {
    if (leaseNanos == 0) {
      return;
    }
    scheduler.schedule(INTERVAL_NANOS, this::renewAndScan);
    sendLeases();
    scannedCopies.retainAll(getHolders());
    for (SimulatedNode copy : getHolders()) {
      callCopy(
          copy,
          new Request.ScanFrozen(FROZEN_ID, false, fullScan),
          reply -> {
            if (checkRows(copy, reply)) {
              scannedCopies.add(copy);
            }
          });
    }
  }

  private void sendLeases() {
    copies.forEach(
        copy -> callCopy(copy, new Request.RenewFrozen(FROZEN_ID, leaseNanos, true), _ -> {}));
  }

  /** Returns whether {@code reply} has rows. */
  private boolean checkRows(SimulatedNode copy, Reply reply) {
    if (!(reply instanceof Reply.Rows(Page page, _))) {
      return false;
    }
    if (expectedRows == null) {
      expectedRows = page.output();
    } else if (!Arrays.equals(expectedRows, page.output())) {
      throw new InvariantViolation("ExportCut", copy + " has other rows at the export's cut");
    }
    return true;
  }

  /** Borrows the process and the network of a running router. */
  private void callCopy(SimulatedNode copy, Request request, Consumer<Reply> callback) {
    List<SimulatedRouter> routers =
        cluster.getRouters().stream().filter(router -> router.findGateway() != null).toList();
    if (!routers.isEmpty()) {
      routers.get(random.nextInt(routers.size())).call(copy, List.of(request), callback);
    }
  }
}
