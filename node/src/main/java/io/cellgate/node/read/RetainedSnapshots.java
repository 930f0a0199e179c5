package io.cellgate.node.read;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.node.service.Call;
import io.cellgate.node.service.MemoryBudget;
import io.cellgate.node.service.NodeContext;
import io.cellgate.node.service.ReplicaScope;
import io.cellgate.node.state.ShardState;
import io.cellgate.replication.RecoveryEpoch;
import io.cellgate.storage.Checkpoint;
import io.cellgate.storage.Engine;
import io.cellgate.storage.EngineCorruptedException;
import io.cellgate.storage.HistoryView;
import io.cellgate.storage.SnapshotView;
import io.cellgate.storage.VersionStore;
import io.cellgate.storage.Write;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.RetainedSnapshotStatus;
import io.cellgate.transport.protocol.RetentionOptions;
import io.cellgate.transport.protocol.SnapshotKind;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cuts that this replica keeps readable beyond its history, each under a lease. A cut starts in
 * memory. It becomes a checkpoint at once if it must be durable, else at its first renewal. That of
 * a slow scan only reads the history, and becomes an engine snapshot when the history ends. Any
 * failure here releases a cut, and none stops the node. See journal/export.md.
 */
public final class RetainedSnapshots {
  static final String RELEASED_BY_OWNER = "it was released";
  static final String RELEASED_BY_RECOVERY = "its shard had a forced recovery";

  private static final Logger LOGGER = LoggerFactory.getLogger(RetainedSnapshots.class);

  /** Long enough for a router's first renewal and for the flush that follows it. */
  private static final long CHECKPOINT_WINDOW_NANOS = SECONDS.toNanos(10);

  private static final long DISK_CHECK_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final int MAX_REMEMBERED_RELEASES = 256;

  /** The part of a kind's quota that one account may take. An application often has only one. */
  private static final double ACCOUNT_SHARE = 0.75;

  /** The cuts of slow scans hold no files and next to no memory, so their quota is larger. */
  private static final int SCAN_QUOTA_FACTOR = 16;

  private final NodeContext context;
  private final Engine engine;
  private final Map<Long, RetainedSnapshot> cuts = new LinkedHashMap<>();
  private final LinkedHashMap<Long, String> releaseReasons = new LinkedHashMap<>();

  /** Replicated cuts that were released. A holder that missed the release still offers them. */
  private final LinkedHashSet<Long> releasedIds = new LinkedHashSet<>();

  private final MemoryBudget.Account overlayMemory;
  private boolean creatingCheckpoint;
  private boolean checkingDisk;
  private long lastDiskCheckNanoTime;

  /** The applied epoch with which all cuts have been compared, or -1. */
  private long recoveryEpoch = -1;

  private VersionStore historySource;

  public RetainedSnapshots(NodeContext context, Engine engine) {
    this.context = context;
    this.engine = engine;
    this.historySource = context.state().getVersions();
    this.overlayMemory = context.loop().openAccount(context.loop().getBudgets().snapshotOverlays());
    this.lastDiskCheckNanoTime = context.loop().nanoTime();
    for (Checkpoint checkpoint : engine.getStoredCheckpoints()) {
      RetainedSnapshot cut = RetainedSnapshot.restore(checkpoint, context.loop().nanoTime());
      if (cut == null || cuts.putIfAbsent(cut.getId(), cut) != null) {
        checkpoint.close();
      }
    }
  }

  List<RetainedSnapshotStatus> getStatuses() {
    long now = context.loop().nanoTime();
    return cuts.values().stream().map(cut -> cut.getStatus(now)).toList();
  }

  /** Returns the highest position that the engine can reach while checkpoints are still due. */
  public long getEvictionLimit() {
    long now = context.loop().nanoTime();
    long limit = Long.MAX_VALUE;
    for (RetainedSnapshot cut : cuts.values()) {
      if (!cut.isDurable() && now - cut.checkpointDeadlineNanoTime < 0) {
        limit = Math.min(limit, cut.position);
      }
    }
    return limit;
  }

  /**
   * Returns how far the next eviction may go toward {@code position}. It stops at the cut of each
   * slow scan, where a snapshot of the engine then replaces the history.
   */
  public long prepareEviction(long position) {
    releaseInvalidCuts();
    VersionStore versions = context.state().getVersions();
    long limit = position;
    for (RetainedSnapshot cut : cuts.values()) {
      if (cut.position < position && cut.view instanceof HistoryView) {
        if (versions.hasChangeThrough(cut.position)) {
          limit = Math.min(limit, cut.position);
        } else {
          cut.view = versions.retainEvicted(cut.position);
        }
      }
    }
    return limit;
  }

