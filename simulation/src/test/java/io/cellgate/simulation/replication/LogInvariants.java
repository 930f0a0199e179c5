package io.cellgate.simulation.replication;

import io.cellgate.replication.EntryId;
import io.cellgate.replication.consensus.RaftMessage.Append;
import io.cellgate.simulation.cluster.SimulatedPlacement;
import io.cellgate.simulation.replication.ChecksumStateMachine.State;
import io.cellgate.simulation.runtime.InvariantViolation;
import io.cellgate.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The safety properties of one shard's log, checked as its replicas report events. */
final class LogInvariants {
  /** Allows for rounding in the conversion between a drifting clock and real time. */
  private static final long ROUNDING_NANOS = 10;

  /**
   * The first application of an entry.
   *
   * @param state null for an entry applied before {@link #expireCommits}
   * @param maxCommitTerm the entry was committed in this term or an earlier one
   */
  private record Commit(State state, long time, long maxCommitTerm) {}

  private final Scheduler scheduler;
  private final List<SimulatedReplica> replicas;
  private final List<Commit> commits = new ArrayList<>();
  private final NavigableMap<Long, String> primaryByTerm = new TreeMap<>();
  private final NavigableMap<Long, Long> highestSnapshotByTerm = new TreeMap<>();

  LogInvariants(Scheduler scheduler, List<SimulatedReplica> replicas) {
    this.scheduler = scheduler;
    this.replicas = replicas;
    expireCommits();
  }

  /** Permits a different history from here on, as after accepted data loss. */
  void expireCommits() {
    commits.clear();
    commits.add(new Commit(State.INITIAL, 0, 0));
  }

  /** Also permits a second election of each term, as after a revert of a majority. */
  void expireHistory() {
    expireCommits();
    primaryByTerm.clear();
  }

  /** Permits positions to repeat, as after a restore of all replicas. */
  void expireSnapshots() {
    highestSnapshotByTerm.clear();
  }

  int getElectionCount() {
    return primaryByTerm.size();
  }

  boolean isCommitted(EntryId entry) {
    return commits.stream()
        .skip(entry.index())
        .limit(1)
        .anyMatch(commit -> commit.state() != null && commit.state().last().equals(entry));
  }

  /** Checks the {@code state} of a replica that is in {@code replicaTerm}. */
  void checkState(State state, long replicaTerm) {
    EntryId entry = state.last();
    if (entry.index() < commits.size()) {
      State expected = commits.get((int) entry.index()).state();
      if (expected != null && !expected.equals(state)) {
        throw new InvariantViolation("Agreement", state + " differs from " + expected);
      }
      return;
    }
    while (commits.size() < entry.index()) {
      commits.add(new Commit(null, 0, 0));
    }
    commits.add(new Commit(state, scheduler.getTime(), Math.min(replicaTerm, getHighestLogTerm())));
    if (state.configuration() != null) {
      SimulatedPlacement.checkPlacement(state.configuration());
    }
    List<String> holderSites =
        replicas.stream()
            .filter(replica -> replica.syncedPositions.contains(entry.position()))
            .map(replica -> replica.machine.getSite())
            .toList();
    if (holderSites.size() < 3 || holderSites.stream().distinct().count() < 2) {
      throw new InvariantViolation(
          "Durability", entry + " is synced on fewer than three disks, or in one site");
    }
  }

  /** Checks a committed entry that is not empty. */
  void checkWrite(EntryId entry) {
    Map.Entry<Long, Long> snapshot = highestSnapshotByTerm.lowerEntry(entry.term());
    if (snapshot != null && entry.position() <= snapshot.getValue()) {
      throw new InvariantViolation("SnapshotsStayClosed", entry + " is below snapshot " + snapshot);
    }
  }

  private long getHighestLogTerm() {
    return replicas.stream()
        .filter(replica -> replica.log != null)
        .mapToLong(replica -> replica.log.getLastAppended().term())
        .max()
        .orElse(0);
  }

  long getHighestSnapshot(long term) {
    return highestSnapshotByTerm.getOrDefault(term, 0L);
  }

  void recordSnapshot(long term, long position) {
    highestSnapshotByTerm.merge(term, position, Math::max);
  }

  void checkElection(SimulatedReplica winner, long term, long firstIndex) {
    String earlier = primaryByTerm.put(term, winner.getId());
    // A primary that is reverted into its deferral ends it again.
    if (earlier != null && !(earlier.equals(winner.getId()) && winner.isBehindItsRevert())) {
      throw new InvariantViolation("OneElectionPerTerm", earlier + " already won term " + term);
    }
    for (SimulatedReplica replica : replicas) {
      if (replica.isAlive()
          && !replica.isBehindItsRevert()
          && replica.log.getTerm() < term
          && canUseLease(replica, winner)) {
        throw new InvariantViolation(
            "ExclusiveLease", replica.getId() + " has a lease as term " + term + " starts");
      }
    }
    checkCompleteness(term, firstIndex);
  }

  /**
   * A node uses its lease only for a request, which carries a position from another host. If no
   * local clock shows a suspension of {@code replica}, it gets the position of {@code winner}.
   */
  private static boolean canUseLease(SimulatedReplica replica, SimulatedReplica winner) {
    if (!replica.log.hasLease()) {
      return false;
    }
    if (replica.machine.getUndetectableNanos() == 0) {
      return true;
    }
    replica.clock.observe(winner.clock.getPosition());
    return replica.log.hasLease();
  }

  /** Checks the sender of {@code append}, which may be deposed before its deferral ends. */
  void checkAppend(Append append) {
    if (append.previous().term() < append.term()) {
      append.entries().stream()
          .filter(entry -> entry.term() == append.term())
          .findFirst()
          .ifPresent(first -> checkCompleteness(append.term(), first.index()));
    }
  }

  /**
   * Raft's Leader Completeness: a primary has every entry that an earlier term committed. A later
   * term can commit older entries that it lacks.
   */
  private void checkCompleteness(long term, long firstIndex) {
    if (commits.stream()
        .skip(firstIndex)
        .filter(commit -> commit.maxCommitTerm() <= term)
        .anyMatch(commit -> commit.state() != null && commit.state().last().term() < term)) {
      throw new InvariantViolation("PrimaryIsComplete", "term " + term + " lacks " + firstIndex);
    }
  }

  /** Checks that the entry {@code index} was not yet committed at {@code realTime}. */
  void checkProof(long index, long realTime) {
    if (index < commits.size() && commits.get((int) index).time() + ROUNDING_NANOS < realTime) {
      throw new InvariantViolation("Freshness", "entry " + index + " is older than its proof");
    }
  }
}
