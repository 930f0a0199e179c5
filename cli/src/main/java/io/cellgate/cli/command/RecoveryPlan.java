package io.cellgate.cli.command;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.HistoryComparison;
import io.cellgate.replication.ReplicationStatus;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.admin.ClusterStatus.Replica;
import io.cellgate.server.admin.PlacementExchange;
import io.cellgate.server.admin.PlacementReport;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.Placement;
import io.cellgate.server.config.PlacementMap;
import io.cellgate.server.config.ProcessConfig;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a forced recovery would do to the {@code running} voters of {@code shard}. A learner's log
 * is no candidate.
 *
 * @param runningVoterCount of a joint configuration, that of the half with fewer
 */
record RecoveryPlan(int shard, List<Replica> running, long runningVoterCount) {
  RecoveryPlan(int shard, List<Replica> running) {
    this(shard, running, running.size());
  }

  static RecoveryPlan fromStatus(PlacementMap.Shard configuration, ClusterStatus status) {
    int shard = configuration.voters().getFirst().shard();
    Set<String> voterIds =
        configuration.listVoterSets().stream()
            .flatMap(List::stream)
            .map(ReplicaSpec::id)
            .collect(Collectors.toSet());
    List<Replica> running =
        status.getReplicas(shard).stream()
            .filter(replica -> replica.state() != null && voterIds.contains(replica.id()))
            .toList();
    List<String> runningIds = running.stream().map(Replica::id).toList();
    return new RecoveryPlan(
        shard, running, configuration.countVoters(voter -> runningIds.contains(voter.id())));
  }

  /**
   * Returns the nodes that are down and host no listed replica of {@code plans}, if moves that the
   * answering processes have missed can have given them a quorum. Returns none otherwise.
   */
  static List<String> findPossibleVoterNodeIds(
      List<RecoveryPlan> plans, ClusterConfig config, ClusterStatus status) {
    Set<String> answeringIds = status.collectProcessStatuses().keySet();
    // A node that started empty has only the placement of its peers.
    Set<String> emptiedIds =
        status.replicas().stream()
            .filter(replica -> replica.state() != null && getLog(replica).emptyDisk())
            .map(Replica::node)
            .collect(Collectors.toSet());
    List<String> witnessIds = PlacementExchange.selectWitnessIds(config);
    long informedCount =
        witnessIds.stream()
            .filter(id -> answeringIds.contains(id) && !emptiedIds.contains(id))
            .count();
    Set<String> listedIds =
        plans.stream()
            .flatMap(plan -> status.getReplicas(plan.shard()).stream())
            .map(Replica::node)
            .collect(Collectors.toSet());
    List<String> unlistedIds =
        config.getNodes().stream()
            .map(ProcessConfig::id)
            .filter(id -> !answeringIds.contains(id) && !listedIds.contains(id))
            .toList();
    return informedCount > witnessIds.size() / 2 || unlistedIds.size() < Placement.QUORUM_SIZE
        ? List.of()
        : unlistedIds;
  }

  /** Returns the replica with the newest log; of several, the one that confirms the most others. */
  Replica findSource() {
    return running.stream()
        .max(
            Comparator.comparing(this::getLastEntry, EntryId.LOG_ORDER)
                .thenComparingInt(source -> -findUnconfirmedReplicas(source).size()))
        .orElseThrow();
  }

  /**
   * Returns the learners of {@code status} and the replicas of {@code retired} that have a commit
   * beyond the source's log. They cannot be elected, so a recovery would discard it.
   */
  List<String> findNewerNonVoterIds(ClusterStatus status, List<PlacementReport.History> retired) {
    Map<String, EntryId> commitsById = new TreeMap<>();
    for (Replica replica : status.getReplicas(shard)) {
      if (replica.state() != null && !running.contains(replica)) {
        // The last term is an upper bound for that of the commit.
        commitsById.put(
            replica.id(),
            new EntryId(getLog(replica).lastTerm(), getLog(replica).committedIndex(), 0));
      }
    }
    retired.stream()
        .filter(history -> history.replica().shard() == shard)
        .forEach(history -> commitsById.put(history.replica().id(), history.history().last()));
    EntryId sourceLast = getLastEntry(findSource());
    commitsById
        .values()
        .removeIf(
            commit -> commit.index() == 0 || EntryId.LOG_ORDER.compare(commit, sourceLast) <= 0);
    return List.copyOf(commitsById.keySet());
  }

