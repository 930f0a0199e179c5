package io.cellgate.server.process;

import io.cellgate.core.error.DiskErrors;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.Node;
import io.cellgate.node.Replica;
import io.cellgate.replication.HistoryConflictException;
import io.cellgate.replication.LogCorruptedException;
import io.cellgate.replication.NodeReplication;
import io.cellgate.replication.ReplicatedLog;
import io.cellgate.server.admin.PlacementView;
import io.cellgate.server.config.DurableFiles;
import io.cellgate.server.process.QuarantineReclaimer.RebuildPhase;
import io.cellgate.storage.EngineCorruptedException;
import io.cellgate.storage.UnknownEngineFormatException;
import io.cellgate.transport.Network;
import io.cellgate.transport.netty.NettyEventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts a node's replicas, and rebuilds one whose engine is corrupted while the others serve. A
 * node's only replica is rebuilt with the whole node instead, which also keeps its log for
 * inspection. Runs on the main thread.
 */
final class ReplicaStarter {
  /** Damage that keeps returning is a failing disk, which a rebuild does not repair. */
  static final int MAX_REBUILD_COUNT = 3;

  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaStarter.class);

  private record Corruption(ReplicaSpec spec, RuntimeException cause) {}

  private final NettyEventLoop loop;
  private final Node node;
  private final NodeReplication replication;
  private final NodeEngines engines;
  private final PlacementView view;

  private final RebuildGuard rebuildGuard;
  private final LongAdder rebuilds;
  private final Map<ReplicaSpec, Integer> rebuildCounts = new HashMap<>();
  private final Map<String, String> stopReasons = new ConcurrentHashMap<>();

  private final Set<ReplicaSpec> removedSpecs = new HashSet<>();

  /** The replicas that have stopped, and wait for their rebuild. */
  private final Queue<Corruption> corruptions = new ConcurrentLinkedQueue<>();

  /** The replicas that have stopped after a media error, and keep their log. */
  private final Map<ReplicaSpec, RuntimeException> mediaErrors = new HashMap<>();

  /** The replicas that have not started, because their conflict marker has a media error. */
  private final Set<ReplicaSpec> specsWithUnknownMarker = new HashSet<>();

  /**
   * The replicas whose log is discarded, and whose engine a media error or a full disk kept from
   * being replaced.
   */
  private final Set<ReplicaSpec> specsAwaitingEngine = new HashSet<>();

  /** The replicas whose engine a full disk kept from opening. */
  private final Set<ReplicaSpec> specsAwaitingSpace = new HashSet<>();

  /** The contents of the conflict markers that a full disk kept from being written. */
  private final Map<ReplicaSpec, String> unwrittenMarkers = new ConcurrentHashMap<>();

  /** The unverified replicas whose engine was deleted, as the runbook does to end a conflict. */
  private final Set<ReplicaSpec> specsWithDeletedEngine = ConcurrentHashMap.newKeySet();

  /**
   * The replicas that were reopened after a media error, and that their shards cannot replace yet.
   * As primary, one would read its bad block in each state transfer. Outlives a reopen of the node.
   */
  private final Set<ReplicaSpec> ineligibleSpecs;

  ReplicaStarter(
      ProcessContext context,
      NettyEventLoop loop,
      Node node,
      NodeReplication replication,
      NodeEngines engines,
      RebuildGuard rebuildGuard,
      Set<ReplicaSpec> ineligibleSpecs) {
    this.view = context.placement().getView();
    this.loop = loop;
    this.node = node;
    this.replication = replication;
    this.engines = engines;

    this.rebuildGuard = rebuildGuard;
    this.ineligibleSpecs = ineligibleSpecs;
    this.rebuilds = context.counters().getCounter("node_rebuilds_total");
  }

  /**
   * Returns whether a rebuild for {@code cause} counts toward {@link #MAX_REBUILD_COUNT}. A media
   * error before the previous rebuild has ended can belong to the same outage.
   */
  static boolean isNewDamage(Throwable cause, boolean isAwaitingRebuild) {
    return !isAwaitingRebuild || !DiskErrors.isMediaError(cause);
  }

  /** Starts {@code newSpecs}. {@code openErrors} are those of {@link NodeEngines#openAll}. */
  void startAll(List<ReplicaSpec> newSpecs, Map<ReplicaSpec, RuntimeException> openErrors)
      throws IOException {
    loop.execute(() -> {
      node.setCorruptionHandler(this::stopCorrupted);
      replication.setConflictHandler(this::stopConflicting);
    });
    for (ReplicaSpec spec : newSpecs) {
      RuntimeException error = openErrors.get(spec);
      if (!checkConflictMarker(spec)) {
        continue;
      }
      if (error == null) {
        startReplica(spec);
      } else {
        handleOpenError(spec, error);
      }
    }
    resolveMediaErrors();
  }

  /** Runs about once a second. */
  void runRebuilds() throws IOException {
    for (ReplicaSpec spec : List.copyOf(specsWithUnknownMarker)) {
      if (checkConflictMarker(spec)) {
        reopenReplica(spec);
      }
    }
    unwrittenMarkers.forEach(this::writeConflictMarker);
    for (ReplicaSpec spec : List.copyOf(specsAwaitingSpace)) {
      reopenReplica(spec);
    }
    for (ReplicaSpec spec : List.copyOf(specsAwaitingEngine)) {
      startWithEmptyEngine(spec);
    }
    for (Corruption next = corruptions.poll(); next != null; next = corruptions.poll()) {
      if (!removedSpecs.contains(next.spec())) {
        handleCorruption(next.spec(), next.cause());
      }
    }
    resolveMediaErrors();
    specsWithDeletedEngine.removeIf(this::isVerified);
    engines.markRebuilt(this::isVerified);
  }

  /**
   * Ends all attempts to start {@code spec}, whose part of the log another replica may take over.
   */
  void removeReplica(ReplicaSpec spec) {
    removedSpecs.add(spec);
    clearMediaError(spec);
    rebuildCounts.remove(spec);
    Stream.of(
            specsWithUnknownMarker,
            specsAwaitingEngine,
            specsAwaitingSpace,
            specsWithDeletedEngine,
            ineligibleSpecs)
        .forEach(specs -> specs.remove(spec));
  }

  /** Makes each replica eligible as primary again that another media error would rebuild. */
  void restoreEligibility() {
    for (ReplicaSpec spec : rebuildGuard.selectReplaceable(ineligibleSpecs)) {
      ineligibleSpecs.remove(spec);
      loop.execute(() -> {
        Replica replica = node.getReplicas().get(spec.id());
        if (replica != null) {
          replica.setPrimaryEligible(true);
        }
      });
    }
  }

  /** Returns why replicas stay stopped, by id. Any thread may call it. */
  Map<String, String> getStopReasons() {
    return Map.copyOf(stopReasons);
  }

  boolean isVerified(ReplicaSpec spec) {
    return loop.callAndWait(() -> {
      Replica replica = node.getReplicas().get(spec.id());
      return replica != null && replica.getStatus().replication().verified();
    });
  }

  /** Returns whether {@code spec} is known to have no conflict marker, and so may start. */
  private boolean checkConflictMarker(ReplicaSpec spec) {
    boolean hasMarker;
    try {
      hasMarker = engines.hasConflictMarker(spec);
    } catch (UncheckedIOException e) {
      if (!DiskErrors.isMediaError(e)) {
        throw e;
      }
      deferStart(spec, specsWithUnknownMarker, e);
      return false;
    }
    specsWithUnknownMarker.remove(spec);
    stopReasons.remove(spec.id());
    if (hasMarker) {
      reportConflict(spec);
    }
    return !hasMarker;
  }

  private void deferStart(ReplicaSpec spec, Set<ReplicaSpec> retriedSpecs, Exception cause) {
    if (retriedSpecs.add(spec)) {
      LOGGER.error("Replica {} starts once this I/O error ends: {}", spec.id(), cause.toString());
    }
    stopReasons.put(
        spec.id(),
        DiskErrors.isDiskFull(cause)
            ? "it is stopped until its disk has free space"
            : "it is stopped until an I/O error ends; check the disk");
  }

  private void startReplica(ReplicaSpec spec) throws IOException {
    boolean eligible = !ineligibleSpecs.contains(spec);
    try {
      loop.callAndWait(() -> {
        Replica replica =
            node.startReplica(
                spec, engines.getEngine(spec), endpoint -> createLogFactory(spec, endpoint));
        if (!eligible) {
          replica.setPrimaryEligible(false);
        }
        return replica;
      });
    } catch (EngineCorruptedException | LogCorruptedException e) {
      // The shared log is already read, so either error is about this replica's data.
      handleCorruption(spec, e);
      return;
    }
    engines.adoptEngine(spec);
  }

  private ReplicatedLog.Factory createLogFactory(ReplicaSpec spec, Network endpoint) {
    return (listener, snapshots, stored) -> {
      // Before the log is aligned with the engine, which drops its entries.
      if (replication.lacksEntry(spec, stored)) {
        engines.requireOwner(spec);
      }
      ReplicatedLog log =
          replication
              .createLogFactory(spec, view.getConfig().getShard(spec.shard()).voters(), endpoint)
              .start(listener, snapshots, stored);
      if (engines.wasCreated(spec) && log.getLastAppended().index() > 0) {
        specsWithDeletedEngine.add(spec);
      }
      return log;
    };
  }

  private void handleCorruption(ReplicaSpec spec, RuntimeException cause) throws IOException {
    throwIfOnlyReplica(cause);
    if (DiskErrors.isMediaError(cause)) {
      loop.execute(() -> replication.suspendReplica(spec));
      stopReasons.put(
          spec.id(), "it is stopped after an I/O error, and keeps its data; check the disk");
      mediaErrors.put(spec, cause);
    } else {
      rebuildReplica(spec, cause);
    }
  }

  /**
   * Rebuilds the replicas that their shards can replace, and restarts the others with their data.
   */
  private void resolveMediaErrors() throws IOException {
    List<ReplicaSpec> replaceable = rebuildGuard.selectReplaceable(mediaErrors.keySet());
    for (Map.Entry<ReplicaSpec, RuntimeException> error : Map.copyOf(mediaErrors).entrySet()) {
      ReplicaSpec spec = error.getKey();
      if (replaceable.contains(spec)) {
        clearMediaError(spec);
        rebuildReplica(spec, error.getValue());
      } else if (loop.callAndWait(() -> replication.prepareRestart(spec))) {
        clearMediaError(spec);
        restartReplica(spec, error.getValue());
      }
    }
  }

  private void clearMediaError(ReplicaSpec spec) {
    mediaErrors.remove(spec);
    stopReasons.remove(spec.id());
  }

  private void restartReplica(ReplicaSpec spec, RuntimeException cause) throws IOException {
    LOGGER.error(
        "Keeping the data of replica {} and opening it again, because fewer than three other replicas of its shard are running with data: {}",
        spec.id(),
        cause.toString());
    ineligibleSpecs.add(spec);
    reopenReplica(spec);
  }

  private void reopenReplica(ReplicaSpec spec) throws IOException {
    try {
      engines.reopenEngine(spec);
    } catch (RuntimeException e) {
      if (!NodeEngines.affectsOneReplica(e)) {
        throw e;
      }
      handleOpenError(spec, e);
      return;
    }
    specsAwaitingSpace.remove(spec);
    stopReasons.remove(spec.id());
    startReplica(spec);
  }

  private void handleOpenError(ReplicaSpec spec, RuntimeException error) throws IOException {
    if (DiskErrors.isDiskFull(error)) {
      deferStart(spec, specsAwaitingSpace, error);
      return;
    }
    specsAwaitingSpace.remove(spec);
    if (error instanceof UnknownEngineFormatException) {
      throwIfOnlyReplica(error);
      stopReasons.put(
          spec.id(),
          "it is stopped, because its engine has an unknown format version; start a later release, or move that engine away to rebuild it");
      LOGGER.error(
          "Replica {} stays stopped and keeps its data: {}", spec.id(), error.getMessage());
    } else {
      handleCorruption(spec, error);
    }
  }

  /** Runs on the event loop. */
  void stopConflicting(ReplicaSpec spec, HistoryConflictException conflict) {
    if (conflict.isLossAccepted()) {
      stopCorrupted(spec, conflict);
      return;
    }
    if (specsWithDeletedEngine.remove(spec)) {
      stopCorrupted(
          spec,
          new LogCorruptedException(
              spec.shard(), "its engine was deleted, and " + conflict.getMessage()));
      return;
    }
    // The log may not have recorded the last commits, which the primary could then overwrite.
    writeConflictMarker(spec, conflict.getMessage() + "\n");
    reportConflict(spec);
    node.stopReplica(spec.id(), () -> {});
    replication.stopReplica(spec);
  }

  private void writeConflictMarker(ReplicaSpec spec, String content) {
    try {
      DurableFiles.writeFile(engines.getConflictMarker(spec), content);
      unwrittenMarkers.remove(spec);
    } catch (RuntimeException e) {
      if (!DiskErrors.isDiskFull(e)) {
        throw e;
      }
      if (unwrittenMarkers.put(spec, content) == null) {
        LOGGER.error("The conflict marker is written once the disk has space: {}", e.getMessage());
      }
    }
  }

  /** Returns whether {@code spec} has a conflict that its marker does not record yet. */
  boolean hasUnwrittenMarker(ReplicaSpec spec) {
    return unwrittenMarkers.containsKey(spec);
  }

  /** Returns the phase of each running replica. */
  Map<ReplicaSpec, RebuildPhase> getRebuildPhases() {
    return loop.callAndWait(() -> {
      Map<ReplicaSpec, RebuildPhase> phases = new HashMap<>();
      for (ReplicaSpec spec : engines.listSpecs()) {
        Replica replica = node.getReplicas().get(spec.id());
        if (replica != null) {
          phases.put(spec, RebuildPhase.fromStatus(replica.getStatus()));
        }
      }
      return phases;
    });
  }

  private void reportConflict(ReplicaSpec spec) {
    stopReasons.put(
        spec.id(),
        "it is stopped, because it has committed writes that its primary lacks; see docs/site-loss-runbook.md");
    LOGGER.error(
        "Replica {} stays stopped and keeps its data: it has committed writes that its shard's primary lacks, as after a revert of three replicas. See {}, and 'A replica contradicts its primary' in docs/site-loss-runbook.md",
        spec.id(),
        engines.getConflictMarker(spec));
  }

  private void stopCorrupted(ReplicaSpec spec, RuntimeException cause) {
    if (!node.getReplicas().containsKey(spec.id())) {
      return;
    }
    throwIfOnlyReplica(cause);
    node.stopReplica(spec.id(), () -> corruptions.add(new Corruption(spec, cause)));
    if (DiskErrors.isMediaError(cause)) {
      replication.suspendReplica(spec);
    } else {
      replication.discardReplica(spec);
    }
  }

  private void rebuildReplica(ReplicaSpec spec, RuntimeException cause) throws IOException {
    if (isNewDamage(cause, engines.isAwaitingRebuild(spec))
        && rebuildCounts.merge(spec, 1, Integer::sum) > MAX_REBUILD_COUNT) {
      stopReasons.put(
          spec.id(), "it is stopped, because its data is corrupted repeatedly; check the disk");
      LOGGER.error(
          "Replica {} stays stopped, because its data was corrupted again after {} rebuilds; check the disk",
          spec.id(),
          MAX_REBUILD_COUNT,
          cause);
      return;
    }
    LOGGER.error(
        "Rebuilding replica {} from its peers, because its data is corrupted", spec.id(), cause);
    rebuilds.increment();
    ineligibleSpecs.remove(spec);
    loop.execute(() -> replication.discardReplica(spec));
    startWithEmptyEngine(spec);
  }

  private void startWithEmptyEngine(ReplicaSpec spec) throws IOException {
    try {
      engines.replaceEngine(spec);
    } catch (IOException | RuntimeException e) {
      if (!DiskErrors.isMediaError(e) && !DiskErrors.isDiskFull(e)) {
        throw e;
      }
      deferStart(spec, specsAwaitingEngine, e);
      return;
    }
    specsAwaitingEngine.remove(spec);
    stopReasons.remove(spec.id());
    startReplica(spec);
  }

  private void throwIfOnlyReplica(RuntimeException cause) {
    if (engines.hasOneReplica()) {
      throw cause;
    }
  }
}
