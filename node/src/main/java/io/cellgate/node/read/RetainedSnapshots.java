package io.cellgate.node.read;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.node.service.Call;
import io.cellgate.node.service.ConcurrencyLimit;
import io.cellgate.node.service.MemoryBudget;
import io.cellgate.node.service.NodeBudgets;
import io.cellgate.node.service.NodeContext;
import io.cellgate.node.service.ReplicaScope;
import io.cellgate.node.state.ShardState;
import io.cellgate.replication.RecoveryEpoch;
import io.cellgate.storage.Checkpoint;
import io.cellgate.storage.Engine;
import io.cellgate.storage.EngineCorruptedException;
import io.cellgate.storage.Eviction;
import io.cellgate.storage.HistoryView;
import io.cellgate.storage.SnapshotView;
import io.cellgate.storage.VersionStore;
import io.cellgate.storage.Write;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.EndedCut;
import io.cellgate.transport.protocol.PendingCutName;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.RetainedSnapshotStatus;
import io.cellgate.transport.protocol.RetentionOptions;
import io.cellgate.transport.protocol.SnapshotKind;
import io.cellgate.transport.protocol.SnapshotRequest;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cuts that this replica keeps readable beyond its history, each under a lease. A cut starts in
 * memory. It queues for a checkpoint at once if it must be durable, else at its first renewal. That
 * of a slow scan only reads the history, and becomes an engine snapshot when the history ends. Any
 * failure here releases a cut, and none stops the node. See journal/export.md.
 */
public final class RetainedSnapshots {
  static final String RELEASED_BY_OWNER = "it was released";
  static final String RELEASED_BY_RECOVERY = "its shard had a forced recovery";

  private static final Logger LOGGER = LoggerFactory.getLogger(RetainedSnapshots.class);

  /** Long enough for a router's first renewal and for the flush that follows it. */
  private static final long CHECKPOINT_WINDOW_NANOS = SECONDS.toNanos(10);

  /** Extends that window for a checkpoint that queues behind those of other replicas. */
  private static final long MAX_CHECKPOINT_QUEUE_NANOS = SECONDS.toNanos(20);

  /** Eviction stops waiting for a checkpoint at 0.75 of the history budget. */
  private static final double MAX_QUEUED_HISTORY_SHARE = 0.5;

  private static final String LEASE_EXPIRED = "its lease expired";
  private static final int MAX_ENDED_CUTS = 16;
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

  /** The background tasks that use each view. It is closed only after the last of them. */
  private final Map<Engine.Snapshot, Integer> taskCountsByView = new HashMap<>();

  private final Deque<EndedCut> endedCuts = new ArrayDeque<>();
  private final ChangedKeys changedKeys;
  private final SnapshotDiskBudget diskBudget;
  private final MemoryBudget.Account overlayMemory;

  /** The limits in whose queues this replica waits for a checkpoint's permit. */
  private final Set<ConcurrencyLimit> requestedLimits = new HashSet<>();

  private boolean creatingCheckpoint;

  /** The applied epoch with which all cuts have been compared, or -1. */
  private long recoveryEpoch = -1;

  private VersionStore historySource;

  public RetainedSnapshots(NodeContext context, Engine engine) {
    this.context = context;
    this.engine = engine;
    this.historySource = context.state().getVersions();
    this.overlayMemory = context.loop().openAccount(context.loop().getBudgets().snapshotOverlays());
    this.changedKeys = new ChangedKeys(engine);
    this.diskBudget = new SnapshotDiskBudget(context, engine);
    for (Checkpoint checkpoint : engine.getStoredCheckpoints()) {
      RetainedSnapshot cut = RetainedSnapshot.restore(checkpoint, context.loop().nanoTime());
      if (cut == null || cuts.putIfAbsent(cut.getId(), cut) != null) {
        checkpoint.close();
      }
    }
    trackNamedCuts();
  }