  /** Releases the cuts whose lease or disk budget is spent. */
  void runMaintenance() {
    releaseInvalidCuts();
    overlayMemory.setUsedBytes(sumOverlayBytes(cuts.values()));
    if (cuts.isEmpty()) {
      return;
    }
    long now = context.loop().nanoTime();
    for (RetainedSnapshot cut : List.copyOf(cuts.values())) {
      if (now - cut.expiryNanoTime >= 0) {
        release(cut, "its lease expired");
      }
    }
    if (!checkingDisk && now - lastDiskCheckNanoTime >= DISK_CHECK_INTERVAL_NANOS) {
      lastDiskCheckNanoTime = now;
      checkDiskUsage();
    }
  }

  /** Retains the cut of {@code request}, at or below which nothing is in doubt, and answers. */
  void retain(Call call, Request.RetainSnapshot request) {
    releaseInvalidCuts();
    RetainedSnapshot cut = cuts.get(request.terms().snapshotId());
    String quota = cut == null ? findExceededQuota(request.terms()) : null;
    if (quota != null) {
      call.fail(
          ClusterError.OVERLOADED,
          "Refused: replica " + context.spec().id() + " holds too many " + quota);
      return;
    }
    if (cut == null) {
      VersionStore versions = context.state().getVersions();
      long position = request.options().position();
      long now = context.loop().nanoTime();
      boolean isScan = request.terms().kind() == SnapshotKind.SCAN && !request.durable();
      cut =
          new RetainedSnapshot(
              request.terms(),
              position,
              versions.findLogIndex(position),
              getAppliedEpoch(),
              isScan ? new HistoryView(versions, position) : versions.retain(position),
              now);
      cut.checkpointDeadlineNanoTime = isScan ? now : now + CHECKPOINT_WINDOW_NANOS;
      cut.startWrittenBytes = context.state().getWrittenBytes();
      cuts.put(cut.getId(), cut);
    }
    if (request.durable() && !cut.isDurable()) {
      cut.waitingCalls.add(call);
      requestCheckpoint(cut);
    } else {
      call.reply(new Reply.Reached(cut.logIndex, cut.recoveryEpoch));
    }
  }

  void renew(Request.RenewSnapshot request) {
    RetainedSnapshot cut = cuts.get(request.snapshotId());
    if (request.replicated() && request.leaseNanos() == 0) {
      releasedIds.add(request.snapshotId());
      if (releasedIds.size() > MAX_REMEMBERED_RELEASES) {
        releasedIds.removeFirst();
      }
    }
    if (cut != null && request.leaseNanos() == 0) {
      release(cut, RELEASED_BY_OWNER);
    } else if (cut != null) {
      cut.replicated = request.replicated();
      cut.expiryNanoTime = context.loop().nanoTime() + request.leaseNanos();
      requestCheckpoint(cut);
    }
  }

  /** Takes ownership of {@code cut}, a copy that is not from before {@link #getAppliedEpoch}. */
  void addCut(RetainedSnapshot cut) {
    releaseInvalidCuts();
    cuts.put(cut.getId(), cut);
  }

  boolean hasCut(long snapshotId) {
    return cuts.containsKey(snapshotId);
  }

  boolean isReleasedByOwner(long snapshotId) {
    return releasedIds.contains(snapshotId);
  }

  /** Returns the cuts that this replica can offer. */
  List<RetainedSnapshot> getReplicatedCuts() {
    return cuts.values().stream().filter(cut -> cut.replicated && cut.isDurable()).toList();
  }

  /** Returns the exports' cuts that this process has seen no renewal of, as after a restart. */
  List<RetainedSnapshot> getUnrenewedExportCuts() {
    return cuts.values().stream()
        .filter(
            cut -> !cut.replicated && cut.isDurable() && cut.terms.kind() == SnapshotKind.EXPORT)
        .toList();
  }

  /** Returns the cut {@code snapshotId}, or fails {@code call} with the reason and returns null. */
  @Nullable RetainedSnapshot findOrFail(long snapshotId, Call call) {
    releaseInvalidCuts();
    RetainedSnapshot cut = cuts.get(snapshotId);
    if (cut == null) {
      failCall(
          call, releaseReasons.getOrDefault(snapshotId, "it expired, was released or was lost"));
    }
    return cut;
  }

