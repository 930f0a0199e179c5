package io.cellgate.core.shard;

import io.cellgate.core.runtime.Callback;
import io.cellgate.core.topology.ReplicaSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A read-write session on primaries, at an {@link IsolationLevel}. A snapshot has every write that
 * was acknowledged before it was taken. After a failed batch, either {@link #isActive} is false and
 * everything is rolled back, or the caller must {@link #rollbackTo} a savepoint before that batch.
 * Without {@link #beginStatement}, all batches are one statement that reads a snapshot.
 */
public interface Transaction extends ShardSession {
  /** Declares, before its first batch, that a locking statement also reads rows without locks. */
  default void requireSnapshot() {}

  /** Declares, before its first batch, that the statement is the transaction's only one. */
  default void declareSingleStatement() {}

  /**
   * Declares that the statement's remaining batches only check and write locked keys, and return no
   * row. They leave an earlier statement's snapshot where it is, even if those keys have changed
   * since. Unless the statement fails, it must then call {@link #moveSnapshot}.
   */
  default void deferSnapshotMove() {}

  /** Returns the position above the snapshot that the statement has observed, or 0. */
  default long getDeferredPosition() {
    return 0;
  }

  /** Moves the snapshot to {@link #getDeferredPosition}, or rolls back if a read has changed. */
  default void moveSnapshot(Callback<Long> callback) {
    callback.onSuccess(getPosition());
  }

  /** Replaces the timeout of {@link TransactionOptions} for all later batches. */
  default void setLockWaitTimeout(long timeoutNanos) {}

  /** Receives each loss of a connection to a primary that had a request of the transaction. */
  @FunctionalInterface
  interface NodeFailureListener {
    void onNodeFailure(int shard, ReplicaSpec primary, long sendNanoTime);
  }

  default void setNodeFailureListener(NodeFailureListener listener) {}

  /** Marks the current state. It costs nothing, so each statement can take one. */
  int createSavepoint();

  /** Undoes the writes made after {@code savepoint}. Locks stay. */
  void rollbackTo(int savepoint);

  /** Commits, ends the session and returns {@link #getPosition}. */
  void commit(Callback<Long> callback);

  /**
   * Like {@link #execute}, and commits if no page has a continuation. A transaction's first batch
   * on a single shard then takes one request, and holds its locks for no network round trip.
   */
  void executeAndCommit(List<ShardRequest> requests, Callback<List<Page>> callback);

  /**
   * Tries to run a whole cross-shard transaction and commit it, with one request per shard and no
   * wait for a lock. Each of {@code requests} has one page, and a shard's run in order. Outputs are
   * not returned, since a lost reply could not be recovered.
   *
   * @param callback gets false if nothing has changed, so that the caller must send batches; it
   *     fails only if the outcome is unknown
   */
  default void tryCommitDirectly(List<ShardRequest> requests, Callback<Boolean> callback) {
    callback.onSuccess(false);
  }

  /**
   * Stops the running batch, if any, where it waits, and keeps the transaction. The batch then
   * fails with {@link io.cellgate.core.error.ClusterError#INTERRUPTED} within a round trip, unless
   * it had finished. It does not stop a commit.
   */
  default void cancelStatement() {}

  /**
   * Runs {@code action}, at once or later, when the shards have released the locks that this
   * transaction has given up, or have not answered in time.
   */
  default void whenLocksReleased(Runnable action) {
    action.run();
  }

  /** Returns the state for the client's next transaction, or null unless a conflict ended this. */
  default @Nullable RetryState getRetryState() {
    return null;
  }

  /** Returns false once the transaction has committed, was closed or was rolled back. */
  boolean isActive();
}