  /** Runs {@link Eviction#tryWrite}, and records its keys for the named cuts. Thread-safe. */
  public boolean tryEvict(Eviction eviction) {
    return eviction.tryWrite(
        (writes, ranges) -> changedKeys.tryWrite(writes, ranges, eviction::findNewestPositions));
  }

  long getOtherReplicasBytes() {
    return diskBudget.getOtherReplicasBytes();
  }

  List<EndedCut> getEndedCuts() {
    return List.copyOf(endedCuts);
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
   * Returns how far the next eviction may go toward {@code position}. It stops at each cut that
   * reads the history, where a snapshot of the engine then replaces the history.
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
    diskBudget.checkIfDue(cuts.values(), this::release);
    if (cuts.isEmpty()) {
      return;
    }
    long now = context.loop().nanoTime();
    for (RetainedSnapshot cut : List.copyOf(cuts.values())) {
      if (cut.isExpired(now, context.clock().getPosition())) {
        release(cut, LEASE_EXPIRED);
      } else if (context.state().getCutRecords().isReleased(cut.getId())) {
        release(cut, RELEASED_BY_OWNER);
      }
    }
    createNextCheckpoint();
  }

  /** Retains the cut of {@code request}, at or below which nothing is in doubt, and answers. */
  void retain(Call call, CutRequest.RetainSnapshot request) {
    releaseInvalidCuts();
    // A release passes a request that waits in the queue, or for its position.
    if (isReleasedByOwner(request.retention().snapshotId())) {
      failCall(call, RELEASED_BY_OWNER);
      return;
    }
    RetainedSnapshot cut = cuts.get(request.retention().snapshotId());
    String quota = cut == null ? findExceededQuota(request.retention()) : null;
    if (quota != null) {
      call.fail(
          ClusterError.OVERLOADED,
          "Refused: replica " + context.spec().id() + " holds too many " + quota);
      return;
    }
    if (cut == null) {
      VersionStore versions = context.state().getVersions();
      long position = request.options().position();
      boolean isScan = request.retention().kind() == SnapshotKind.SCAN && !request.durable();
      long now = context.loop().nanoTime();
      cut =
          new RetainedSnapshot(
              request.retention(),
              position,
              versions.findLogIndex(position),
              getAppliedEpoch(),
              isScan || request.durable()
                  ? new HistoryView(versions, position)
                  : versions.retain(position),
              now);
      cut.checkpointDeadlineNanoTime = isScan ? now : now + CHECKPOINT_WINDOW_NANOS;
      cut.startWrittenBytes = context.state().getWrittenBytes();
      cuts.put(cut.getId(), cut);
      trackNamedCuts();
    }
    if (request.durable() && !cut.isDurable()) {
      cut.waitingCalls.add(call);
      requestCheckpoint(cut);
    } else {
      call.reply(new Reply.Reached(cut.logIndex, cut.recoveryEpoch));
    }
  }

  void renew(SnapshotRequest.RenewSnapshot request) {
    RetainedSnapshot cut = cuts.get(request.snapshotId());
    if (request.replicated() && request.leaseNanos() == 0) {
      rememberRelease(request.snapshotId());
    }
    if (cut != null && request.leaseNanos() == 0) {
      release(cut, RELEASED_BY_OWNER);
    } else if (cut != null) {
      cut.replicated = request.replicated();
      cut.expiryNanoTime = context.loop().nanoTime() + request.leaseNanos();
      requestCheckpoint(cut);
    }
  }

  private void rememberRelease(long snapshotId) {
    releasedIds.add(snapshotId);
    if (releasedIds.size() > MAX_REMEMBERED_RELEASES) {
      releasedIds.removeFirst();
    }
  }

