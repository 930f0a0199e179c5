package io.cellgate.server.process;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.Node;
import io.cellgate.node.Replica;
import io.cellgate.replication.CommittedHistory;
import io.cellgate.replication.HistoryComparison;
import io.cellgate.replication.ShardConfiguration;
import io.cellgate.server.admin.AdminRequest;
import io.cellgate.server.admin.PlacementReport;
import io.cellgate.server.admin.PlacementView;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.PlacementMap;
import io.cellgate.transport.netty.NettyEventLoop;
import io.cellgate.transport.protocol.RetainedSnapshotStatus;
import io.cellgate.transport.protocol.SnapshotKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Executes the controller's requests on a node. Methods block, so they run off the event loop. */
final class NodePlacement {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodePlacement.class);
  private static final long BUSY_NANOS = SECONDS.toNanos(5);

  private final NettyEventLoop loop;
  private final Node node;
  private final HostedReplicas hosted;
  private final PlacementView view;
  private final LongAdder readRefusals;
  private final Set<ReplicaSpec> uncomparedSpecs = ConcurrentHashMap.newKeySet();
  private long lastRefusalCount;
  private long busyEndNanoTime = System.nanoTime();

  /**
   * What one pass over the replicas {@code specs} finds.
   *
   * @param isComplete false until the node has started the replicas of its placement
   */
  record Survey(
      boolean isComplete,
      List<ReplicaSpec> specs,
      Map<Integer, PlacementMap.Shard> primaryShards,
      List<PlacementReport.Snapshot> snapshots,
      List<PlacementReport.RecordedCut> recordedCuts,
      boolean isSlow) {}

  NodePlacement(ProcessContext context, NettyEventLoop loop, Node node, HostedReplicas hosted) {
    this.loop = loop;
    this.node = node;
    this.hosted = hosted;
    this.view = context.placement().getView();
    this.readRefusals = context.counters().getCounter("node_reads_refused_overloaded_total");
  }

  /** Returns whether this node has the primary of shard 0. */
  boolean isController() {
    ReplicaSpec spec = hosted.findStarted(0);
    return spec != null
        && loop.callAndWait(() -> {
          Replica replica = node.getReplicas().get(spec.id());
          return replica != null && replica.findCommittedConfiguration() != null;
        });
  }

  /**
   * Examines the replicas, and adds the configurations that its primaries have committed to the
   * view.
   */
  Survey surveyReplicas() {
    boolean isComplete = hosted.hasReconciled();
    List<ReplicaSpec> specs = hosted.listUndeleted();
    Survey survey = loop.callAndWait(() -> collectSurvey(isComplete, specs));
    ClusterConfig config = view.getConfig();
    Map<Integer, PlacementMap.Shard> changed = new HashMap<>(survey.primaryShards());
    changed
        .entrySet()
        .removeIf(shard ->
            shard.getValue().version() == 0
                && shard.getValue().recoveryEpoch() == 0
                && !config.getPlacementMap().shards().containsKey(shard.getKey()));
    view.merge(new PlacementMap(Map.of(), changed));
    return survey;
  }

  PlacementReport createReport(
      Survey survey, @Nullable PlacementMap map, boolean isStored, boolean isDraining) {
    long now = System.nanoTime();
    long refusalCount = readRefusals.sum();
    if (survey.isSlow() || refusalCount != lastRefusalCount) {
      lastRefusalCount = refusalCount;
      busyEndNanoTime = now + BUSY_NANOS;
    }
    ClusterConfig config = view.getConfig();
    List<ReplicaSpec> retired = survey.specs().stream().filter(config::isRetired).toList();
    boolean isCurrent = isStored && survey.isComplete();
    return new PlacementReport(
        map,
        isCurrent,
        isCurrent && !isDraining,
        now - busyEndNanoTime < 0,
        survey.primaryShards().entrySet().stream()
            .filter(shard ->
                shard.getValue().computeSerialNumber()
                    >= config.getShard(shard.getKey()).computeSerialNumber())
            .map(Map.Entry::getKey)
            .toList(),
        retired,
        survey.snapshots(),
        collectHistories(retired),
        survey.recordedCuts());
  }

  /**
   * See {@link AdminRequest.CompareHistories}. Omits the shards whose primary is not here, and the
   * histories that it cannot compare.
   */
  Map<String, Boolean> compareHistories(List<PlacementReport.History> histories) {
    Map<String, Boolean> conflictsById = new HashMap<>();
    for (PlacementReport.History retired : histories) {
      ReplicaSpec spec = hosted.findStarted(retired.replica().shard());
      if (spec != null) {
        // One task each, because a comparison can read the disk.
        loop.callAndWait(() -> compareHistory(spec, retired.history()))
            .filter(comparison -> checkComparable(retired.replica(), comparison))
            .ifPresent(comparison ->
                conflictsById.put(
                    retired.replica().id(), comparison == HistoryComparison.DIVERGES));
      }
    }
    return conflictsById;
  }

  void stopConflicting(Set<String> retiredIds) {
    ClusterConfig config = view.getConfig();
    hosted.stopConflicting(spec -> retiredIds.contains(spec.id()) && config.isRetired(spec));
  }

  private boolean checkComparable(ReplicaSpec retired, HistoryComparison comparison) {
    if (comparison == HistoryComparison.UNKNOWN && uncomparedSpecs.add(retired)) {
      LOGGER.warn(
          "Keeping the retired replica {} on {}, because its history is too old to be compared with its shard's; see docs/site-loss-runbook.md",
          retired.id(),
          retired.nodeId());
    }
    return comparison != HistoryComparison.UNKNOWN;
  }

  private Optional<HistoryComparison> compareHistory(ReplicaSpec spec, CommittedHistory history) {
    return Optional.ofNullable(node.getReplicas().get(spec.id()))
        .filter(replica -> replica.findCommittedConfiguration() != null)
        .map(primary -> primary.compareHistory(history));
  }

  private List<PlacementReport.History> collectHistories(List<ReplicaSpec> specs) {
    return specs.stream()
        .flatMap(spec ->
            Stream.ofNullable(hosted.findCommittedHistory(spec))
                .map(history -> new PlacementReport.History(spec, history)))
        .toList();
  }

  void startMoves(List<PlacementMap.Shard> proposals) {
    for (PlacementMap.Shard proposal : proposals) {
      ReplicaSpec spec = hosted.findStarted(proposal.voters().getFirst().shard());
      if (spec != null) {
        loop.execute(() -> startMove(spec, proposal));
      }
    }
  }

  void permitDeletion(Set<String> ids) {
    hosted.permitDeletion(ids);
  }

  private void startMove(ReplicaSpec spec, PlacementMap.Shard proposal) {
    Replica replica = node.getReplicas().get(spec.id());
    if (replica == null || replica.findCommittedConfiguration() == null) {
      return;
    }
    if (replica.getRecoveryEpoch() != proposal.recoveryEpoch()) {
      LOGGER.warn(
          "Shard {} has recovery epoch {}, and ignores a move that was proposed for epoch {}",
          spec.shard(),
          replica.getRecoveryEpoch(),
          proposal.recoveryEpoch());
    } else {
      ShardConfiguration previous = requireNonNull(replica.findCommittedConfiguration());
      String refusal = replica.changeConfiguration(proposal.toConfiguration());
      if (refusal == null && !proposal.voters().getFirst().equals(previous.voters().getFirst())) {
        // The failback delay guards against a replica that keeps failing, not against this.
        replica.transferPrimary(0);
      }
      if (refusal != null) {
        LOGGER.debug("Shard {} refused a move: {}", spec.shard(), refusal);
      }
    }
  }

  private Survey collectSurvey(boolean isComplete, List<ReplicaSpec> specs) {
    Map<Integer, PlacementMap.Shard> primaryShards = new HashMap<>();
    List<PlacementReport.Snapshot> snapshots = new ArrayList<>();
    List<PlacementReport.RecordedCut> recordedCuts = new ArrayList<>();
    for (ReplicaSpec spec : specs) {
      Replica replica = node.getReplicas().get(spec.id());
      if (replica == null) {
        continue;
      }
      ShardConfiguration configuration = replica.findCommittedConfiguration();
      if (configuration != null) {
        primaryShards.put(
            spec.shard(), PlacementMap.Shard.create(replica.getRecoveryEpoch(), configuration));
        replica
            .listRecordedCuts()
            .forEach(cut ->
                recordedCuts.add(new PlacementReport.RecordedCut(cut.id(), cut.holderNodeIds())));
      }
      for (RetainedSnapshotStatus status : replica.getRetainedSnapshots()) {
        snapshots.add(
            new PlacementReport.Snapshot(
                spec,
                status.id(),
                status.durable(),
                status.kind() == SnapshotKind.SCAN || status.kind() == SnapshotKind.TRANSACTION));
      }
    }
    // Slowness is the node's, so any one replica tells it.
    boolean isSlow =
        node.getReplicas().values().stream()
            .limit(1)
            .anyMatch(replica -> !replica.getStatus().replication().slowness().isEmpty());
    return new Survey(isComplete, specs, primaryShards, snapshots, recordedCuts, isSlow);
  }
}