  /** Returns the term and index at which the newest log ends, with {@code position}. */
  EntryId findNewestLast(long position) {
    EntryId last = getLastEntry(findSource());
    return new EntryId(last.term(), last.index(), position);
  }

  /**
   * Returns the replicas whose commits the source may lack. A lower recovery epoch exempts none:
   * after a restore of the whole shard, it belongs to the more recent history.
   */
  List<Replica> findUnconfirmedReplicas() {
    return findUnconfirmedReplicas(findSource());
  }

  private List<Replica> findUnconfirmedReplicas(Replica source) {
    return running.stream()
        .filter(other -> !other.id().equals(source.id()) && getLog(other).lastIndex() > 0)
        .filter(other -> compareHistories(source, other) != HistoryComparison.CONTAINS)
        .toList();
  }

  /** Returns the unconfirmed replicas with a commit that the source certainly lacks. */
  List<Replica> findConflictingReplicas() {
    Replica source = findSource();
    return findUnconfirmedReplicas(source).stream()
        .filter(other -> compareHistories(source, other) == HistoryComparison.DIVERGES)
        .toList();
  }

  /**
   * The source lacks what follows a gap that cannot be filled, so that log is compared with it
   * instead.
   */
  private HistoryComparison compareHistories(Replica source, Replica other) {
    return hasUnfillableGap(other)
            && EntryId.LOG_ORDER.compare(getLastAppended(other), getLastAppended(source)) > 0
        ? getComparison(other, source)
        : getComparison(source, other);
  }

  private static HistoryComparison getComparison(Replica replica, Replica other) {
    return getLog(replica).historyComparisons().getOrDefault(other.id(), HistoryComparison.UNKNOWN);
  }

  /** Returns the last entry of {@code replica} whose whole history the running voters hold. */
  EntryId getLastEntry(Replica replica) {
    return hasUnfillableGap(replica) ? getLastBeforeGap(replica) : getLastAppended(replica);
  }

  /** Returns whether the log of {@code replica} has skipped entries that no running voter has. */
  boolean hasUnfillableGap(Replica replica) {
    ReplicationStatus.Gap gap = getLog(replica).gap();
    return gap != null && running.stream().noneMatch(voter -> reachesEntry(voter, gap.last()));
  }

  /** A log can end in an uncommitted entry of a later term, below the index of {@code entry}. */
  private static boolean reachesEntry(Replica voter, EntryId entry) {
    EntryId last = getLastBeforeGap(voter);
    return last.term() >= entry.term() && last.index() >= entry.index();
  }

  /**
   * Returns the newest entry whose whole history one running voter holds, and that precedes the end
   * of every gap that cannot be filled.
   */
  EntryId findCompleteLast() {
    List<EntryId> unfillableEnds = listGapEnds(this::hasUnfillableGap);
    return Stream.concat(
            running.stream().map(RecoveryPlan::getLastBeforeGap),
            listGapEnds(replica -> !hasUnfillableGap(replica)).stream())
        .filter(last ->
            unfillableEnds.stream().allMatch(end -> EntryId.LOG_ORDER.compare(last, end) < 0))
        .max(EntryId.LOG_ORDER)
        .orElse(EntryId.NONE);
  }

  private List<EntryId> listGapEnds(Predicate<Replica> filter) {
    return running.stream()
        .filter(filter)
        .flatMap(replica -> Stream.ofNullable(getLog(replica).gap()))
        .map(ReplicationStatus.Gap::last)
        .toList();
  }

  private static EntryId getLastBeforeGap(Replica replica) {
    ReplicationStatus.Gap gap = getLog(replica).gap();
    return gap == null ? getLastAppended(replica) : gap.previous();
  }

  private static EntryId getLastAppended(Replica replica) {
    return new EntryId(getLog(replica).lastTerm(), getLog(replica).lastIndex(), 0);
  }

  static ReplicationStatus getLog(Replica replica) {
    return requireNonNull(replica.state()).replication();
  }
}