  /**
   * Runs {@code work} off the loop, in turn with the node's other scans, and keeps the view of
   * {@code cut} open until it has ended.
   */
  <T> void runScan(RetainedSnapshot cut, Callable<T> work, Consumer<T> callback) {
    cut.taskCount++;
    ReplicaScope scope = context.loop();
    scope.acquirePermit(
        scope.getBudgets().snapshotScans(),
        permit ->
            scope.executeBlocking(
                work,
                result -> {
                  permit.cancel();
                  cut.taskCount--;
                  closeIfUnused(cut);
                  callback.accept(result);
                }));
  }

  void release(RetainedSnapshot cut, String reason) {
    if (cuts.remove(cut.getId(), cut)) {
      releaseReasons.put(cut.getId(), reason);
      if (releaseReasons.size() > MAX_REMEMBERED_RELEASES) {
        releaseReasons.pollFirstEntry();
      }
      cut.waitingCalls.forEach(call -> failCall(call, reason));
      cut.waitingCalls.clear();
      closeIfUnused(cut);
    }
  }

  private void releaseInvalidCuts() {
    if (!historySource.equals(context.state().getVersions())) {
      historySource = context.state().getVersions();
      cuts.values().stream()
          .filter(cut -> cut.view instanceof HistoryView)
          .toList()
          .forEach(cut -> release(cut, "the replica's state was replaced"));
    }
    releaseAfterForcedRecovery();
  }

  long getAppliedEpoch() {
    return RecoveryEpoch.fromTerm(context.state().getApplied().term());
  }

  /**
   * A cut from before a forced recovery can contain writes that the recovery has discarded. A cut's
   * epoch exceeds the applied one while a replica replays its log or catches up.
   */
  private void releaseAfterForcedRecovery() {
    long appliedEpoch = getAppliedEpoch();
    if (appliedEpoch != recoveryEpoch) {
      recoveryEpoch = appliedEpoch;
      cuts.values().stream()
          .filter(cut -> cut.recoveryEpoch < appliedEpoch)
          .toList()
          .forEach(cut -> release(cut, RELEASED_BY_RECOVERY));
    }
  }

  private boolean isHeld(RetainedSnapshot cut) {
    return cut.equals(cuts.get(cut.getId()));
  }

  private void closeIfUnused(RetainedSnapshot cut) {
    if (cut.taskCount == 0 && !isHeld(cut)) {
      cut.view.close();
    }
  }

  void failCall(Call call, String reason) {
    call.fail(
        ClusterError.SNAPSHOT_UNAVAILABLE,
        "Replica " + context.spec().id() + " does not hold the retained snapshot: " + reason);
  }

  /** Names the snapshots whose quota leaves no room for one with {@code terms}; else null. */
  @Nullable String findExceededQuota(RetentionOptions terms) {
    List<RetainedSnapshot> ofKind =
        cuts.values().stream().filter(cut -> cut.terms.kind() == terms.kind()).toList();
    if (exceedsShare(terms.kind(), ofKind, 1)) {
      return terms.kind().getPluralName();
    }
    List<RetainedSnapshot> ofAccount =
        ofKind.stream().filter(cut -> cut.terms.account().equals(terms.account())).toList();
    return !terms.account().isEmpty() && exceedsShare(terms.kind(), ofAccount, ACCOUNT_SHARE)
        ? terms.kind().getPluralName() + " of user '" + terms.account() + "'"
        : null;
  }

  private boolean exceedsShare(SnapshotKind kind, List<RetainedSnapshot> held, double share) {
    int factor = kind == SnapshotKind.SCAN ? SCAN_QUOTA_FACTOR : 1;
    return held.size() >= context.limits().maxRetainedSnapshots() * factor * share
        || sumOverlayBytes(held) > overlayMemory.getLimitBytes(share);
  }

  private static long sumOverlayBytes(Collection<RetainedSnapshot> held) {
    List<SnapshotView> views = new ArrayList<>();
    for (RetainedSnapshot cut : held) {
      if (cut.view instanceof SnapshotView view) {
        views.add(view);
      }
    }
    return SnapshotView.sumMemoryBytes(views);
  }

  private void requestCheckpoint(RetainedSnapshot cut) {
    cut.checkpointRequested |=
        !cut.waitingCalls.isEmpty()
            || context.loop().nanoTime() - cut.checkpointDeadlineNanoTime < 0;
    createNextCheckpoint();
  }

