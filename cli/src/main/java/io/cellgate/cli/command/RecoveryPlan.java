package io.cellgate.cli.command;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.HistoryNotes;
import io.cellgate.replication.RecoveryEpoch;
import io.cellgate.replication.ReplicationStatus;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.admin.ClusterStatus.Replica;
import io.cellgate.server.config.PlacementMap;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What a forced recovery would do to the {@code running} voters of {@code shard}. A learner's log is no candidate.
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
        configuration.listVoterSets().stream().flatMap(List::stream).map(ReplicaSpec::id).collect(Collectors.toSet());
    List<Replica> running =
        status.getReplicas(shard).stream()
            .filter(replica -> replica.state() != null && voterIds.contains(replica.id()))
            .toList();
    List<String> runningIds = running.stream().map(Replica::id).toList();
    return new RecoveryPlan(shard, running, configuration.countVoters(voter -> runningIds.contains(voter.id())));
  }

  /** Returns the replica with the newest log; of several, the one that confirms the most others. */
  Replica findSource() {
    return running.stream()
        .max(
            Comparator.comparing(RecoveryPlan::getLastEntry, EntryId.LOG_ORDER)
                .thenComparingInt(source -> -findUnconfirmedReplicas(source).size()))
        .orElseThrow();
  }

  /** Returns the term and index at which the newest log ends, with {@code position}. */
  EntryId findNewestLast(long position) {
    EntryId last = getLastEntry(findSource());
    return new EntryId(last.term(), last.index(), position);
  }

  /** Returns the replicas whose extra commits an earlier forced recovery has already discarded. */
  List<Replica> findSupersededReplicas() {
    Replica source = findSource();
    return findOtherLogs(source).stream().filter(other -> isSuperseded(other, source)).toList();
  }

  /** Returns the replicas, apart from superseded ones, whose commits the source may lack. */
  List<Replica> findUnconfirmedReplicas() {
    return findUnconfirmedReplicas(findSource());
  }

  private List<Replica> findUnconfirmedReplicas(Replica source) {
    return findOtherLogs(source).stream()
        .filter(other -> !isSuperseded(other, source))
        .filter(
            other -> !HistoryNotes.reportsContainedCommits(getLog(source).problem(), other.id()))
        .toList();
  }

  /** Returns the unconfirmed replicas with a commit that the source certainly lacks. */
  List<Replica> findConflictingReplicas() {
    String note = getLog(findSource()).problem();
    return findUnconfirmedReplicas().stream()
        .filter(other -> HistoryNotes.reportsOtherHistory(note, other.id()))
        .toList();
  }

  private List<Replica> findOtherLogs(Replica source) {
    return running.stream()
        .filter(other -> !other.id().equals(source.id()) && getLog(other).lastIndex() > 0)
        .toList();
  }

  /**
   * Only epoch 0 is known to precede the epoch of {@code source}: of two forced recoveries, the
   * later can have the lower epoch. An unverified {@code source} may have its epoch from a backup
   * of an abandoned history.
   */
  private static boolean isSuperseded(Replica replica, Replica source) {
    return getLog(source).verified()
        && RecoveryEpoch.fromTerm(getLog(source).lastTerm()) > 0
        && RecoveryEpoch.fromTerm(getLog(replica).lastTerm()) == 0;
  }

  private static EntryId getLastEntry(Replica replica) {
    return new EntryId(getLog(replica).lastTerm(), getLog(replica).lastIndex(), 0);
  }

  private static ReplicationStatus getLog(Replica replica) {
    return requireNonNull(replica.state()).replication();
  }
}
