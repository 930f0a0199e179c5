package io.cellgate.simulation.check;

import io.cellgate.replication.ClosedPosition;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.RecoveryEpoch;
import io.cellgate.simulation.runtime.InvariantViolation;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Watches the replicas of one shard: a term has one primary, no lease outlasts a later election,
 * all replicas commit the same entries, positions increase along them, and no write breaks a closed
 * position.
 */
public final class SinglePrimary {
  private record CommittedEntry(EntryId id, int payloadHash, boolean isEmpty, String nodeId) {}

  private final NavigableMap<Long, String> primariesByTerm = new TreeMap<>();
  private final Map<Long, String> winnersByTerm = new HashMap<>();
  private final NavigableMap<Long, Long> highestTermsByTime = new TreeMap<>();
  private final Map<Long, CommittedEntry> entriesByIndex = new HashMap<>();

  /** By index, the highest position that any replica has closed after that entry. */
  private final Map<Long, Long> closedPositionsByIndex = new HashMap<>();

  /** By replica, its last entry before its last revert with memory. */
  private final Map<String, EntryId> forgottenEntries = new HashMap<>();

  /** Exempts a reverted replica's lease in {@code term}, and what it closes below {@code index}. */
  public void recordRevert(String nodeId, long term, long index) {
    forgottenEntries.put(nodeId, new EntryId(term, index, 0));
  }

  public void recordClosedPosition(String nodeId, ClosedPosition closed) {
    if (closed.index() < forgottenEntries.getOrDefault(nodeId, EntryId.NONE).index()) {
      return;
    }
    closedPositionsByIndex.merge(closed.index(), closed.position(), Math::max);
    checkClosedPosition(nodeId, closed.index());
  }

  /** A primary that defers its writes appends empty entries below its predecessor's promise. */
  private void checkClosedPosition(String nodeId, long index) {
    long closedPosition = closedPositionsByIndex.getOrDefault(index, 0L);
    CommittedEntry next = entriesByIndex.get(index + 1);
    while (next != null && next.isEmpty() && next.id().position() <= closedPosition) {
      next = entriesByIndex.get(next.id().index() + 1);
    }
    if (next != null && next.id().position() <= closedPosition) {
      throw createViolation(
          "%s sees %s at or below the closed position %d".formatted(nodeId, next, closedPosition));
    }
  }

  /** Records that {@code nodeId} leads {@code term}, perhaps still in its deferral. */
  public void recordWinner(String nodeId, long term) {
    String earlier = winnersByTerm.put(term, nodeId);
    if (earlier != null && !earlier.equals(nodeId)) {
      throw createViolation("%s and %s both won term %d".formatted(earlier, nodeId, term));
    }
  }

  /** Records the end of a winner's deferral. */
  public void recordElection(String nodeId, long term, long time) {
    if (RecoveryEpoch.fromTerm(term) > RecoveryEpoch.fromTerm(getHighestTerm())) {
      // A forced recovery may discard committed entries.
      expireCommits();
    }
    String earlier = primariesByTerm.put(term, nodeId);
    // A primary that is reverted into its deferral ends it again.
    boolean isRepeated =
        nodeId.equals(earlier)
            && forgottenEntries.getOrDefault(nodeId, EntryId.NONE).term() == term;
    if (earlier != null && !isRepeated) {
      throw createViolation(
          "%s and %s were both elected in term %d".formatted(earlier, nodeId, term));
    }
    highestTermsByTime.put(time, getHighestTerm());
  }

  /** Lets later entries replace those committed so far. */
  public void expireCommits() {
    entriesByIndex.clear();
    closedPositionsByIndex.clear();
  }

  /** Returns the highest term that had had a primary at {@code time}, or 0. */
  public long getHighestTerm(long time) {
    Map.Entry<Long, Long> entry = highestTermsByTime.floorEntry(time);
    return entry == null ? 0 : entry.getValue();
  }

  private long getHighestTerm() {
    return primariesByTerm.isEmpty() ? 0 : primariesByTerm.lastKey();
  }

  /** Checks a lease of {@code term} that was asked for when the highest term was as given. */
  public void checkLease(String nodeId, long term, long highestTerm) {
    if (term < highestTerm && term != forgottenEntries.getOrDefault(nodeId, EntryId.NONE).term()) {
      throw createViolation(
          "%s has a lease in term %d after %s was elected in term %d"
              .formatted(nodeId, term, primariesByTerm.get(highestTerm), highestTerm));
    }
  }

  public void recordCommitted(String nodeId, LogEntry entry) {
    CommittedEntry current =
        new CommittedEntry(
            entry.getId(), Arrays.hashCode(entry.payload()), entry.payload().length == 0, nodeId);
    CommittedEntry known = entriesByIndex.putIfAbsent(entry.index(), current);
    if (known != null
        && !(known.id().equals(current.id()) && known.payloadHash() == current.payloadHash())) {
      throw createViolation("one index has two committed entries: " + known + " and " + current);
    }
    long closedIndex = entry.index();
    do {
      checkClosedPosition(nodeId, --closedIndex);
    } while (!current.isEmpty() && isEmptyEntry(closedIndex));
    CommittedEntry previous = entriesByIndex.get(entry.index() - 1);
    if (previous != null && previous.id().position() >= entry.position()) {
      throw createViolation("the position does not increase from " + previous + " to " + current);
    }
  }

  private boolean isEmptyEntry(long index) {
    CommittedEntry entry = entriesByIndex.get(index);
    return entry != null && entry.isEmpty();
  }

  private static InvariantViolation createViolation(String detail) {
    return new InvariantViolation("SinglePrimary", detail);
  }
}
