package io.cellgate.transport.protocol;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Resolves the names of cuts from what some replicas have listed. A replica that was unreachable
 * can still hold a cut that has ended, or an earlier one with the same name.
 *
 * @param minRecoveryEpoch a cut of a lower epoch has ended, since it can hold discarded writes
 */
public record CutDirectory(Collection<Reply.SnapshotList> lists, long minRecoveryEpoch) {
  public static final String NAME_RULE = "1 to 64 letters, digits, '_', '.', ':' or '-'";
  private static final Pattern NAME = Pattern.compile("[\\w.:-]{1,64}");

  /** Takes the lists of any shards, whose recovery epochs are not comparable. */
  public CutDirectory(Collection<Reply.SnapshotList> lists) {
    this(lists, 0);
  }

  /** Takes the lists of one shard, which has at least {@code knownRecoveryEpoch}. */
  public static CutDirectory createForShard(
      Collection<Reply.SnapshotList> lists, long knownRecoveryEpoch) {
    return new CutDirectory(
        lists,
        lists.stream()
            .mapToLong(Reply.SnapshotList::recoveryEpoch)
            .reduce(knownRecoveryEpoch, Math::max));
  }

  /**
   * Returns whether the lists of one shard, by replica id, can resolve a name. A minority that is
   * cut off does not know that the name has been given to a newer cut.
   */
  public static boolean canResolveNames(Map<String, Reply.SnapshotList> listsById) {
    return VoterSets.findNewest(listsById.values())
        .filter(voters -> voters.hasMajority(listsById.keySet()))
        .isPresent();
  }

  public static DatabaseException createNoMajorityError(String name) {
    return ClusterError.SNAPSHOT_UNAVAILABLE.toException(
        "Cut '%s' is unavailable: no majority of a shard's replicas is reachable, so the name may belong to a newer cut"
            .formatted(name));
  }

  public static boolean isValidName(String name) {
    return NAME.matcher(name).matches();
  }

  public Optional<RetainedSnapshotStatus> findCut(String name) {
    return getLiveCuts()
        .filter(cut -> cut.hasName(name) && cut.durable())
        .max(Comparator.comparingLong(RetainedSnapshotStatus::id));
  }

  /** Returns the cut {@code name}, or throws an error that says why there is none. */
  public RetainedSnapshotStatus getCut(String name) {
    return findCut(name).orElseThrow(() -> createMissingError(name));
  }

  /** Returns each replica's status of each cut, of any kind, that has not ended. */
  public Stream<RetainedSnapshotStatus> getLiveCuts() {
    Set<Long> endedIds =
        getEndedCuts().filter(EndedCut::isFinal).map(EndedCut::id).collect(Collectors.toSet());
    return lists.stream()
        .flatMap(list -> list.cuts().stream())
        .filter(cut -> !endedIds.contains(cut.id()));
  }

  /** Returns why the cut {@code id} has ended, if a replica remembers that. */
  public Optional<String> findEndReason(long id) {
    return getEndedCuts()
        .filter(cut -> cut.id() == id)
        .max(Comparator.comparing(EndedCut::isFinal))
        .map(EndedCut::reason);
  }

  public boolean hasPendingCut(String name) {
    return getLiveCuts().anyMatch(cut -> cut.hasName(PendingCutName.addSuffix(name)));
  }

  public DatabaseException createMissingError(String name) {
    if (hasPendingCut(name)) {
      return ClusterError.SNAPSHOT_UNAVAILABLE.toException(
          "Cut '%s' is unavailable: its 'cellgate cuts create' has not finished".formatted(name));
    }
    String cause =
        getEndedCuts()
            .filter(cut -> cut.name().equals(name))
            .max(Comparator.comparingLong(EndedCut::id).thenComparing(EndedCut::isFinal))
            .map(cut -> "Cut '%s' is gone: " + cut.reason())
            .orElse(
                lists.isEmpty()
                    ? "Cut '%s' is unavailable: no replica is reachable"
                    : "Unknown cut '%s': no reachable replica holds it; see 'cellgate cuts list'");
    return ClusterError.SNAPSHOT_UNAVAILABLE.toException(cause.replace("%s", name));
  }

  private Stream<EndedCut> getEndedCuts() {
    Stream<EndedCut> discardedCuts =
        lists.stream()
            .flatMap(list -> list.cuts().stream())
            .filter(cut -> cut.recoveryEpoch() < minRecoveryEpoch)
            .map(cut ->
                new EndedCut(cut.id(), cut.owner(), "its shard had a forced recovery", true));
    return Stream.concat(lists.stream().flatMap(list -> list.endedCuts().stream()), discardedCuts);
  }
}