  /**
   * Brings the named cuts in line with a peer's {@code list}. Nobody renews them, so a replica that
   * has restarted learns here whether each still exists, and what is left of its lease.
   */
  void reconcileNamedCuts(Reply.SnapshotList list) {
    for (EndedCut ended : list.endedCuts()) {
      RetainedSnapshot cut = cuts.get(ended.id());
      if (cut != null && ended.isFinal()) {
        release(cut, ended.reason());
      }
    }
    for (RetainedSnapshotStatus status : list.cuts()) {
      RetainedSnapshot cut = cuts.get(status.id());
      if (cut != null && cut.isNamed() && status.durable()) {
        long now = context.loop().nanoTime();
        cut.expiryNanoTime = now + Math.min(cut.expiryNanoTime - now, status.remainingLeaseNanos());
        cut.replicated = true;
      }
    }
  }

  /**
   * Starts to offer the named cuts that no peer has listed as ended. The last holder of a cut has
   * no peer that could confirm it after a restart.
   */
  void replicateNamedCuts() {
    for (RetainedSnapshot cut : cuts.values()) {
      cut.replicated |= cut.isNamed() && cut.isDurable();
    }
  }

  /** Returns the cuts for which this replica must watch its peers. */
  List<RetainedSnapshot> getMonitoredCuts() {
    return cuts.isEmpty()
        ? List.of()
        : cuts.values().stream()
            .filter(RetainedSnapshot::isDurable)
            .filter(cut ->
                cut.replicated || cut.isNamed() || cut.retention.kind() == SnapshotKind.EXPORT)
            .toList();
  }

  private void trackNamedCuts() {
    changedKeys.setCuts(
        cuts.values().stream()
            .filter(RetainedSnapshot::isNamed)
            .collect(Collectors.toMap(RetainedSnapshot::getId, cut -> cut.position)));
  }

  private void endNamedCut(RetainedSnapshot cut, String reason) {
    boolean isFinal =
        reason.equals(RELEASED_BY_OWNER)
            || reason.equals(LEASE_EXPIRED)
            || reason.equals(RELEASED_BY_RECOVERY);
    addEndedCut(new EndedCut(cut.getId(), cut.retention.owner(), reason, isFinal));
    if (isFinal) {
      rememberRelease(cut.getId());
    }
    trackNamedCuts();
  }

  /** Lists a named cut as ended here, so that a {@link CutHandover} does not wait for it. */
  void recordOversizedCopy(RetentionOptions retention, String reason) {
    if (retention.kind() == SnapshotKind.NAMED
        && endedCuts.stream().noneMatch(ended -> ended.id() == retention.snapshotId())) {
      addEndedCut(new EndedCut(retention.snapshotId(), retention.owner(), reason, false));
    }
  }

  private void addEndedCut(EndedCut ended) {
    endedCuts.addLast(ended);
    if (endedCuts.size() > MAX_ENDED_CUTS) {
      endedCuts.removeFirst();
    }
  }

  /** Takes ownership of {@code cut}, a copy that is not from before {@link #getAppliedEpoch}. */
  void addCut(RetainedSnapshot cut) {
    releaseInvalidCuts();
    cuts.put(cut.getId(), cut);
    trackNamedCuts();
  }

  boolean isEmpty() {
    return cuts.isEmpty();
  }

  boolean hasCut(long snapshotId) {
    return cuts.containsKey(snapshotId);
  }

  boolean isReleasedByOwner(long snapshotId) {
    return releasedIds.contains(snapshotId)
        || context.state().getCutRecords().isReleased(snapshotId);
  }

  /** Returns the cuts that this replica can offer. */
  List<RetainedSnapshot> getReplicatedCuts() {
    return cuts.values().stream().filter(cut -> cut.replicated && cut.isDurable()).toList();
  }

  /** Returns the exports' cuts that this process has seen no renewal of, as after a restart. */
  List<RetainedSnapshot> getUnrenewedExportCuts() {
    return cuts.values().stream()
        .filter(cut ->
            !cut.replicated && cut.isDurable() && cut.retention.kind() == SnapshotKind.EXPORT)
        .toList();
  }

