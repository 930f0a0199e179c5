package io.cellgate.replication;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A replica's view of its shard, for operators.
 *
 * @param primaryIndex an index into the shard's replicas, or -1
 * @param verified see {@link ReplicatedLog#canServeReads}
 * @param emptyDisk whether the replica started on an empty disk, and has not been verified since
 * @param lastTerm the term of the entry {@code lastIndex}
 * @param problem why this replica or its shard cannot make progress; empty if nothing is wrong
 * @param slowness why this replica's node leads no shard; empty unless it is slow
 * @param historyComparisons by replica id, how this log relates to the commits of its connected
 *     peers; empty while the shard has a primary
 * @param gap null unless the log has skipped entries that it still lacks
 */
public record ReplicationStatus(
    long term,
    int primaryIndex,
    boolean verified,
    boolean emptyDisk,
    boolean draining,
    long committedIndex,
    long lastTerm,
    long lastIndex,
    String problem,
    String slowness,
    Map<String, HistoryComparison> historyComparisons,
    @Nullable Gap gap) {
  /** The entries above {@code previous}, through {@code last}. */
  public record Gap(EntryId previous, EntryId last) {}

  /** Creates the status of a log with no gap. */
  public ReplicationStatus(
      long term,
      int primaryIndex,
      boolean verified,
      boolean emptyDisk,
      boolean draining,
      long committedIndex,
      long lastTerm,
      long lastIndex,
      String problem,
      String slowness,
      Map<String, HistoryComparison> historyComparisons) {
    this(
        term,
        primaryIndex,
        verified,
        emptyDisk,
        draining,
        committedIndex,
        lastTerm,
        lastIndex,
        problem,
        slowness,
        historyComparisons,
        null);
  }
}
