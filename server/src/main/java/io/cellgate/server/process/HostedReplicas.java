package io.cellgate.server.process;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.Node;
import io.cellgate.node.Replica;
import io.cellgate.replication.CommittedHistory;
import io.cellgate.replication.HistoryConflictException;
import io.cellgate.replication.LogCorruptedException;
import io.cellgate.replication.NodeReplication;
import io.cellgate.server.CommandException;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.transport.netty.NettyEventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a node's replicas those that the placement gives it: starts the added ones, and deletes the
 * retired ones. {@link #reconcile} runs on the main thread; any thread may call the other methods.
 */
final class HostedReplicas {
  private static final Logger LOGGER = LoggerFactory.getLogger(HostedReplicas.class);

  /** A retired replica finishes the reads that routers have sent it. */
  private static final long DELETION_DELAY_NANOS = SECONDS.toNanos(2);

  private final ProcessContext context;
  private final String nodeId;
  private final NettyEventLoop loop;
  private final Node node;
  private final NodeReplication replication;
  private final NodeEngines engines;
  private final ReplicaStarter starter;
  private final Map<Integer, ReplicaSpec> startedByShard = new ConcurrentHashMap<>();
  private final Map<String, Long> deletionNanoTimes = new ConcurrentHashMap<>();

  /** The retired replicas whose engines are no longer in use. */
  private final Queue<ReplicaSpec> stopped = new ConcurrentLinkedQueue<>();

  private final Set<ReplicaSpec> keptSpecs = new HashSet<>();
  private volatile @Nullable ClusterConfig reconciledConfig;

  HostedReplicas(
      ProcessContext context,
      NettyEventLoop loop,
      Node node,
      NodeReplication replication,
      NodeEngines engines,
      ReplicaStarter starter) {
    this.context = context;
    this.nodeId = context.process().id();
    this.loop = loop;
    this.node = node;
    this.replication = replication;
    this.engines = engines;
    this.starter = starter;
  }

  /**
   * Returns the replicas that the node {@code nodeId} runs, at most one for each shard: those of
   * {@code config}, and the retired ones among {@code storedSpecs}, which can hold the last copy of
   * a cut.
   */
  static List<ReplicaSpec> selectRunnable(
      ClusterConfig config, String nodeId, List<ReplicaSpec> storedSpecs) {
    List<ReplicaSpec> expected = config.getTopology().getHostedReplicas(nodeId);
    Map<Integer, ReplicaSpec> newestByShard = new TreeMap<>();
    Stream.concat(expected.stream(), storedSpecs.stream())
        .sorted(
            Comparator.<ReplicaSpec, Boolean>comparing(Set.copyOf(storedSpecs)::contains)
                .thenComparingLong(ReplicaSpec::getSerialNumber))
        .forEach(spec -> newestByShard.put(spec.shard(), spec));
    // A stored replica that is newer than config owns its shard's log, and waits for the placement.
    return newestByShard.values().stream()
        .filter(spec -> config.findReplica(spec.id()) != null || config.isRetired(spec))
        .toList();
  }

  /**
   * Refuses a log that has a shard of which this node never had a replica, as after a wrong mount.
   */
  void requireOwnLog(ClusterConfig config) {
    Set<Integer> foreignShards = new TreeSet<>(loop.callAndWait(replication::listStoredShards));
    Stream.concat(listKnown().stream(), config.getTopology().getHostedReplicas(nodeId).stream())
        .forEach(spec -> foreignShards.remove(spec.shard()));
    if (!foreignShards.isEmpty()) {
      throw new CommandException(
          "the log belongs to a replica of shard %d, which this node does not host"
              .formatted(foreignShards.iterator().next()));
    }
  }

  private List<ReplicaSpec> listKnown() {
    return engines.listKnown(context.config(), nodeId);
  }

  /**
   * Returns the replicas that were started and have not stopped for their deletion, running or not.
   */
  List<ReplicaSpec> listStarted() {
    return List.copyOf(startedByShard.values());
  }

  /** Like {@link #listStarted}, but has each replica until its deletion has ended. */
  List<ReplicaSpec> listUndeleted() {
    return engines.listSpecs();
  }

  boolean hasReconciled() {
    return reconciledConfig != null;
  }

  @Nullable ReplicaSpec findStarted(int shard) {
    return startedByShard.get(shard);
  }

  boolean areAllVerified() {
    return !startedByShard.isEmpty()
        && startedByShard.values().stream().allMatch(starter::isVerified);
  }

  boolean isAnyVerified() {
    return startedByShard.values().stream().anyMatch(starter::isVerified);
  }

  /** Returns the commits of {@code spec}, or null if it is stopped and its log is unreadable. */
  @Nullable CommittedHistory findCommittedHistory(ReplicaSpec spec) {
    try {
      return loop.callAndWait(() -> {
        Replica replica = node.getReplicas().get(spec.id());
        return replica == null
            ? replication.readCommittedHistory(spec)
            : replica.getCommittedHistory();
      });
    } catch (LogCorruptedException | UncheckedIOException e) {
      LOGGER.warn("Cannot read the last commit of replica {}: {}", spec.id(), e.getMessage());
      return null;
    }
  }

  void permitDeletion(Set<String> ids) {
    listStarted().stream()
        .map(ReplicaSpec::id)
        .filter(ids::contains)
        .forEach(id -> deletionNanoTimes.putIfAbsent(id, System.nanoTime() + DELETION_DELAY_NANOS));
  }

  /** Stops the retired replicas of {@code selection}, which have commits that their shard lacks. */
  void stopConflicting(Predicate<ReplicaSpec> selection) {
    for (ReplicaSpec spec : listStarted().stream().filter(selection).toList()) {
      loop.execute(() -> {
        if (node.getReplicas().containsKey(spec.id())) {
          starter.stopConflicting(
              spec,
              new HistoryConflictException(
                  "the primary lacks the last commit of this retired replica",
                  /* lossAccepted= */ false));
        }
      });
    }
  }

  /** Runs about once a second, and at each change of {@code config}. */
  void reconcile(ClusterConfig config) throws IOException {
    for (ReplicaSpec spec : listStarted()) {
      if (config.isRetired(spec)
          && (isDeletionDue(spec) || (hasSuccessor(spec, config) && isEmpty(spec)))
          && isDeletable(spec)) {
        stopRetired(spec);
      }
    }
    if (!hasReconciled()) {
      listKnown().stream().filter(config::isRetired).forEach(engines::finishInterruptedDeletion);
    }
    boolean hasChanged = !config.equals(reconciledConfig);
    for (ReplicaSpec spec = stopped.poll(); spec != null; spec = stopped.poll()) {
      engines.deleteEngine(spec);
      hasChanged = true;
    }
    if (hasChanged) {
      startAddedReplicas(config);
      reconciledConfig = config;
    }
  }

  private boolean isDeletionDue(ReplicaSpec spec) {
    Long deletionNanoTime = deletionNanoTimes.get(spec.id());
    return deletionNanoTime != null && System.nanoTime() - deletionNanoTime >= 0;
  }

  /**
   * Returns whether another replica waits for the log of the retired {@code spec}. The controller
   * permits no deletion without a primary, whose election can need that replica's vote.
   */
  private boolean hasSuccessor(ReplicaSpec spec, ClusterConfig config) {
    return config.getTopology().getReplicas(spec.shard()).stream()
        .anyMatch(member -> member.nodeId().equals(nodeId));
  }

  /**
   * Returns whether {@code spec} runs and never had an entry, as after a start on an empty disk.
   */
  private boolean isEmpty(ReplicaSpec spec) {
    return loop.callAndWait(() -> {
      Replica replica = node.getReplicas().get(spec.id());
      return replica != null && replica.getStatus().replication().lastIndex() == 0;
    });
  }

  /**
   * The log has room for one replica of a shard, so a new one waits for the deletion of a retired
   * one.
   */
  private void startAddedReplicas(ClusterConfig config) throws IOException {
    Set<Integer> usedShards =
        listUndeleted().stream().map(ReplicaSpec::shard).collect(Collectors.toSet());
    Predicate<ReplicaSpec> hasCapacity = spec -> !usedShards.contains(spec.shard());
    List<ReplicaSpec> storedSpecs =
        listKnown().stream().filter(hasCapacity).filter(engines::isStored).toList();
    List<ReplicaSpec> newSpecs =
        selectRunnable(config, nodeId, storedSpecs).stream().filter(hasCapacity).toList();
    if (hasReconciled()) {
      newSpecs.forEach(this::discardPredecessorLog);
    }
    if (!newSpecs.isEmpty()) {
      startReplicas(
          newSpecs,
          hasReconciled() ? engines.openInBackground(newSpecs) : engines.openAll(newSpecs));
    }
  }

  /**
   * A replica with a conflict marker has the only copy of some writes. An I/O error can hide the
   * marker.
   */
  private boolean isDeletable(ReplicaSpec spec) {
    Path marker = engines.getConflictMarker(spec);
    boolean isDeletable = !starter.hasUnwrittenMarker(spec) && Files.notExists(marker);
    if (!isDeletable && keptSpecs.add(spec)) {
      LOGGER.error(
          "Keeping the retired replica {} while {} exists; see docs/site-loss-runbook.md",
          spec.id(),
          marker);
    }
    return isDeletable;
  }

  private void stopRetired(ReplicaSpec spec) {
    LOGGER.info("Deleting replica {}, which has left its shard", spec.id());
    startedByShard.remove(spec.shard());
    deletionNanoTimes.remove(spec.id());
    starter.removeReplica(spec);
    loop.execute(() -> {
      node.removeReplica(spec, () -> stopped.add(spec));
      replication.discardShard(spec.shard());
    });
  }

  /**
   * {@code spec} was added while this process ran. What the log has of its shard is then that of a
   * deleted replica, whose discard a crash has undone.
   */
  private void discardPredecessorLog(ReplicaSpec spec) {
    if (!engines.isStored(spec)) {
      loop.execute(() -> replication.discardShard(spec.shard()));
    }
  }

  /** {@code openErrors} are those of {@link NodeEngines#openAll}. */
  void startReplicas(List<ReplicaSpec> specs, Map<ReplicaSpec, RuntimeException> openErrors)
      throws IOException {
    for (ReplicaSpec spec : specs) {
      InitialCounters.registerReplicaCounters(context.counters(), spec);
      startedByShard.put(spec.shard(), spec);
    }
    starter.startAll(specs, openErrors);
  }
}