  private void createNextCheckpoint() {
    List<RetainedSnapshot> candidates = new ArrayList<>(cuts.values());
    // An export fails if it misses its deadline, while a SQL snapshot only stays in memory.
    candidates.sort(Comparator.comparing(cut -> cut.waitingCalls.isEmpty()));
    for (RetainedSnapshot cut : candidates) {
      if (!creatingCheckpoint && cut.checkpointRequested && cut.view instanceof SnapshotView view) {
        creatingCheckpoint = true;
        context
            .loop()
            .executeBlocking(
                () -> createCheckpoint(cut, view.getOverlay()),
                checkpoint -> {
                  creatingCheckpoint = false;
                  acceptCheckpoint(cut, checkpoint);
                  createNextCheckpoint();
                });
      }
    }
  }

  /** Without a checkpoint an export fails, while any other snapshot stays in memory. */
  boolean hasDescriptorsFor(RetentionOptions terms) {
    return terms.kind() == SnapshotKind.EXPORT || engine.hasSpareCheckpointDescriptors();
  }

  /** The overlay turns any engine state from the retain up to the cut into the cut itself. */
  private Optional<Checkpoint> createCheckpoint(RetainedSnapshot cut, List<Write> overlay) {
    if (!hasDescriptorsFor(cut.terms)) {
      return Optional.empty();
    }
    Checkpoint checkpoint = null;
    try {
      checkpoint = engine.createCheckpoint();
      if (ShardState.readStoredEntry(checkpoint).position() <= cut.position) {
        checkpoint.addWrites(overlay);
        cut.completeCheckpoint(checkpoint);
        return Optional.of(checkpoint);
      }
    } catch (UncheckedIOException | EngineCorruptedException e) {
      LOGGER.warn("The checkpoint of the cut at position {} failed", cut.position, e);
    }
    if (checkpoint != null) {
      checkpoint.close();
    }
    return Optional.empty();
  }

  private void acceptCheckpoint(RetainedSnapshot cut, Optional<Checkpoint> checkpoint) {
    cut.checkpointRequested = false;
    cut.checkpointDeadlineNanoTime = context.loop().nanoTime();
    if (checkpoint.isPresent() && isHeld(cut)) {
      // Only checkpoints are read in the background, so nothing else uses the old view.
      cut.view.close();
      cut.view = checkpoint.get();
      cut.waitingCalls.forEach(
          call -> call.reply(new Reply.Reached(cut.logIndex, cut.recoveryEpoch)));
      cut.waitingCalls.clear();
    } else {
      checkpoint.ifPresent(Checkpoint::close);
      if (!cut.waitingCalls.isEmpty()) {
        release(
            cut,
            "its disk is full or too slow to store the cut, or it has no file descriptors left");
      }
    }
  }

  private record DiskUsage(List<Long> retainedBytes, long freeBytes) {}

  private void checkDiskUsage() {
    List<RetainedSnapshot> durableCuts =
        cuts.values().stream().filter(RetainedSnapshot::isDurable).toList();
    List<Checkpoint> checkpoints = durableCuts.stream().map(cut -> (Checkpoint) cut.view).toList();
    checkingDisk = true;
    context
        .loop()
        .executeBlocking(
            () -> measureDiskUsage(checkpoints),
            usage -> {
              checkingDisk = false;
              usage.ifPresent(measured -> enforceDiskBudgets(durableCuts, measured));
            });
  }

  private Optional<DiskUsage> measureDiskUsage(List<Checkpoint> checkpoints) {
    try {
      return Optional.of(
          new DiskUsage(
              checkpoints.stream().map(Checkpoint::getRetainedBytes).toList(),
              engine.getFreeDiskBytes()));
    } catch (UncheckedIOException e) {
      LOGGER.warn("The disk usage of the retained snapshots could not be measured", e);
      return Optional.empty();
    }
  }

  private void enforceDiskBudgets(List<RetainedSnapshot> measuredCuts, DiskUsage usage) {
    for (int index = 0; index < measuredCuts.size(); index++) {
      measuredCuts.get(index).retainedBytes = usage.retainedBytes().get(index);
    }
    for (RetainedSnapshot cut : List.copyOf(cuts.values())) {
      if (cut.view instanceof SnapshotView && !cut.checkpointRequested) {
        // RocksDB does not report what a snapshot retains, so every later write counts.
        cut.retainedBytes = context.state().getWrittenBytes() - cut.startWrittenBytes;
      }
      String limit =
          RetainedSnapshot.findExceededLimit(cut.terms, cut.retainedBytes, usage.freeBytes());
      if (limit != null) {
        releaseForSpace(cut, limit);
      }
    }
  }

  private void releaseForSpace(RetainedSnapshot cut, String limit) {
    String reason = "it retained " + cut.retainedBytes + " bytes, more than " + limit;
    LOGGER.warn("Releasing the retained snapshot of {}: {}", cut.terms.owner(), reason);
    release(cut, reason);
  }
}
