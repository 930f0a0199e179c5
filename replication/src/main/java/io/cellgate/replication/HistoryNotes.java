package io.cellgate.replication;

import java.util.List;
import java.util.regex.Pattern;

/**
 * Writes and reads the parts of a {@link ReplicationStatus#problem} in which a candidate compares
 * its log with the commits of the other replicas.
 */
public final class HistoryNotes {
  /** Follows the id of a replica with a commit that the candidate's log lacks. */
  public static final String OTHER_HISTORY = "has committed another history";

  private static final String CONTAINED_PREFIX = "; this log has the commits of ";

  private HistoryNotes() {}

  public static String formatContainedReplicas(List<String> replicaIds) {
    return replicaIds.isEmpty() ? "" : CONTAINED_PREFIX + String.join(", ", replicaIds);
  }

  public static boolean reportsContainedCommits(String note, String replicaId) {
    return note.matches(
        ".*" + CONTAINED_PREFIX + "([^;]*, )?" + Pattern.quote(replicaId) + "([,;].*)?");
  }

  public static boolean reportsOtherHistory(String note, String replicaId) {
    return note.contains(" " + replicaId + " " + OTHER_HISTORY);
  }
}
