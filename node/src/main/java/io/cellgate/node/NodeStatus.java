package io.cellgate.node;

import io.cellgate.replication.ReplicationStatus;
import io.cellgate.replication.copy.CopyStatus;
import io.cellgate.transport.protocol.RetainedSnapshotStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replica's state, for operators.
 *
 * @param lagNanos how far {@code closedPosition} is behind this process's position clock
 * @param proofAgeNanos the age of the newest freshness proof, or -1 if there is none
 * @param outcomeCount the cross-shard outcomes and fences that the replica keeps
 * @param copy the progress of its copy of the shard's state, or null if it needs none
 */
public record NodeStatus(
    Role role,
    long appliedIndex,
    long closedPosition,
    long lagNanos,
    long proofAgeNanos,
    boolean readable,
    long readsServed,
    long historyBytes,
    int waitingReadCount,
    int openTransactionCount,
    int lockCount,
    int outcomeCount,
    List<RetainedSnapshotStatus> retainedSnapshots,
    List<InDoubt> inDoubt,
    ReplicationStatus replication,
    @Nullable CopyStatus copy) {
  /** Counts the times that a primary has found another shard without its part of a transaction. */
  public static final String PARTIAL_TRANSACTIONS_COUNTER = "node_partial_transactions_total";

  /**
   * A replica is recovering until it is verified, and a follower while it is too stale to serve.
   */
  public enum Role {
    PRIMARY,
    REPLICA,
    RECOVERING,
    /** It votes in place of a silent replica, and may have no rows. */
    SPARE
  }

  /** A PREPARE whose RESOLVE this replica has not applied. */
  public record InDoubt(String transactionId, List<Integer> participants, long ageNanos) {}
}
