package io.cellgate.node.primary;

import io.cellgate.core.codec.ByteKey;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.node.service.NodeContext;
import io.cellgate.node.state.Suspension;
import io.cellgate.storage.Version;
import io.cellgate.storage.VersionChain;
import io.cellgate.storage.VersionStore;
import io.cellgate.transport.protocol.Reply;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides whether what a transaction has read on this shard also holds at a later cut. */
final class ReadValidator {
  private final NodeContext context;
  private final CommitParticipant commits;
  private final OpenTransaction transaction;

  /** The row that failed the last validation, if one did. */
  private byte @Nullable [] changedKey;

  private boolean isExpired;

  ReadValidator(NodeContext context, CommitParticipant commits, OpenTransaction transaction) {
    this.context = context;
    this.commits = commits;
    this.transaction = transaction;
  }

  /**
   * Returns whether no row that was read without a lock, and no table version, changed from the
   * transaction's snapshot to {@code position}. Throws {@link Suspension} if that is undecided.
   */
  boolean validate(long position) {
    changedKey = null;
    isExpired = false;
    VersionStore versions = context.state().getVersions();
    for (OpenTransaction.Batched<KeyRange> read : transaction.reads) {
      isExpired = !versions.isReadable(read.value(), transaction.snapshot);
      if (isExpired) {
        return false;
      }
      for (VersionChain chain : versions.findChainsAbove(read.value(), transaction.snapshot)) {
        Version next = chain.findAbove(transaction.snapshot);
        if (next != null && next.commitPosition() <= position) {
          changedKey = next.write().key();
          return false;
        }
      }
      context.state().getInDoubt().check(read.value(), position);
      commits.getUnapplied().check(read.value(), position);
    }
    return transaction.statement.isolation() == IsolationLevel.READ_COMMITTED
        || validateGuards(position);
  }

  /** Returns the reply for a transaction that {@link #validate} has rejected. */
  Reply createConflictReply() {
    DatabaseException error =
        ClusterError.CONFLICT.toException(
            (isExpired
                    ? "Rolled back: the transaction's snapshot has expired on shard %d, which keeps it for a changed table for 60 s, or 7 s while heavy writes fill its memory; try restarting transaction"
                    : "Rolled back: a row or table that the transaction read on shard %d has changed since; try restarting transaction")
                .formatted(context.spec().shard()));
    return changedKey == null ? new Reply.Failed(error) : new Reply.RowChanged(error, changedKey);
  }

  private boolean validateGuards(long position) {
    for (Map.Entry<ByteKey, byte[]> guard : transaction.guards.entrySet()) {
      byte[] key = guard.getKey().bytes();
      context.state().getInDoubt().check(key, position);
      commits.getUnapplied().check(key, position);
      if (!context
          .state()
          .getVersions()
          .hasKeptValue(key, guard.getValue(), transaction.guardSnapshot, position)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns a cut through which everything read here holds, once {@code batch} has run under the
   * lease. The router can move the snapshot that far without another request.
   */
  long findValidPosition(int batch) {
    // Validating earlier batches each time would make a long scan quadratic.
    if (!transaction.reads.isEmpty() && transaction.reads.getFirst().batch() < batch) {
      return transaction.snapshot;
    }
    long position = Math.min(context.clock().getPosition(), commits.getMaxSnapshot());
    try {
      return validate(position) ? position : transaction.snapshot;
    } catch (Suspension _) {
      return transaction.snapshot;
    }
  }
}