  @Nullable RetainedSnapshot findCut(long snapshotId) {
    releaseInvalidCuts();
    return cuts.get(snapshotId);
  }

  /** Returns the cut {@code snapshotId}, or fails {@code call} with the reason and returns null. */
  @Nullable RetainedSnapshot findOrFail(long snapshotId, Call call) {
    RetainedSnapshot cut = findCut(snapshotId);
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
    Runnable releaseView = retainView(cut);
    ReplicaScope scope = context.loop();
    scope.acquirePermit(
        scope.getBudgets().snapshotScans(),
        permit ->
            scope.executeBlocking(
                work,
                result -> {
                  permit.cancel();
                  releaseView.run();
                  callback.accept(result);
                }));
  }

  /** Keeps the present view of {@code cut} open until the result is run. */
  Runnable retainView(RetainedSnapshot cut) {
    Engine.Snapshot view = cut.view;
    taskCountsByView.merge(view, 1, Integer::sum);
    return () -> {
      taskCountsByView.computeIfPresent(view, (_, count) -> count == 1 ? null : count - 1);
      closeIfUnused(cut, view);
    };
  }

  void release(RetainedSnapshot cut, String reason) {
    if (cuts.remove(cut.getId(), cut)) {
      if (cut.isNamed()) {
        endNamedCut(cut, reason);
      }
      releaseReasons.put(cut.getId(), reason);
      if (releaseReasons.size() > MAX_REMEMBERED_RELEASES) {
        releaseReasons.pollFirstEntry();
      }
      cut.waitingCalls.forEach(call -> failCall(call, reason));
      cut.waitingCalls.clear();
      closeIfUnused(cut, cut.view);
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

  private void closeIfUnused(RetainedSnapshot cut, Engine.Snapshot view) {
    if (!taskCountsByView.containsKey(view) && !(isHeld(cut) && view.equals(cut.view))) {
      view.close();
    }
  }

  void failCall(Call call, String reason) {
    call.fail(
        ClusterError.SNAPSHOT_UNAVAILABLE,
        "Replica " + context.spec().id() + " does not hold the retained snapshot: " + reason);
  }

  /** Returns whether {@code reply} is from {@link #failCall}, for a cut that its owner released. */
  static boolean isReleaseReply(Reply reply) {
    return reply instanceof Reply.Failed(DatabaseException error)
        && error.hasCode(ClusterError.SNAPSHOT_UNAVAILABLE)
        && String.valueOf(error.getMessage()).endsWith(RELEASED_BY_OWNER);
  }

  /** Names the snapshots whose quota has no capacity for one with {@code retention}; else null. */
  @Nullable String findExceededQuota(RetentionOptions retention) {
    List<RetainedSnapshot> ofKind =
        cuts.values().stream().filter(cut -> cut.retention.kind() == retention.kind()).toList();
    // Of two commands that create one name at once, only one gets two sites of every shard.
    String name = PendingCutName.removeSuffix(retention.owner());
    if (ofKind.stream()
        .anyMatch(cut ->
            cut.isNamed() && PendingCutName.removeSuffix(cut.retention.owner()).equals(name))) {
      return "cuts with the name '" + name + "'";
    }
    if (exceedsShare(retention.kind(), ofKind, 1)) {
      return retention.kind().getPluralName();
    }
    List<RetainedSnapshot> ofAccount =
        ofKind.stream().filter(cut -> cut.retention.account().equals(retention.account())).toList();
    return !retention.account().isEmpty()
            && exceedsShare(retention.kind(), ofAccount, ACCOUNT_SHARE)
        ? retention.kind().getPluralName() + " of user '" + retention.account() + "'"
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
    if (!cut.checkpointRequested && canCreateCheckpoint(cut)) {
      cut.checkpointRequested = true;
      // The timeouts of a node's replicas differ, so that they do not all leave the queue at once.
      long spreadNanos = MAX_CHECKPOINT_QUEUE_NANOS - CHECKPOINT_WINDOW_NANOS;
      cut.queueTimeoutNanoTime =
          cut.checkpointDeadlineNanoTime + (long) (context.getTimerPhase() * spreadNanos);
      cut.checkpointDeadlineNanoTime += MAX_CHECKPOINT_QUEUE_NANOS;
    }
    createNextCheckpoint();
  }

  private boolean canCreateCheckpoint(RetainedSnapshot cut) {
    return !cut.waitingCalls.isEmpty()
        || context.loop().nanoTime() - cut.checkpointDeadlineNanoTime < 0;
  }

  /** An export fails if it misses its deadline, while a SQL snapshot only stays in memory. */
  private @Nullable RetainedSnapshot findNextCheckpointCut() {
    return creatingCheckpoint
        ? null
        : cuts.values().stream()
            .filter(cut -> cut.checkpointRequested && !cut.isDurable())
            .filter(this::canCreateCheckpoint)
            .min(Comparator.comparing(cut -> cut.waitingCalls.isEmpty()))
            .orElse(null);
  }

  /** A cut is retained on all shards at once, so its checkpoints queue for a permit of the node. */
  private void createNextCheckpoint() {
    RetainedSnapshot cut = findNextCheckpointCut();
    if (cut == null) {
      return;
    }
    if (mustSkipQueue(cut)) {
      startCheckpoint(Cancellable.NONE);
      return;
    }
    NodeBudgets budgets = context.loop().getBudgets();
    ConcurrencyLimit limit =
        cut.waitingCalls.isEmpty() ? budgets.deferredCheckpoints() : budgets.awaitedCheckpoints();
    if (requestedLimits.add(limit)) {
      context
          .loop()
          .acquirePermit(
              limit,
              permit -> {
                requestedLimits.remove(limit);
                startCheckpoint(permit);
              });
    }
  }

  /** Returns whether a request would fail because eviction may soon pass {@code cut}. */
  private boolean mustSkipQueue(RetainedSnapshot cut) {
    return !cut.waitingCalls.isEmpty()
        && (context.loop().nanoTime() - cut.queueTimeoutNanoTime >= 0
            || context.state().getVersions().getMemoryBytes()
                >= context.historyMemory().getLimitBytes(MAX_QUEUED_HISTORY_SHARE));
  }

  private void startCheckpoint(Cancellable permit) {
    releaseInvalidCuts();
    RetainedSnapshot cut = findNextCheckpointCut();
    if (cut == null) {
      permit.cancel();
      return;
    }
    SnapshotView view =
        cut.view instanceof SnapshotView retained
            ? retained
            : context.state().getVersions().retain(cut.position);
    cut.view = view;
    creatingCheckpoint = true;
    context
        .loop()
        .executeBlocking(
            () -> createCheckpoint(cut, view.getOverlay()),
            checkpoint -> {
              permit.cancel();
              creatingCheckpoint = false;
              acceptCheckpoint(cut, checkpoint);
              createNextCheckpoint();
            });
  }

  /** The overlay turns any engine state from the retain up to the cut into the cut itself. */
  private Optional<Checkpoint> createCheckpoint(RetainedSnapshot cut, List<Write> overlay) {
    Checkpoint checkpoint = null;
    try {
      if (cut.isNamed()) {
        changedKeys.recordStart(cut.getId());
      }
      checkpoint = engine.createCheckpoint();
      if (ShardState.readStoredEntry(checkpoint).position() <= cut.position) {
        checkpoint.addWrites(overlay);
        if (cut.isNamed()) {
          checkpoint.addWrites(ChangedKeys.createOverlayRecords(overlay));
        }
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
      Engine.Snapshot oldView = cut.view;
      cut.view = checkpoint.get();
      closeIfUnused(cut, oldView);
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
}
